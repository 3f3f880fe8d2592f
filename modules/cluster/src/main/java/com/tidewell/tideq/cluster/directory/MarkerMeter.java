package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * On the catalog's leader, counts the markers that each tenant's deleted queues leave. The sums are
 * written apart from the deletions, which would otherwise contend for them. So a crash or a failed
 * write can lose a round's count. It belongs to the home loop.
 */
final class MarkerMeter {
  private final Catalog catalog;
  private final Map<Long, Long> unwritten = new TreeMap<>();

  MarkerMeter(Catalog catalog) {
    this.catalog = catalog;
    catalog
        .tables()
        .queues
        .listen((name, before, after) -> {
          if (before != null && after == null && catalog.isLeader())
            unwritten.merge(name.account(), (long) before.queue().parts().size(), Long::sum);
        });
  }

  Stream<PeriodicTask.Task<Long>> tasks() {
    return unwritten.keySet().stream()
        .map(account -> new PeriodicTask.Task<>(account, true, job -> write(job, account)));
  }

  /** It is not repeated after a conflict, which may be with an earlier attempt at itself. */
  private void write(Job<Long> job, long account) {
    long asOf = catalog.revision();
    var markers = catalog.tables().markers;
    long sum = markers.sorted().getOrDefault(account, 0L) + unwritten.getOrDefault(account, 0L);
    unwritten.remove(account);
    catalog.write(job, asOf, List.of(markers.put(account, sum)), job::succeed);
  }
}
