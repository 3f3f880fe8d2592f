package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.directory.LaneDirectory;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, widens the {@link BusyQueues} that stay busy. A part is never taken away
 * again, so it asks more of a queue than the advice to an operator does.
 */
public final class AutoWidener {
  /**
   * A leader this busy has calls waiting. What it serves is then less than what is asked of it, so
   * no rate can say whether it carries its queue.
   */
  static final double SATURATED_LOAD = 0.8;

  /** A shorter burst is over before more parts could repay what they cost for good. */
  private static final long LASTING_MILLIS = 30_000;

  /** It takes some seconds to saturate the next leader. */
  private static final long MOST_GAP_MILLIS = 8_000;

  /**
   * Receives go to all parts alike, so the messages of a backlog would be overtaken by new ones,
   * and might wait until their retention ends.
   */
  private static final long MOST_BACKLOG_SECONDS = 10;

  private record Streak(long version, long sinceMillis, long seenMillis) {}

  private final Catalog catalog;
  private final BusyQueues busyQueues;
  private final LaneDirectory directory;
  private final Map<QueueName, Streak> streaks = new HashMap<>();

  /** The directory is that of the home loop. */
  public AutoWidener(Catalog catalog, QueueIndex index, LaneDirectory directory) {
    this.catalog = catalog;
    this.directory = directory;
    busyQueues = new BusyQueues(catalog.tables(), index);
  }

  void review(Survey survey, long now) {
    streaks.values().removeIf(streak -> now - streak.seenMillis > MOST_GAP_MILLIS);
    int widest = widest(survey);
    busyQueues
        .byName(survey)
        .forEach((name, busy) -> {
          var queue = settled(name);
          int width = Math.min(busy.advisedWidth(), widest);
          // Only a doubling is worth its look-ups, and so a queue is widened a few times at most.
          if (queue != null
              && width > busy.width()
              && busy.advisedWidth() >= 2 * busy.width()
              && queue.parts().stream().anyMatch(part -> survey.isSaturated(part.shard()))
              && hasLasted(name, queue, now)) {
            streaks.remove(name);
            directory.widen(queue, width, MOST_BACKLOG_SECONDS * busy.sendsPerSecond());
          }
        });
  }

  /** The queue, unless a change or the look-ups of a widening are still under way. */
  private @Nullable Queue settled(QueueName name) {
    var entry = catalog.tables().queues.get(name);
    if (entry == null || entry.phase() != QueueEntry.Phase.SETTLED) return null;
    return entry.queue().formerWidths().isEmpty() ? entry.queue() : null;
  }

  private boolean hasLasted(QueueName name, Queue queue, long now) {
    var earlier = streaks.get(name);
    long since = earlier != null && earlier.version == queue.version() ? earlier.sinceMillis : now;
    streaks.put(name, new Streak(queue.version(), since, now));
    return now - since >= LASTING_MILLIS;
  }

  /**
   * One part for each node at most. None is added where every node stores every message anyway, or
   * during a fault: a new part might be on the next shard to fail.
   */
  private int widest(Survey survey) {
    var topology = catalog.topology();
    var hosts =
        topology.members().stream().filter(member -> member.role() == Member.Role.ACTIVE).toList();
    boolean sound =
        hosts.stream().allMatch(member -> survey.isUp(member.id()))
            && IntStream.range(0, topology.shards()).allMatch(survey::isLed);
    return sound && hosts.size() > Placement.REPLICAS
        ? Math.min(hosts.size(), topology.shards())
        : 1;
  }
}
