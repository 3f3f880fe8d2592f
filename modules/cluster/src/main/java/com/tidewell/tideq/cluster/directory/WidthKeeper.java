package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.stream.Stream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On the catalog's leader, forgets a queue's former widths once no key from then can be in a dedup
 * window. It counts on its own clock from when it saw the widening settled, so it errs late.
 */
final class WidthKeeper {
  private static final long ROUND_MILLIS = 10_000;

  private final Loop home;
  private final Catalog catalog;
  private final QueueIndex index;
  private final QueueChanges changes;

  /** When every one of these parts was first known to refuse narrower routes. */
  private Map<List<Part>, Long> settledMillis = new HashMap<>();

  WidthKeeper(Loop home, Catalog catalog, QueueIndex index, QueueChanges changes) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.changes = changes;
  }

  void round() {
    home.schedule(ROUND_MILLIS, this::round);
    var earlier = settledMillis;
    settledMillis = new HashMap<>();
    long now = home.nowMillis();
    for (var entry : index.widened()) {
      var parts = entry.queue().parts();
      if (entry.phase() != QueueEntry.Phase.SETTLED && !earlier.containsKey(parts)) continue;
      long since = earlier.getOrDefault(parts, now);
      settledMillis.put(parts, since);
      if (now - since > Stream.DEDUP_WINDOW_MILLIS && catalog.isLeader())
        changes.forgetFormerWidths(Job.detached(home), entry.queue());
    }
  }
}
