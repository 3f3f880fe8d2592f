package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Lineage;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants.Ending;
import com.tidewell.tideq.api.Tenants.KeyChange;
import com.tidewell.tideq.api.Tenants.Revoked;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps by which a tenant's keys are made, changed and revoked, for one loop. */
final class KeyChanges {
  private static final int MAX_KEYS = 100;

  private final Catalog catalog;
  private final Tables tables;
  private final TenantRows rows;
  private final RecentCalls recent;
  private final Namesakes namesakes;

  KeyChanges(Catalog catalog, TenantRows rows, RecentCalls recent, Namesakes namesakes) {
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.rows = rows;
    this.recent = recent;
    this.namesakes = namesakes;
  }

  /** The job's result lists the keys that were made with the old one, and have gone with it. */
  void addKey(
      Job<List<String>> job,
      TenantKey key,
      Predicate<Tenant> isMeant,
      @Nullable Ending ending,
      ChangeAttempt attempt) {
    attempt.makeAnew();
    addKey(job, key, isMeant, ending, List.of(), attempt);
  }

  private void addKey(
      Job<List<String>> job,
      TenantKey key,
      Predicate<Tenant> isMeant,
      @Nullable Ending ending,
      List<TenantKey> endedByLastWrite,
      ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var tenant = rows.withAccount(key.account());
    var old = ending == null ? null : tables.keys.get(ending.keyId());
    var keys = rows.keysOf(key.account());
    boolean replaces = ending != null && ending.expiresSeconds() == TenantKey.AT_ONCE;
    if (keys.contains(key)) {
      job.succeed(idsOf(endedByLastWrite));
    } else if (tenant == null || !isMeant.test(tenant)) {
      job.refuse(Refusal.NO_SUCH_TENANT);
    } else if (ending != null && (old == null || old.expiresSeconds() <= key.createdSeconds())) {
      job.reject("The key %s has expired or been revoked.", ending.keyId());
    } else if (old != null && old.traits().role() != null) {
      job.reject("The key %s belongs to a role. Make that anew instead.", old.id());
    } else if (keys.size() >= MAX_KEYS && !replaces) {
      job.reject("A tenant can have %d keys. Revoke one first.", MAX_KEYS);
    } else if (old != null || namesakes.check(job, attempt, tenant, keys)) {
      namesakes.recordKey(attempt, key);
      var edits = new ArrayList<>(List.of(tables.keys.put(key.id(), key)));
      if (old != null && ending != null) {
        edits.add(
            replaces
                ? rows.removal(old, attempt)
                : tables.keys.put(old.id(), old.expiringBy(ending.expiresSeconds())));
      }
      List<TenantKey> made =
          ending != null && ending.endsMadeKeys()
              ? Lineage.madeWith(ending.keyId(), keys)
              : List.of();
      made.forEach(each -> edits.add(rows.removal(each, attempt)));
      rows.write(
          job, asOf, tenant, edits, attempt, _ -> addKey(job, key, isMeant, ending, made, attempt));
    }
  }

  void revokeKey(Job<Revoked> job, String keyId, boolean endsMadeKeys, ChangeAttempt attempt) {
    if (!endingWith(keyId, endsMadeKeys).isEmpty()) {
      revokeKey(job, keyId, endsMadeKeys, new Revoked(null, List.of()), attempt);
    } else if (recent.findSuccess(attempt.call()) != null) {
      // Success is true of it even if it is no retry.
      attempt.needsNoNote();
      job.succeed(new Revoked(null, List.of()));
    } else {
      job.reject("There is no key %s.", keyId);
    }
  }

  /**
   * A key that makes another rewrites its own row, so none can slip out while this is under way.
   */
  private void revokeKey(
      Job<Revoked> job,
      String keyId,
      boolean endsMadeKeys,
      Revoked byLastWrite,
      ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var ending = endingWith(keyId, endsMadeKeys);
    if (ending.isEmpty()) {
      job.succeed(byLastWrite);
      return;
    }
    attempt.concerns(ending.getFirst().account());
    var revoked =
        new Revoked(
            tables.keys.get(keyId),
            idsOf(ending.stream().filter(key -> !key.id().equals(keyId)).toList()));
    var edits = ending.stream().map(key -> rows.removal(key, attempt)).toList();
    attempt.write(job, asOf, edits, _ -> revokeKey(job, keyId, endsMadeKeys, revoked, attempt));
  }

  /** Only a search finds the tenant of a key that has gone, which its thief may have seen to. */
  private List<TenantKey> endingWith(String keyId, boolean endsMadeKeys) {
    var key = tables.keys.get(keyId);
    if (!endsMadeKeys) return key == null ? List.of() : List.of(key);
    var ofItsTenant =
        key != null
            ? Stream.of(key)
            : tables.keys.sorted().values().stream()
                .filter(each -> Lineage.makersOf(each).contains(keyId))
                .limit(1);
    return Stream.concat(
            Stream.ofNullable(key),
            ofItsTenant.flatMap(
                each -> Lineage.madeWith(keyId, rows.keysOf(each.account())).stream()))
        .toList();
  }

  /** Takes a key out whose time has ended. After a conflict it is listed again. */
  void removeExpired(Job<Boolean> job, TenantKey key, ChangeAttempt attempt) {
    attempt.concerns(key.account());
    attempt.write(
        job, catalog.revision(), List.of(rows.removal(key, attempt)), _ -> job.succeed(true));
  }

  private static List<String> idsOf(List<TenantKey> keys) {
    return keys.stream().map(TenantKey::id).toList();
  }

  void changeKeys(
      Job<Boolean> job, long account, String askingId, KeyChange change, ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var tenant = rows.withAccount(account);
    if (attempt.hasSucceeded()) {
      job.succeed(true);
      return;
    }
    if (tenant == null) {
      job.refuse(Refusal.NO_SUCH_TENANT);
      return;
    }
    var keys = rows.keysOf(account);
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
      if (!wantedIds.contains(key.id())) edits.add(rows.removal(key, attempt));
    }
    rows.write(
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
}
