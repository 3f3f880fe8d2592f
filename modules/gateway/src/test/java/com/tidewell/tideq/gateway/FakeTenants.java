package com.tidewell.tideq.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.gateway.tenancy.Vault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tenants and keys in memory. Changes other than creation are tested against the real catalog. */
final class FakeTenants implements Tenants {
  /** The changes that are said to have succeeded. */
  List<CallStamp> noted = List.of();

  private final Vault vault = new Vault(TestNode.SECRET);
  private final Map<Long, Tenant> tenants = new HashMap<>();
  private final Map<String, TenantKey> keys = new HashMap<>();
  private final Map<String, Integer> masterKeys = new HashMap<>();
  private long version;
  private final FakeAdminKeys adminKeys = new FakeAdminKeys();

  /** How much memory the latest look-up was said to pin. */
  long pinnedBytes;

  /** The changes that this node has missed. */
  Runnable onCatchingUp = () -> {};

  FakeTenants() {
    put(FakeCatalog.TENANT, Scope.ALL);
    put(FakeCatalog.STRANGER, Scope.ALL);
  }

  void put(AccessKey key, Scope scope) {
    tenants.putIfAbsent(key.account(), new Tenant(key.id(), key.account()));
    keys.put(key.id(), vault.seal(key, scope, 0));
    version++;
  }

  void expire(AccessKey key, long seconds) {
    keys.compute(key.id(), (_, stored) -> stored.expiringBy(seconds));
    version++;
  }

  void change(AccessKey key, UnaryOperator<Tenant> change) {
    tenants.compute(key.account(), (_, tenant) -> change.apply(tenant));
    version++;
  }

  @Override
  public @Nullable Integer masterKeyInUse(String alias) {
    return masterKeys.get(alias);
  }

  @Override
  public List<Integer> masterKeysInUse() {
    return List.copyOf(masterKeys.values());
  }

  @Override
  public CompletableFuture<Boolean> useMasterKey(String alias, int id, @Nullable CallStamp call) {
    masterKeys.put(alias, id);
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public long version() {
    return version + adminKeys.known().size();
  }

  @Override
  public FakeAdminKeys adminKeys() {
    return adminKeys;
  }

  @Override
  public @Nullable Access known(String keyId) {
    var key = keys.get(keyId);
    return key == null ? null : new Access(tenants.get(key.account()), key);
  }

  @Override
  public @Nullable Tenant withAccount(long account) {
    return tenants.get(account);
  }

  @Override
  public @Nullable Tenant withName(String name) {
    return tenants.values().stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public boolean changedHandsLately(String name) {
    return false;
  }

  @Override
  public boolean wasSuspendedLately(long account) {
    var tenant = tenants.get(account);
    return tenant != null && tenant.state() == Tenant.State.SUSPENDED;
  }

  /** When every key that is not known is said to have been revoked. */
  long revokedSeconds;

  long unseenRevocationSeconds;

  @Override
  public long unseenRevocationSeconds() {
    return unseenRevocationSeconds;
  }

  @Override
  public boolean mayHaveForgottenMakers() {
    return false;
  }

  @Override
  public long revokedSeconds(String keyId) {
    return revokedSeconds;
  }

  @Override
  public Trace traceOf(CallStamp call) {
    return Trace.foundIf(noted.stream().anyMatch(note -> note.hash() == call.hash()));
  }

  @Override
  public CompletableFuture<Access> find(String keyId, long pinnedBytes) {
    this.pinnedBytes = pinnedBytes;
    var access = known(keyId);
    return access == null ? refused(Refusal.NO_SUCH_KEY) : completedFuture(access);
  }

  @Override
  public CompletableFuture<?> awaitCurrent(long pinnedBytes) {
    onCatchingUp.run();
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<Tenant> create(
      Tenant tenant,
      TenantKey firstKey,
      Predicate<QueueSettings> grantsIt,
      @Nullable CallStamp call) {
    tenants.put(tenant.account(), tenant);
    keys.put(firstKey.id(), firstKey);
    version++;
    return completedFuture(tenant);
  }

  @Override
  public CompletableFuture<List<Tenant>> list(String afterName, int max) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Details> describe(String name) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Tenant> update(
      String name, UnaryOperator<Tenant> change, @Nullable CallStamp call) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Tenant> remove(String name, @Nullable CallStamp call) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<TenantKey> addKey(
      TenantKey key, Predicate<Tenant> isMeant, @Nullable CallStamp call) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<String>> rotateKey(
      TenantKey key, Ending old, @Nullable CallStamp call) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Revoked> revokeKey(
      String keyId, boolean endsMadeKeys, @Nullable CallStamp call) {
    version++;
    return completedFuture(new Revoked(keys.remove(keyId), List.of()));
  }

  @Override
  public CompletableFuture<Tenant> removeLater(
      String name, int graceSeconds, @Nullable CallStamp call) {
    return refused(Refusal.UNAVAILABLE);
  }

  @Override
  public OptionalLong graceSecondsOf(long account) {
    return OptionalLong.empty();
  }

  private static <T> CompletableFuture<T> refused(Refusal refusal) {
    return failedFuture(new RefusedException(refusal));
  }

  @Override
  public List<TenantKey> keysOf(long account) {
    return keys.values().stream().filter(key -> key.account() == account).toList();
  }

  @Override
  public CompletableFuture<?> changeKeys(
      long account, TenantKey asking, KeyChange change, boolean issues, @Nullable CallStamp call) {
    var wanted = change.apply(tenants.get(account), keysOf(account));
    keys.values().removeIf(key -> key.account() == account);
    wanted.forEach(key -> keys.put(key.id(), key));
    version++;
    return completedFuture(true);
  }

  @Override
  public @Nullable LastUse lastUse(String keyId) {
    return null;
  }

  @Override
  public void noteUse(String keyId, LastUse use) {}

  @Override
  public CompletableFuture<?> recordUses() {
    return completedFuture(true);
  }
}
