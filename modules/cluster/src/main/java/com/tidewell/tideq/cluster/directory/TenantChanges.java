package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.retry.ChangeAttempt;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The steps of a tenant's creation, change and removal, for one loop. */
final class TenantChanges {
  private final Catalog catalog;
  private final Tables tables;
  private final TenantRows rows;
  private final RecentCalls recent;
  private final Namesakes namesakes;
  private final Holds holds;

  TenantChanges(
      Catalog catalog, TenantRows rows, RecentCalls recent, Namesakes namesakes, Holds holds) {
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.rows = rows;
    this.recent = recent;
    this.namesakes = namesakes;
    this.holds = holds;
  }

  void create(
      Job<Tenant> job,
      Tenant tenant,
      TenantKey key,
      Predicate<QueueSettings> grantsIt,
      ChangeAttempt attempt) {
    long asOf = catalog.revision();
    var legacy = Legacies.of(tenant, tables, grantsIt);
    if (key.equals(tables.keys.get(key.id()))) {
      job.succeed(tenant);
    } else if (tables.tenants.get(tenant.name()) != null
        || rows.withAccount(tenant.account()) != null) {
      job.refuse(Refusal.TENANT_EXISTS);
    } else if (legacy.isPresent()) {
      job.reject("%s", legacy.get());
    } else {
      new UsageRows(catalog)
          .handOver(
              job,
              tenant,
              closings -> {
                var edits = new ArrayList<>(closings);
                edits.add(tables.tenants.put(tenant.name(), tenant.account()));
                edits.add(tables.keys.put(key.id(), key));
                namesakes.recordKey(attempt, key);
                rows.write(
                    job,
                    asOf,
                    tenant,
                    edits,
                    attempt,
                    _ -> create(job, tenant, key, grantsIt, attempt));
              });
    }
  }

  void update(Job<Tenant> job, String name, UnaryOperator<Tenant> change, ChangeAttempt attempt) {
    update(job, name, namesakes.creationOf(name), change, OptionalLong.empty(), attempt);
  }

  /** Suspends it, and begins the grace period after which it is destroyed. */
  void removeLater(Job<Tenant> job, String name, int graceSeconds, ChangeAttempt attempt) {
    update(
        job,
        name,
        namesakes.creationOf(name),
        tenant -> tenant.with(Tenant.State.SUSPENDED),
        OptionalLong.of(graceSeconds),
        attempt);
  }

  /** It writes even what is so already, to stop the write of an older call that was given up. */
  private void update(
      Job<Tenant> job,
      String name,
      long creation,
      UnaryOperator<Tenant> change,
      OptionalLong graceSeconds,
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
            && (graceSeconds.isEmpty() || tables.graces.get(tenant.account()) != null);
    if (attempt.hasSucceeded() || (attempt.isLate() && isSo)) {
      job.succeed(tenant);
      return;
    }
    rows.write(
        job,
        asOf,
        changed,
        graceSeconds.stream()
            .mapToObj(seconds -> tables.graces.put(tenant.account(), seconds))
            .toList(),
        attempt,
        revision -> {
          if (revision == 0) update(job, name, creation, change, graceSeconds, attempt);
          else job.succeed(changed);
        });
  }

  void remove(Job<Tenant> job, String name, @Nullable CallStamp call, ChangeAttempt attempt) {
    var tenant = rows.withName(name);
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
    var tenant = rows.withAccount(account);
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
    rows.keysOf(tenant.account()).forEach(key -> edits.add(rows.removal(key, attempt)));

    edits.add(tables.usageEnds.put(tenant.account(), UsageRows.KEPT_SECONDS));
    var removed = tenant.with(Tenant.State.REMOVED);
    holds.outdateRoutes(
        job, tenant.account(), () -> rows.write(job, asOf, removed, edits, attempt, next));
  }

  /**
   * The name's tenant, if it is still the one of that {@linkplain Namesakes#creationOf creation}.
   */
  private @Nullable Tenant created(String name, long creation) {
    var tenant = rows.withName(name);
    return namesakes.creationOf(name) == creation ? tenant : null;
  }
}
