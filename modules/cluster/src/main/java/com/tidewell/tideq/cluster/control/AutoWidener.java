package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Maps;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.directory.DeepQueues;
import com.tidewell.tideq.cluster.directory.LaneDirectory;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * On the catalog's leader, widens the {@link BusyQueues} that stay busy, and the {@link
 * DeepQueues}. A part is never taken away again, so it asks more of a queue than the advice to an
 * operator does.
 */
public final class AutoWidener {
  /**
   * A leader this busy has calls waiting. What it serves is then less than what is asked of it, so
   * no rate can say whether it carries its queue.
   */
  static final double SATURATED_LOAD = 0.8;

  /** A shorter burst is over before more parts could repay what they cost for good. */
  private static final long LASTING_MILLIS = 30_000;

  /** A queue's rate is unknown for some seconds after its lead has moved. */
  private static final long MOST_GAP_MILLIS = 8_000;

  /**
   * Receives go to all parts alike, so the messages of a backlog would be overtaken by new ones,
   * and might wait until their retention ends.
   */
  private static final long MOST_BACKLOG_SECONDS = 10;

  /** Trades of replicas even out shards that are less far apart. */
  private static final int DEEP_TIMES_MEAN = 2;

  /** A shard is deep once it has taken a quarter of the room that it had. */
  private static final int ROOM_TIMES_DEEP = 3;

  /** The deep part goes on getting its share of the sends, so that must fall steeply. */
  private static final int DEEP_WIDENING = 4;

  /**
   * A time in which a queue has stayed busy, and has saturated one leader after another. A leader
   * that is saturated passes the lead on, and the next may take half a minute to look so.
   */
  private record Streak(long version, long sinceMillis, long saturatedMillis, long busyMillis) {
    boolean isOver(long now) {
      return now - busyMillis > MOST_GAP_MILLIS || now - saturatedMillis > LASTING_MILLIS;
    }
  }

  private final Catalog catalog;
  private final BusyQueues busyQueues;
  private final DeepQueues deepQueues;
  private final LaneDirectory directory;
  private final Map<QueueName, Streak> streaks = new HashMap<>();
  private long searchDueMillis;

  /** The directory is that of the home loop. */
  public AutoWidener(Catalog catalog, QueueIndex index, LaneDirectory directory) {
    this.catalog = catalog;
    this.directory = directory;
    deepQueues = directory.deepQueues();
    busyQueues = new BusyQueues(catalog.tables(), index);
  }

  void review(Survey survey, long now) {
    int widest = widest(survey);
    widenBusy(survey, widest, now);
    if (widest > 1 && now >= searchDueMillis) widenDeep(survey, widest, now);
  }

  private void widenDeep(Survey survey, int widest, long now) {
    searchDueMillis = Long.MAX_VALUE;
    deepQueues.search(
        deepShards(survey),
        found -> {
          searchDueMillis = now + LASTING_MILLIS;
          for (var queue : found) {
            int width =
                Math.min(
                    DEEP_WIDENING * queue.parts().size(),
                    Math.min(widest, QueueSettings.MAX_WIDTH));
            // To be overtaken is the lesser harm for a backlog that would stop all sends.
            if (width > queue.parts().size() && settled(QueueName.of(queue)) != null)
              directory.widen(queue, width, Long.MAX_VALUE);
          }
        });
  }

  /** With their bytes. */
  private Map<Integer, Long> deepShards(Survey survey) {
    var placements = catalog.topology().placements();
    var held = survey.heldBytes();
    var room = survey.roomBytes(placements);
    double mean = held.values().stream().mapToLong(Long::longValue).average().orElse(0);
    return Map.copyOf(
        Maps.filterEntries(
            held,
            shard ->
                shard.getValue() > DEEP_TIMES_MEAN * mean
                    && mostHaveLess(shard.getKey(), room, ROOM_TIMES_DEEP * shard.getValue())));
  }

  /** A shard goes by the room of its majority, so one full disk says nothing of its backlog. */
  private boolean mostHaveLess(int shard, Map<Integer, Long> room, long bytes) {
    var nodes = catalog.topology().placement(shard).replicas();
    return nodes.stream().filter(node -> room.getOrDefault(node, Long.MAX_VALUE) < bytes).count()
        > nodes.size() / 2;
  }

  private void widenBusy(Survey survey, int widest, long now) {
    streaks.values().removeIf(streak -> streak.isOver(now));
    busyQueues
        .byName(survey)
        .forEach((name, busy) -> {
          var queue = settled(name);
          // Only a doubling is worth its look-ups, and so a queue is widened a few times at most.
          if (queue == null || busy.advisedWidth() < 2 * busy.width()) return;
          int width = Math.min(busy.advisedWidth(), widest);
          // Survivors may be saturated only for the fault that keeps the queue from being widened.
          boolean saturates =
              width > busy.width()
                  && queue.parts().stream().anyMatch(part -> survey.isSaturated(part.shard()));
          if (hasLasted(name, queue, saturates, now)) {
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

  private boolean hasLasted(QueueName name, Queue queue, boolean saturates, long now) {
    var earlier = streaks.get(name);
    if (earlier == null || earlier.version != queue.version()) {
      if (saturates) streaks.put(name, new Streak(queue.version(), now, now, now));
      return false;
    }
    long saturatedMillis = saturates ? now : earlier.saturatedMillis;
    streaks.put(name, new Streak(earlier.version, earlier.sinceMillis, saturatedMillis, now));
    return saturates && now - earlier.sinceMillis >= LASTING_MILLIS;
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
