package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, adds up the bytes of each tenant that has a limit on them, and writes to
 * the catalog only when one crosses it. A tenant with no limit costs nothing. The other replicas
 * add up only full tenants, so that the next leader knows what those hold on a shard that is down.
 */
final class StorageMeter {
  private static final long REST_MILLIS = 2_000;
  private static final long PATIENCE_MILLIS = 1_000;

  /** With the gap, at most 3,200 queues a second. */
  private static final int PAGE_QUEUES = 64;

  private static final long PAGE_GAP_MILLIS = 20;

  /** One tenant's bytes in one round. A part that gives no count has what it had last. */
  private static final class Tally {
    /** Null unless this node has found the tenant full in the last round. */
    private final @Nullable Map<Part, Long> earlier;

    private final Map<Part, Long> byPart = new HashMap<>();
    private boolean hasGap;

    Tally(@Nullable Map<Part, Long> earlier) {
      this.earlier = earlier;
    }

    void add(Part part, long bytes) {
      if (bytes > 0) byPart.put(part, bytes);
    }

    void addSilent(Part part) {
      if (earlier == null) hasGap = true;
      else add(part, earlier.getOrDefault(part, 0L));
    }

    /** A new leader's first round may fall into a failover, so its gaps clear no mark. */
    boolean fills(Tenant tenant) {
      long limitBytes = (long) tenant.quotas().storedMb() << 20;
      long bytes = byPart.values().stream().mapToLong(Long::longValue).sum();
      return limitBytes > 0 && (bytes >= limitBytes || (tenant.full() && hasGap));
    }
  }

  private final Loop home;
  private final Catalog catalog;
  private final TenantIndex index;
  private final LaneTenants tenants;
  private final Router router;

  /** By account, the bytes of the parts that held any. */
  private final Map<Long, Map<Part, Long>> ofFullTenants = new HashMap<>();

  StorageMeter(Loop home, Catalog catalog, TenantIndex index, LaneTenants tenants, Router router) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.tenants = tenants;
    this.router = router;
  }

  void round() {
    ofFullTenants.keySet().removeIf(account -> !isMeasuredHere(account));
    measureAfter(-1);
  }

  private boolean isMeasuredHere(long account) {
    if (!catalog.isHosted() || !index.metered().contains(account)) return false;
    var tenant = tenants.withAccount(account);
    return catalog.isLeader() || (tenant != null && tenant.full());
  }

  private void measureAfter(long lastAccount) {
    var account = catalog.isHosted() ? index.metered().higher(lastAccount) : null;
    while (account != null && !isMeasuredHere(account)) account = index.metered().higher(account);
    if (account == null) {
      home.schedule(REST_MILLIS, this::round);
    } else {
      measure(account, "", new Tally(ofFullTenants.get(account)));
    }
  }

  private void measure(long account, String afterName, Tally tally) {
    var page =
        catalog.tables().queuesOf(account, afterName).values().stream()
            .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
            .map(QueueEntry::queue)
            .limit(PAGE_QUEUES)
            .toList();
    if (page.isEmpty()) {
      judge(account, tally);
      home.execute(() -> measureAfter(account));
      return;
    }
    Gather.<Part, Boolean>all(
        page.stream().flatMap(queue -> queue.parts().stream()).toList(),
        (part, done) -> count(part, tally, () -> done.accept(true)),
        _ -> home.schedule(PAGE_GAP_MILLIS, () -> measure(account, page.getLast().name(), tally)));
  }

  /** Tenants are measured in turn, so to wait for a shard that is down would hold up all. */
  private void count(Part part, Tally tally, Runnable done) {
    if (router.hasStalled(part)) {
      tally.addSilent(part);
      done.run();
      return;
    }
    router.call(
        part,
        Engine.ANY_VERSION,
        new Call.Count(),
        PATIENCE_MILLIS,
        reply -> {
          if (reply instanceof Reply.Counts counts) tally.add(part, counts.storedBytes());
          else tally.addSilent(part);
          done.run();
        });
  }

  private void judge(long account, Tally tally) {
    var known = tenants.withAccount(account);
    boolean leads = catalog.isLeader();
    if (known != null && tally.fills(known) && (leads || !tally.hasGap))
      ofFullTenants.put(account, tally.byPart);
    else ofFullTenants.remove(account);
    if (leads)
      tenants.update(Job.detached(home), account, tenant -> tenant.withFull(tally.fills(tenant)));
  }
}
