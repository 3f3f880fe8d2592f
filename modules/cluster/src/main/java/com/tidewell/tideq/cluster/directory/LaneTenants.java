package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.Lineage;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's tenants and keys, for one loop.
 *
 * <p>A change looks at the tables, writes if they do not show it yet, and looks again. So a write
 * whose answer was lost is not made twice. The steps are in {@link TenantChanges} and {@link
 * KeyChanges}.
 */
public final class LaneTenants implements Tenants {
  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final TenantIndex index;
  private final TenantRows rows;
  private final TenantChanges tenants;
  private final KeyChanges keys;
  private final AdminKeys adminKeys;
  private final RecentCalls recent;
  private final Namesakes namesakes;
  private final LastUses lastUses;

  LaneTenants(Loop loop, Catalog catalog, TenantIndex index, Holds holds) {
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.index = index;
    adminKeys = new LaneAdminKeys(loop, catalog);
    recent = new RecentCalls(loop, catalog);
    namesakes = new Namesakes(loop, catalog, recent);
    rows = new TenantRows(tables, index);
    tenants = new TenantChanges(catalog, rows, recent, namesakes, holds);
    keys = new KeyChanges(catalog, rows, recent, namesakes);
    lastUses = new LastUses(loop, catalog);
  }

  @Override
  public AdminKeys adminKeys() {
    return adminKeys;
  }

  @Override
  public @Nullable Integer masterKeyInUse(String alias) {
    return tables.masterKeys.get(alias);
  }

  @Override
  public List<Integer> masterKeysInUse() {
    return List.copyOf(tables.masterKeys.sorted().values());
  }

