package com.tidewell.tideq.cluster.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's tenants and keys, for one loop.
 *
 * <p>A change looks at the tables, writes if they do not show it yet, and looks again. So a write
 * whose answer was lost is not made twice. Every change rewrites the tenant's own entry, which
 * makes racing changes of one tenant conflict.
 */
public final class LaneTenants implements Tenants {
  private static final int MAX_KEYS = 100;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final TenantIndex index;
  private final Holds holds;
  private final AdminKeys adminKeys;
  private final RecentCalls recent;
  private final Namesakes namesakes;
  private final LastUses lastUses;

  LaneTenants(Loop loop, Catalog catalog, TenantIndex index, Holds holds) {
    this.holds = holds;
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.index = index;
    adminKeys = new LaneAdminKeys(loop, catalog);
    recent = new RecentCalls(loop, catalog);
    namesakes = new Namesakes(loop, catalog, recent);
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
    var tenant = tables.accounts.get(account);
    return tenant == null || tenant.state() == Tenant.State.REMOVED ? null : tenant;
  }

  @Override
  public @Nullable Tenant withName(String name) {
    var account = tables.tenants.get(name);
    return account == null ? null : withAccount(account);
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
    return seenSeconds != 0 ? seenSeconds : recent.latestSecondsOf(endOf(keyId));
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
    return attempt(call, (job, attempt) -> create(job, tenant, firstKey, grantsIt, attempt));
  }

  private void create(
      Job<Tenant> job,
      Tenant tenant,
      TenantKey key,
      Predicate<QueueSettings> grantsIt,
      ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var legacy = Legacies.of(tenant, tables, grantsIt);
    if (key.equals(tables.keys.get(key.id()))) {
      job.succeed(tenant);
    } else if (tables.tenants.get(tenant.name()) != null || withAccount(tenant.account()) != null) {
      job.refuse(Refusal.TENANT_EXISTS);
    } else if (legacy.isPresent()) {
      job.reject("%s", legacy.get());
    } else {
      var edits =
          List.of(
              tables.tenants.put(tenant.name(), tenant.account()), tables.keys.put(key.id(), key));
      namesakes.recordKey(attempt, key);
      write(job, asOf, tenant, edits, attempt, _ -> create(job, tenant, key, grantsIt, attempt));
    }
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
    return synced(job ->
        named(
            job,
            name,
            tenant ->
                job.succeed(
                    new Details(
                        tenant, index.queuesOf(tenant.account()), keysOf(tenant.account())))));
  }

  @Override
  public CompletableFuture<Tenant> update(
      String name, UnaryOperator<Tenant> change, @Nullable CallStamp call) {
    return update(name, change, 0, call);
  }

  @Override
  public CompletableFuture<Tenant> removeLater(
      String name, int graceSeconds, @Nullable CallStamp call) {
    return update(name, tenant -> tenant.with(Tenant.State.SUSPENDED), graceSeconds, call);
  }

  @Override
  public OptionalLong graceSecondsOf(long account) {
    return index.graces.leftSeconds(account);
  }

  /** A grace period of 0 begins none. */
  private CompletableFuture<Tenant> update(
      String name, UnaryOperator<Tenant> change, long graceSeconds, @Nullable CallStamp call) {
    return attempt(
        call,
        (job, attempt) ->
            named(
                job,
                name,
                _ -> update(job, name, namesakes.creationOf(name), change, graceSeconds, attempt)));
  }

  /** It writes even what is so already, to stop the write of an older call that was given up. */
  private void update(
      Job<Tenant> job,
      String name,
      long creation,
      UnaryOperator<Tenant> change,
      long graceSeconds,
      ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var tenant = created(name, creation);
    if (tenant == null) {
      job.refuse(Refusal.NO_SUCH_TENANT);
      return;
    }
    if (!namesakes.check(job, attempt, tenant, List.of())) return;
    namesakes.recordChange(attempt, tenant);
    var changed = change.apply(tenant);
    boolean isSo =
        changed.equals(tenant)
            && (graceSeconds == 0 || tables.graces.get(tenant.account()) != null);
    if (attempt.hasSucceeded() || (attempt.isLate() && isSo)) {
      job.succeed(tenant);
      return;
    }
    write(
        job,
        asOf,
        changed,
        graceSeconds == 0 ? List.of() : List.of(tables.graces.put(tenant.account(), graceSeconds)),
        attempt,
        revision -> {
          if (revision == 0) update(job, name, creation, change, graceSeconds, attempt);
          else job.succeed(changed);
        });
  }

