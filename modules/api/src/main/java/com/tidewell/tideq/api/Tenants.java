package com.tidewell.tideq.api;

import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.Trace;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's tenants and keys, from one loop. Futures behave as those of {@link Directory}, but
 * a change reaches other nodes only as their copies follow the catalog.
 */
public interface Tenants {
  /** A key, and whose it is. */
  record Access(Tenant tenant, TenantKey key) {}

  record Details(Tenant tenant, int queues, List<TenantKey> keys) {}

  /**
   * How a rotation ends a key.
   *
   * @param expiresSeconds may be {@link TenantKey#AT_ONCE}
   * @param endsMadeKeys whether those of its {@link Lineage} are removed
   */
  record Ending(String keyId, long expiresSeconds, boolean endsMadeKeys) {}

  /**
   * What an attempt at a revocation has removed. That is nothing, after one that succeeded.
   *
   * @param key null if it had gone
   */
  record Revoked(@Nullable TenantKey key, List<String> madeKeyIds) {}

  /** Rises once this node's copy shows any change of a tenant or a key, an admin key too. */
  long version();

  AdminKeys adminKeys();

  /** The ID of the alias's master key, as far as this node's copy knows, if one was chosen. */
  @Nullable Integer masterKeyInUse(String alias);

  /** All such IDs. Any thread may ask. */
  List<Integer> masterKeysInUse();

  CompletableFuture<Boolean> useMasterKey(String alias, int id, @Nullable CallStamp call);

  /** As far as this node's copy knows. */
  @Nullable Access known(String keyId);

  /** As far as this node's copy knows. */
  @Nullable Tenant withAccount(long account);

  /** As far as this node's copy knows. */
  @Nullable Tenant withName(String name);

  /** Whether a call that is still being retried may have begun under the name's last tenant. */
  boolean changedHandsLately(String name);

  /** Whether it is suspended, and a request from before that may still have a valid signature. */
  boolean wasSuspendedLately(long account);

  /** When that key went at the latest, by this node's wall clock. 0 if it does not know of that. */
  long revokedSeconds(String keyId);

  /**
   * Up to that second a key may have been revoked of which {@link #revokedSeconds} knows nothing.
   */
  long unseenRevocationSeconds();

  /** What this node's copy has of a success of that call. A doubtful ID leaves it unknown. */
  Trace traceOf(CallStamp call);

  /** Answers from this node's copy if it can. Only a quorum can say NO_SUCH_KEY. */
  default CompletableFuture<Access> find(String keyId) {
    return find(keyId, 0);
  }

  /** For a caller that holds memory meanwhile: see {@link Directory#pinning}. */
  CompletableFuture<Access> find(String keyId, long pinnedBytes);

  /** Completes once this node's copy shows every change that was acknowledged before this call. */
  CompletableFuture<?> awaitCurrent(long pinnedBytes);

  default CompletableFuture<Tenant> create(Tenant tenant, TenantKey firstKey) {
    return create(tenant, firstKey, null);
  }

  default CompletableFuture<Tenant> create(
      Tenant tenant, TenantKey firstKey, @Nullable CallStamp call) {
    return create(tenant, firstKey, _ -> false, call);
  }

  /**
   * Rejects the account of a removed tenant of another name while a queue is shared with it.
   *
   * @param grantsIt whether a queue with those settings lets the account do anything
   */
  CompletableFuture<Tenant> create(
      Tenant tenant,
      TenantKey firstKey,
      Predicate<QueueSettings> grantsIt,
      @Nullable CallStamp call);

  /** Those whose names sort after {@code afterName}. */
  CompletableFuture<List<Tenant>> list(String afterName, int max);

  CompletableFuture<Details> describe(String name);

  default CompletableFuture<Tenant> update(String name, UnaryOperator<Tenant> change) {
    return update(name, change, null);
  }

  /**
   * Applies the change to the current entry, again if it loses a race. A retry reaches no later
   * tenant of that name.
   */
  CompletableFuture<Tenant> update(
      String name, UnaryOperator<Tenant> change, @Nullable CallStamp call);

  default CompletableFuture<Tenant> remove(String name) {
    return remove(name, null);
  }

  /**
   * Frees the name and revokes every key. The queues are deleted in the background. A retry spares
   * a new tenant as {@link Directory#delete(long, String, CallStamp)} does a new queue.
   */
  CompletableFuture<Tenant> remove(String name, @Nullable CallStamp call);

  /**
   * Suspends the tenant, and {@linkplain #remove removes} it after that long unless it is resumed.
   * It needs version 9.
   */
  CompletableFuture<Tenant> removeLater(String name, int graceSeconds, @Nullable CallStamp call);

  /** How long that account's tenant has left, as far as this node's copy knows. */
  OptionalLong graceSecondsOf(long account);

  default CompletableFuture<TenantKey> addKey(TenantKey key) {
    return addKey(key, null);
  }

  default CompletableFuture<TenantKey> addKey(TenantKey key, @Nullable CallStamp call) {
    return addKey(key, _ -> true, call);
  }

  /**
   * The retry of a call that has made a key, here or with a tenant, adds another only beside that
   * one. So it gives none to a later tenant of that name.
   *
   * @param isMeant whether the account still belongs to the tenant that the call names
   */
  CompletableFuture<TenantKey> addKey(
      TenantKey key, Predicate<Tenant> isMeant, @Nullable CallStamp call);

  default CompletableFuture<List<String>> rotateKey(
      TenantKey key, String oldId, long oldExpiresSeconds) {
    return rotateKey(key, new Ending(oldId, oldExpiresSeconds, /* endsMadeKeys= */ false), null);
  }

  /**
   * Adds a key, and in the same step ends another of that tenant's. Gives the IDs of the further
   * keys that have gone with that.
   */
  CompletableFuture<List<String>> rotateKey(TenantKey key, Ending old, @Nullable CallStamp call);

  default CompletableFuture<Revoked> revokeKey(String keyId) {
    return revokeKey(keyId, null);
  }

  default CompletableFuture<Revoked> revokeKey(String keyId, @Nullable CallStamp call) {
    return revokeKey(keyId, /* endsMadeKeys= */ true, call);
  }

  /** The keys that were made with it can be ended even once it has gone. */
  CompletableFuture<Revoked> revokeKey(
      String keyId, boolean endsMadeKeys, @Nullable CallStamp call);

  /** Whether any tenant's key may have been made with one that has gone, and not name it. */
  boolean mayHaveForgottenMakers();

  /** Those of roles too, as far as this node's copy knows. */
  List<TenantKey> keysOf(long account);

  /** What a change makes of a tenant's keys. It may throw, and is asked again after a race. */
  @FunctionalInterface
  interface KeyChange {
    List<TenantKey> apply(Tenant tenant, List<TenantKey> keys);
  }

  /**
   * Gives the tenant the keys that the change leaves it, in one step. That conflicts with any
   * change of the key that asks, whose account pays for the note.
   *
   * @param issues whether it gives a secret, so that its retry must be made anew
   */
  CompletableFuture<?> changeKeys(
      long account, TenantKey asking, KeyChange change, boolean issues, @Nullable CallStamp call);

  /** As far as this node's copy knows. */
  @Nullable LastUse lastUse(String keyId);

  /** Records it in the background, unless the catalog has a use of about that time. */
  void noteUse(String keyId, LastUse use);

  /** Records at once those that this loop has noted. */
  CompletableFuture<?> recordUses();
}
