package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.routing.SendMeter;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Names the standard queues that no placement could balance, since with one of their parts a shard
 * outweighs a node.
 */
final class BusyQueues {
  /** Below this, a part is no burden to any node, however little the others have to do. */
  private static final long LEAST_SENDS_PER_SECOND = 1_000;

  /** So that parts which have just a node's share are not named for the noise in their rates. */
  private static final double TOLERANCE = 1.15;

  /** Widening a queue that has less of its shard than one in this many would not help. */
  private static final int LEAST_PART_OF_SHARD = 4;

  private final Tables tables;
  private final QueueIndex index;

  BusyQueues(Tables tables, QueueIndex index) {
    this.tables = tables;
    this.index = index;
  }

  /** The busiest first. The advised width gives each part half of a node's share. */
  List<ClusterStatus.BusyQueue> in(Survey survey) {
    return byName(survey).values().stream()
        .sorted(Comparator.comparingLong(ClusterStatus.BusyQueue::sendsPerSecond).reversed())
        .toList();
  }

  NavigableMap<QueueName, ClusterStatus.BusyQueue> byName(Survey survey) {
    var readings = survey.usage().stream().map(Report.Usage::sends).toList();
    double share =
        (double) readings.stream().mapToLong(SendMeter.Reading::all).sum()
            / Math.max(1, survey.up().size());
    var busy = new TreeMap<QueueName, ClusterStatus.BusyQueue>();
    for (var reading : readings) {
      if (reading.all() < TOLERANCE * share
          || reading.ofSubject()
              < Math.max(LEAST_SENDS_PER_SECOND, reading.all() / LEAST_PART_OF_SHARD)) continue;
      var queue = index.withSubject(reading.subject());
      if (queue == null || queue.settings().rules().fifo() || Topics.isTopic(queue.name()))
        continue;
      int width = queue.parts().size();
      long perSecond = reading.ofSubject() * width;
      int advised =
          Math.min(
              QueueSettings.MAX_WIDTH,
              Math.max(width + 1, (int) Math.round(2 * perSecond / share)));
      var tenant = tables.accounts.get(queue.account());
      busy.put(
          QueueName.of(queue),
          new ClusterStatus.BusyQueue(
              tenant == null ? "" : tenant.name(), queue.name(), perSecond, width, advised));
    }
    return busy;
  }
}
