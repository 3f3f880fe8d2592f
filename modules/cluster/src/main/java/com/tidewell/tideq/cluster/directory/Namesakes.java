package com.tidewell.tideq.cluster.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;

/**
 * Keeps a call that names a tenant from a later tenant of that name, which may even have the same
 * account.
 *
 * <p>A change records, beside its call's note, something that only the tenant which it reached can
 * have: the revision of its creation, or a key that the call has made. Another attempt goes on only
 * if the name's tenant has that. A retry that finds no note cannot say when its call began, so it
 * is refused for as long as that may have been before the name changed hands.
 */
final class Namesakes {
  private final Loop loop;
  private final Catalog catalog;
  private final RecentCalls recent;

  Namesakes(Loop loop, Catalog catalog, RecentCalls recent) {
    this.loop = loop;
    this.catalog = catalog;
    this.recent = recent;
  }

  /** It differs between any two tenants of a name, whose entry changes only when they do. */
  long creationOf(String name) {
    return catalog.tables().tenants.revisionOf(name);
  }

  void recordChange(ChangeAttempt attempt, Tenant tenant) {
    recordOfCall(attempt, Long.toString(creationOf(tenant.name())));
  }

  /** Once that key has ended, the call gets no other. */
  void recordKey(ChangeAttempt attempt, TenantKey key) {
    recordOfCall(attempt, key.id());
  }

  void recordRemoval(ChangeAttempt attempt, Tenant tenant) {
    attempt.record(removalOf(tenant.name()));
  }

  /** Fails the job unless its call was surely made for this tenant, which has these keys. */
  boolean check(Job<?> job, ChangeAttempt attempt, Tenant tenant, List<TenantKey> keys) {
    var call = attempt.call();
    if (call == null) return true;
    boolean isSure =
        attempt.hasEverSucceeded() ? hasReached(call, tenant, keys) : !mayBeOlder(call, tenant);
    if (!isSure) {
      job.fail(
          RefusedException.withholding(
              new RejectedException(
                  "The name may have had another tenant when the call began, or the key that it made has ended. Make a new call.")));
    }
    return isSure;
  }

  private boolean hasReached(CallStamp call, Tenant tenant, List<TenantKey> keys) {
    return recent.hasFact(fact(call.hash(), Long.toString(creationOf(tenant.name()))))
        || keys.stream()
            .filter(key -> key.expiresSeconds() == TenantKey.NEVER)
            .anyMatch(key -> recent.hasFact(fact(call.hash(), key.id())));
  }

  private boolean mayBeOlder(CallStamp call, Tenant tenant) {
    return (call.attempt() == AttemptTag.ANY || AttemptTag.isDoubtfulRetry(call.attempt()))
        && changedHandsLately(tenant.name());
  }

  boolean changedHandsLately(String name) {
    return recent.hasFact(removalOf(name))
        && catalog.ages().leastAgeMillis(creationOf(name), loop.nowMillis())
            <= 1000L * AttemptTag.LOCK_OUT_SECONDS;
  }

  private static void recordOfCall(ChangeAttempt attempt, String witness) {
    var call = attempt.call();
    if (call != null && !AttemptTag.isAnonymous(call.attempt()))
      attempt.record(fact(call.hash(), witness));
  }

  /** No call has the hash 0. */
  private static long removalOf(String name) {
    return fact(0, name);
  }

  private static long fact(long callHash, String text) {
    return Hashing.sha256().newHasher().putLong(callHash).putString(text, UTF_8).hash().asLong();
  }
}
