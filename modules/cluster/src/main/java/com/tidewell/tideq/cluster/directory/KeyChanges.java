package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants.KeyChange;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Edit;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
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

  void addKey(
      Job<TenantKey> job,
      TenantKey key,
      Predicate<Tenant> isMeant,
      @Nullable String oldId,
      long oldExpiresSeconds,
      ChangeAttempt attempt) {
    attempt.makeAnew();
    long asOf = catalog.revision();
    var tenant = rows.withAccount(key.account());
    var old = oldId == null ? null : tables.keys.get(oldId);
    var keys = rows.keysOf(key.account());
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
      expired.forEach(each -> edits.add(rows.removal(each, attempt)));
      rows.write(
          job,
          asOf,
          tenant,
          edits,
          attempt,
          _ -> addKey(job, key, isMeant, oldId, oldExpiresSeconds, attempt));
    }
  }

  void revokeKey(
      Job<Optional<TenantKey>> job, String keyId, @Nullable CallStamp call, ChangeAttempt attempt) {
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
  }

  private void revokeKey(Job<Optional<TenantKey>> job, TenantKey key, ChangeAttempt attempt) {
    attempt.concerns(key.account());
    long asOf = catalog.revision();
    if (tables.keys.get(key.id()) == null) {
      job.succeed(Optional.of(key));
      return;
    }
    attempt.write(
        job, asOf, List.of(rows.removal(key, attempt)), _ -> revokeKey(job, key, attempt));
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
