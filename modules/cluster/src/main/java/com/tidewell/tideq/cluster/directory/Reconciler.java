package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.HashMap;
import java.util.Map;

/**
 * On the catalog's leader, finishes the changes whose callers have died or given up. It also
 * redirects the sources of a dead-letter queue that has a new subject.
 */
final class Reconciler {
  private static final long ROUND_MILLIS = 2_000;
  private static final int MOST_PER_ROUND = 256;

  private final Loop home;
  private final Catalog catalog;
  private final QueueIndex index;
  private final QueueChanges changes;

  /** When to take over each pending version. */
  private Map<Long, Long> dueMillis = new HashMap<>();

  Reconciler(Loop home, Catalog catalog, QueueIndex index, QueueChanges changes) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.changes = changes;
  }

  void round() {
    home.schedule(ROUND_MILLIS, this::round);
    var earlier = dueMillis;
    dueMillis = new HashMap<>();
    if (!catalog.isLeader()) return;
    index.deadLetterLinks().misdirected().stream().limit(MOST_PER_ROUND).forEach(this::redirect);
    long now = home.nowMillis();
    int started = 0;
    for (var entry : index.pending()) {
      long due = earlier.getOrDefault(entry.queue().version(), now + 1);
      if (due <= now && started++ < MOST_PER_ROUND) {
        due = now + Job.PATIENCE_MILLIS;
        Job<QueueEntry> job = Job.detached(home);
        changes.finish(job, entry, () -> job.succeed(entry));
      }
      dueMillis.put(entry.queue().version(), due);
    }
  }

  private void redirect(QueueName source) {
    Job<QueueName> job = Job.detached(home);
    changes.redirect(job, source, () -> job.succeed(source));
  }
}
