package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.rpc.Job;

/** On the catalog's leader, deletes the queues of removed tenants. */
final class Reaper {
  private static final long ROUND_MILLIS = 1_000;
  private static final int MOST_AT_ONCE = 512;

  private final Loop home;
  private final Catalog catalog;
  private final TenantIndex index;
  private final QueueChanges changes;
  private int underWay;

  Reaper(Loop home, Catalog catalog, TenantIndex index, QueueChanges changes) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.changes = changes;
  }

  /**
   * Leaves begun deletions to the {@link Reconciler}, so that a shard that is down stops nothing.
   */
  void round() {
    home.schedule(ROUND_MILLIS, this::round);
    if (!catalog.isLeader()) return;
    index.leftBehind().stream()
        .flatMap(account -> catalog.tables().queuesOf(account, "").values().stream())
        .filter(entry -> entry.phase() != QueueEntry.Phase.DELETING)
        .limit(MOST_AT_ONCE - underWay)
        .toList()
        .forEach(entry -> delete(QueueName.of(entry.queue())));
  }

  private void delete(QueueName name) {
    Job<Queue> job = Job.detached(home);
    underWay++;
    job.whenOver(() -> underWay--);
    changes.delete(job, name);
  }
}