  @Override
  public CompletableFuture<Boolean> useMasterKey(String alias, int id, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> useMasterKey(job, alias, id, attempt));
  }

  private void useMasterKey(Job<Boolean> job, String alias, int id, ChangeAttempt attempt) {
    long asOf = catalog.revision();
    if (attempt.hasSucceeded() || Objects.equals(masterKeyInUse(alias), id)) {
      job.succeed(true);
    } else {
      var edits = List.of(tables.masterKeys.put(alias, id));
      attempt.write(job, asOf, edits, _ -> useMasterKey(job, alias, id, attempt));
    }
  }

  @Override
  public long version() {
    return index.version();
  }

  @Override
  public @Nullable Access known(String keyId) {
    var key = tables.keys.get(keyId);
    if (key == null) return null;
    var tenant = withAccount(key.account());
    return tenant == null ? null : new Access(tenant, key);
  }

  @Override
  public @Nullable Tenant withAccount(long account) {
    return rows.withAccount(account);
  }

  @Override
  public @Nullable Tenant withName(String name) {
    return rows.withName(name);
  }

  @Override
  public boolean changedHandsLately(String name) {
    return namesakes.changedHandsLately(name);
  }

  @Override
  public boolean wasSuspendedLately(long account) {
    return catalog.wasSuspendedLately(account, loop.nowMillis());
  }

  @Override
  public long revokedSeconds(String keyId) {
    long seenSeconds = catalog.revokedKeys().secondsOf(keyId);
    return seenSeconds != 0 ? seenSeconds : recent.latestSecondsOf(TenantRows.endOf(keyId));
  }

  @Override
  public long unseenRevocationSeconds() {
    return catalog.revokedKeys().unseenSeconds();
  }

  @Override
  public Trace traceOf(CallStamp call) {
    return recent.traceOf(call).or(RecentCalls.ofCreations(loop, catalog).traceOf(call));
  }

  @Override
  public CompletableFuture<Access> find(String keyId, long pinnedBytes) {
    return Job.startPinning(
        loop,
        pinnedBytes,
        job ->
            catalog.syncUnless(
                job,
                () -> known(keyId) != null,
                _ -> {
                  var access = known(keyId);
                  if (access == null) {
                    job.refuse(Refusal.NO_SUCH_KEY);
                  } else {
                    job.succeed(access);
                  }
                }));
  }

  @Override
  public CompletableFuture<?> awaitCurrent(long pinnedBytes) {
    return Job.startPinning(loop, pinnedBytes, job -> catalog.sync(job, () -> job.succeed(true)));
  }

  @Override
  public CompletableFuture<Tenant> create(
      Tenant tenant,
      TenantKey firstKey,
      Predicate<QueueSettings> grantsIt,
      @Nullable CallStamp call) {
    return attempt(
        call, (job, attempt) -> tenants.create(job, tenant, firstKey, grantsIt, attempt));
  }

  @Override
  public CompletableFuture<List<Tenant>> list(String afterName, int max) {
    return synced(job ->
        job.succeed(
            tables.tenants.sorted().tailMap(afterName, false).values().stream()
                .flatMap(account -> Optional.ofNullable(withAccount(account)).stream())
                .limit(max)
                .toList()));
  }

  @Override
  public CompletableFuture<Details> describe(String name) {
    return synced(job -> {
      var tenant = withName(name);
      if (tenant == null) job.refuse(Refusal.NO_SUCH_TENANT);
      else
        job.succeed(
            new Details(tenant, index.queuesOf(tenant.account()), keysOf(tenant.account())));
    });
  }

  @Override
  public CompletableFuture<Tenant> update(
      String name, UnaryOperator<Tenant> change, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> tenants.update(job, name, change, attempt));
  }

  @Override
  public CompletableFuture<Tenant> removeLater(
      String name, int graceSeconds, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> tenants.removeLater(job, name, graceSeconds, attempt));
  }

  @Override
  public OptionalLong graceSecondsOf(long account) {
    return index.graces.leftSeconds(account);
  }

  @Override
  public CompletableFuture<Tenant> remove(String name, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> tenants.remove(job, name, call, attempt));
  }

  void endGrace(Job<Boolean> job, long account, long asOf) {
    tenants.endGrace(job, account, asOf);
  }

  @Override
  public CompletableFuture<TenantKey> addKey(
      TenantKey key, Predicate<Tenant> isMeant, @Nullable CallStamp call) {
    return this.<List<String>>attempt(
            call, (job, attempt) -> keys.addKey(job, key, isMeant, null, attempt))
        .thenApply(_ -> key);
  }

  @Override
  public CompletableFuture<List<String>> rotateKey(
      TenantKey key, Ending old, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> keys.addKey(job, key, _ -> true, old, attempt));
  }

  @Override
  public CompletableFuture<Revoked> revokeKey(
      String keyId, boolean endsMadeKeys, @Nullable CallStamp call) {
    return attempt(call, (job, attempt) -> keys.revokeKey(job, keyId, endsMadeKeys, attempt));
  }

  /**
   * The removals of the keys that have expired, so that no clock which goes back revives one. A
   * leader that may have the wrong date leaves them.
   */
  Stream<PeriodicTask.Task<Boolean>> expiredKeys() {
    if (!loop.clusterClock().isDateSure() && catalog.topology().members().size() > 1)
      return Stream.empty();
    long nowSeconds = loop.wallMillis() / 1000;
    return index.expiringKeys().stream()
        .filter(key -> key.expiresSeconds() <= nowSeconds)
        .map(key -> new PeriodicTask.Task<>(key.id(), true, job -> removeExpired(job, key)));
  }

  private void removeExpired(Job<Boolean> job, TenantKey key) {
    if (key.account() == AdminKeys.ACCOUNT)
      catalog.write(
          job,
          catalog.revision(),
          List.of(tables.adminKeys.remove(key.id())),
          _ -> job.succeed(true));
    else
      recent.attempt(
          job, AdminKeys.ACCOUNT, null, (part, attempt) -> keys.removeExpired(part, key, attempt));
  }

  @Override
  public boolean mayHaveForgottenMakers() {
    return tables.keys.sorted().values().stream()
        .anyMatch(key -> Lineage.mayBeCut(key, id -> tables.keys.get(id) != null));
  }

  @Override
  public List<TenantKey> keysOf(long account) {
    return rows.keysOf(account);
  }

  @Override
  public CompletableFuture<?> changeKeys(
      long account, TenantKey asking, KeyChange change, boolean issues, @Nullable CallStamp call) {
    return Job.<Boolean>start(
        loop,
        job ->
            recent.attempt(
                job,
                asking.account(),
                call,
                (part, attempt) -> {
                  if (issues) attempt.makeAnew();
                  keys.changeKeys(part, account, asking.id(), change, attempt);
                }));
  }

  @Override
  public @Nullable LastUse lastUse(String keyId) {
    return tables.lastUses.get(keyId);
  }

  @Override
  public void noteUse(String keyId, LastUse use) {
    lastUses.note(keyId, use);
  }

  @Override
  public CompletableFuture<?> recordUses() {
    return lastUses.writeNow();
  }

  private <T> CompletableFuture<T> synced(Consumer<Job<T>> step) {
    return Job.start(loop, job -> catalog.sync(job, () -> step.accept(job)));
  }

  private <T> CompletableFuture<T> attempt(
      @Nullable CallStamp call, BiConsumer<Job<T>, ChangeAttempt> change) {
    return Job.start(loop, job -> recent.attempt(job, AdminKeys.ACCOUNT, call, change));
  }
}