  @Override
  public CompletableFuture<Tenant> remove(String name, @Nullable CallStamp call) {
    return attempt(
        call,
        (job, attempt) -> {
          var tenant = withName(name);
          var earlier = recent.findSuccess(call);
          if (earlier != null && (tenant == null || attempt.hasSucceeded())) {
            attempt.needsNoNote();
            job.succeed(new Tenant(name, earlier.account()).with(Tenant.State.REMOVED));
          } else if (tenant == null) {
            job.refuse(Refusal.NO_SUCH_TENANT);
          } else if (recent.mayBeRetry(call)) {
            job.refuse(Refusal.MAY_BE_RETRY);
          } else if (namesakes.check(job, attempt, tenant, List.of())) {
            namesakes.recordRemoval(attempt, tenant);
            remove(job, tenant, namesakes.creationOf(name), attempt);
          }
        });
  }

  private void remove(Job<Tenant> job, Tenant tenant, long creation, ChangeAttempt attempt) {
    attempt.concerns(tenant.account());
    long asOf = catalog.revision();
    var removed = tenant.with(Tenant.State.REMOVED);
    var current = created(tenant.name(), creation);
    if (current == null || attempt.hasSucceeded()) {
      job.succeed(removed);
      return;
    }
    if (current.state() == Tenant.State.ACTIVE) {
      // The removal may commit however late, and would take all that was sent until then.
      var suspension = tables.accounts.put(tenant.account(), current.with(Tenant.State.SUSPENDED));
      attempt.prepare(job, asOf, suspension, () -> remove(job, tenant, creation, attempt));
      return;
    }
    destroy(job, asOf, tenant, attempt, _ -> remove(job, tenant, creation, attempt));
  }

  /** Its one write conflicts with that of a resumption, so only one of them is made. */
  void endGrace(Job<Boolean> job, long account, long asOf) {
    var tenant = withAccount(account);
    // The copy can show one row of a write before another.
    if (tenant == null || tenant.state() != Tenant.State.SUSPENDED) {
      job.succeed(false);
      return;
    }
    var attempt = recent.unnoted();
    namesakes.recordRemoval(attempt, tenant);
    destroy(job, asOf, tenant, attempt, _ -> job.succeed(true));
  }

  private void destroy(
      Job<?> job, long asOf, Tenant tenant, ChangeAttempt attempt, LongConsumer next) {
    var edits = new ArrayList<>(List.of(tables.tenants.remove(tenant.name())));
    keysOf(tenant.account()).forEach(key -> edits.add(removal(key, attempt)));
    if (catalog.version().atLeast(ClusterVersion.V9))
      edits.add(tables.usageEnds.put(tenant.account(), UsageRows.KEPT_SECONDS));
    var removed = tenant.with(Tenant.State.REMOVED);
    holds.outdateRoutes(
        job, tenant.account(), () -> write(job, asOf, removed, edits, attempt, next));
  }

  @Override
  public CompletableFuture<TenantKey> addKey(
      TenantKey key, Predicate<Tenant> isMeant, @Nullable CallStamp call) {
    return attempt(
        call, (job, attempt) -> addKey(job, key, isMeant, null, TenantKey.NEVER, attempt));
  }

  @Override
  public CompletableFuture<TenantKey> rotateKey(
      TenantKey key, String oldId, long oldExpiresSeconds, @Nullable CallStamp call) {
    return attempt(
        call, (job, attempt) -> addKey(job, key, _ -> true, oldId, oldExpiresSeconds, attempt));
  }

  private void addKey(
      Job<TenantKey> job,
      TenantKey key,
      Predicate<Tenant> isMeant,
      @Nullable String oldId,
      long oldExpiresSeconds,
      ChangeAttempt attempt) {
    attempt.makeAnew();
    long asOf = catalog.revision();
    var tenant = withAccount(key.account());
    var old = oldId == null ? null : tables.keys.get(oldId);
    var keys = keysOf(key.account());
    var expired =
        keys.stream().filter(each -> each.expiresSeconds() <= key.createdSeconds()).toList();
    if (keys.contains(key)) {
      job.succeed(key);
    } else if (tenant == null || !isMeant.test(tenant)) {
      job.refuse(Refusal.NO_SUCH_TENANT);
    } else if (oldId != null && (old == null || expired.contains(old))) {
      job.reject("The key %s has expired or been revoked.", oldId);
    } else if (old != null && old.traits().role() != null) {
      job.reject("The key %s belongs to a role. Make that anew instead.", old.id());
    } else if (keys.size() - expired.size() >= MAX_KEYS) {
      job.reject("A tenant can have %d keys. Revoke one first.", MAX_KEYS);
    } else if (old != null || namesakes.check(job, attempt, tenant, keys)) {
      namesakes.recordKey(attempt, key);
      var edits = new ArrayList<>(List.of(tables.keys.put(key.id(), key)));
      if (old != null) edits.add(tables.keys.put(old.id(), old.expiringBy(oldExpiresSeconds)));
      expired.forEach(each -> edits.add(removal(each, attempt)));
      write(
          job,
          asOf,
          tenant,
          edits,
          attempt,
          _ -> addKey(job, key, isMeant, oldId, oldExpiresSeconds, attempt));
    }
  }

