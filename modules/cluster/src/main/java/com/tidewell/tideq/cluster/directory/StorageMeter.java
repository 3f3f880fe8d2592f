package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.Engine;

/**
 * On the catalog's leader, adds up the bytes of each tenant that has a limit on them, and writes to
 * the catalog only when one crosses it. A tenant with no limit costs nothing.
 */
final class StorageMeter {
  private static final long REST_MILLIS = 2_000;
  private static final long PATIENCE_MILLIS = 1_000;

  /** With the gap, at most 3,200 queues a second. */
  private static final int PAGE_QUEUES = 64;

  private static final long PAGE_GAP_MILLIS = 20;

  /** Bytes so far, and whether every shard has answered. */
  private record Total(long bytes, boolean whole) {
    Total plus(Reply reply) {
      return reply instanceof Reply.Counts counts
          ? new Total(bytes + counts.storedBytes(), whole)
          : new Total(bytes, false);
    }
  }

  private final Loop home;
  private final Catalog catalog;
  private final TenantIndex index;
  private final LaneTenants tenants;
  private final Router router;

  StorageMeter(Loop home, Catalog catalog, TenantIndex index, LaneTenants tenants, Router router) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.tenants = tenants;
    this.router = router;
  }

  void round() {
    measureAfter(-1);
  }

  private void measureAfter(long lastAccount) {
    var account = catalog.isLeader() ? index.metered().higher(lastAccount) : null;
    if (account == null) {
      home.schedule(REST_MILLIS, this::round);
    } else {
      measure(account, "", new Total(0, true));
    }
  }

  private void measure(long account, String afterName, Total before) {
    var page =
        catalog.tables().queuesOf(account, afterName).values().stream()
            .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
            .map(QueueEntry::queue)
            .limit(PAGE_QUEUES)
            .toList();
    if (page.isEmpty()) {
      judge(account, before);
      home.execute(() -> measureAfter(account));
      return;
    }
    Gather.<Part, Reply>all(
        page.stream().flatMap(queue -> queue.parts().stream()).toList(),
        (part, done) ->
            router.call(part, Engine.ANY_VERSION, new Call.Count(), PATIENCE_MILLIS, done),
        replies -> {
          var total = before;
          for (var reply : replies) total = total.plus(reply);
          var soFar = total;
          home.schedule(PAGE_GAP_MILLIS, () -> measure(account, page.getLast().name(), soFar));
        });
  }

  /** A part of the total can show that a tenant is full, but not that it has room. */
  private void judge(long account, Total total) {
    tenants.update(
        Job.detached(home),
        account,
        tenant -> {
          long limitBytes = (long) tenant.quotas().storedMb() << 20;
          return tenant.withFull(
              limitBytes > 0 && (total.bytes >= limitBytes || (tenant.full() && !total.whole)));
        });
  }
}