  @Override
  public CompletableFuture<Optional<TenantKey>> revokeKey(String keyId, @Nullable CallStamp call) {
    return attempt(
        call,
        (job, attempt) -> {
          var key = tables.keys.get(keyId);
          if (key != null) {
            revokeKey(job, key, attempt);
          } else if (recent.findSuccess(call) != null) {
            // Success is true of it even if it is no retry.
            attempt.needsNoNote();
            job.succeed(Optional.empty());
          } else {
            job.reject("There is no key %s.", keyId);
          }
        });
  }

  private void revokeKey(Job<Optional<TenantKey>> job, TenantKey key, ChangeAttempt attempt) {
    attempt.concerns(key.account());
    long asOf = catalog.revision();
    if (tables.keys.get(key.id()) == null) {
      job.succeed(Optional.of(key));
      return;
    }
    attempt.write(job, asOf, List.of(removal(key, attempt)), _ -> revokeKey(job, key, attempt));
  }

  /** Its note tells a node that has started since from a key that never was. */
  private Edit removal(TenantKey key, ChangeAttempt attempt) {
    attempt.record(endOf(key.id()));
    return tables.keys.remove(key.id());
  }

  private static long endOf(String keyId) {
    return Hashing.sha256().hashString("end of key " + keyId, UTF_8).asLong();
  }

  /**
   * The name's tenant, if it is still the one of that {@linkplain Namesakes#creationOf creation}.
   */
  private @Nullable Tenant created(String name, long creation) {
    var tenant = withName(name);
    return namesakes.creationOf(name) == creation ? tenant : null;
  }

  @Override
  public List<TenantKey> keysOf(long account) {
    return index.keyIdsOf(account).stream()
        .flatMap(id -> Stream.ofNullable(tables.keys.get(id)))
        .toList();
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
                  changeKeys(part, account, asking.id(), change, attempt);
                }));
  }

  private void changeKeys(
      Job<Boolean> job, long account, String askingId, KeyChange change, ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var tenant = withAccount(account);
    if (attempt.hasSucceeded()) {
      job.succeed(true);
      return;
    }
    if (tenant == null) {
      job.refuse(Refusal.NO_SUCH_TENANT);
      return;
    }
    var keys = keysOf(account);
    List<TenantKey> wanted;
    try {
      wanted = change.apply(tenant, keys);
    } catch (RuntimeException refusal) {
      job.fail(refusal);
      return;
    }
    if (Set.copyOf(wanted).equals(Set.copyOf(keys))) {
      job.succeed(true);
      return;
    }
    var edits = new ArrayList<Edit>();
    for (var key : wanted) {
      if (!keys.contains(key) || key.id().equals(askingId))
        edits.add(tables.keys.put(key.id(), key));
    }
    var wantedIds = wanted.stream().map(TenantKey::id).toList();
    for (var key : keys) {
      if (!wantedIds.contains(key.id())) edits.add(removal(key, attempt));
    }
    write(
        job,
        asOf,
        tenant,
        edits,
        attempt,
        revision -> {
          if (revision == 0) changeKeys(job, account, askingId, change, attempt);
          else job.succeed(true);
        });
  }

  @Override
  public @Nullable LastUse lastUse(String keyId) {
    return tables.lastUses.get(keyId);
  }

  @Override
  public void noteUse(String keyId, LastUse use) {
    lastUses.note(keyId, use);
  }

  private void write(
      Job<?> job,
      long asOf,
      Tenant tenant,
      List<Edit> others,
      ChangeAttempt attempt,
      LongConsumer next) {
    attempt.concerns(tenant.account());
    var edits = new ArrayList<>(others);
    edits.addFirst(tables.accounts.put(tenant.account(), tenant));
    if (tenant.state() != Tenant.State.SUSPENDED && tables.graces.get(tenant.account()) != null)
      edits.add(tables.graces.remove(tenant.account()));
    attempt.write(job, asOf, edits, next);
  }

  private <T> CompletableFuture<T> synced(Consumer<Job<T>> step) {
    return Job.start(loop, job -> catalog.sync(job, () -> step.accept(job)));
  }

  private <T> CompletableFuture<T> attempt(
      @Nullable CallStamp call, BiConsumer<Job<T>, ChangeAttempt> change) {
    return Job.start(loop, job -> recent.attempt(job, AdminKeys.ACCOUNT, call, change));
  }

  private void named(Job<?> job, String name, Consumer<Tenant> step) {
    var tenant = withName(name);
    if (tenant == null) job.refuse(Refusal.NO_SUCH_TENANT);
    else step.accept(tenant);
  }
}
