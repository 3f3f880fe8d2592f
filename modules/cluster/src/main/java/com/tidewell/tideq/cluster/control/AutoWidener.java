package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Maps;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.control.BusyQueues.Need;
import com.tidewell.tideq.cluster.directory.DeepQueues;
import com.tidewell.tideq.cluster.directory.LaneDirectory;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Outlook;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * On the catalog's leader, widens the {@link BusyQueues} that stay busy, and the {@link
 * DeepQueues}. A part is never taken away again, so a need must last, on a sound cluster.
 */
public final class AutoWidener {
  /** A shorter burst is over before more parts could repay what they cost for good. */
  private static final long LASTING_MILLIS = 30_000;

  /** For an urgent need, which so takes two surveys in a row. */
  private static final long URGENT_MILLIS = 1_500;

  /** A queue's rate is unknown for some seconds after its lead has moved. */
  private static final long MOST_GAP_MILLIS = 8_000;

  /**
   * Receives go to all parts alike, so the messages of a backlog would be overtaken by new ones,
   * and might wait until their retention ends.
   */
  private static final long MOST_BACKLOG_MILLIS = 10_000;

  /** A bulk load shows by a backlog of all that it has sent, however lately it began. */
  private static final int STREAK_TIMES_BACKLOG = 2;

  /** Trades of replicas even out shards that are less far apart. */
  private static final int DEEP_TIMES_MEAN = 2;

  /** A shard is deep once it is heading for a third of the room that is left. */
  private static final int ROOM_TIMES_DEEP = 3;

  /** The deep part goes on getting its share of the sends, so that must fall steeply. */
  private static final int DEEP_WIDENING = 4;

  /**
   * A time in which a queue has stayed busy, and has pressed one leader after another. A lead may
   * move, and the next leader take half a minute to look so.
   */
  private static final class Streak {
    final long version;
    final long sinceMillis;
    long busyMillis;
    long neededMillis;
    long urgentSinceMillis = Long.MAX_VALUE;

    Streak(long version, long now) {
      this.version = version;
      sinceMillis = now;
    }

    boolean isOver(long now) {
      return now - busyMillis > MOST_GAP_MILLIS || now - neededMillis > LASTING_MILLIS;
    }

    void note(Need need, long now) {
      busyMillis = now;
      if (need != Need.NONE) neededMillis = now;
      urgentSinceMillis = need == Need.URGENT ? Math.min(urgentSinceMillis, now) : Long.MAX_VALUE;
    }

    boolean hasLasted(long now) {
      return neededMillis == now
          && (now - sinceMillis >= LASTING_MILLIS || urgentSinceMillis <= now - URGENT_MILLIS);
    }
  }

  private final Catalog catalog;
  private final BusyQueues busyQueues;
  private final DeepQueues deepQueues;
  private final LaneDirectory directory;
  private final Map<QueueName, Streak> streaks = new HashMap<>();
  private final Stalls stalls = new Stalls();
  private long searchDueMillis;

  /** The directory is that of the home loop. */
  public AutoWidener(Catalog catalog, QueueIndex index, LaneDirectory directory) {
    this.catalog = catalog;
    this.directory = directory;
    deepQueues = directory.deepQueues();
    busyQueues = new BusyQueues(catalog, index);
  }

  void review(Survey survey, Outlook outlook, long now) {
    stalls.review(survey, catalog.topology().shards(), now);
    boolean mayWiden = mayWiden(survey);
    widenBusy(survey, mayWiden, now);
    if (mayWiden && now >= searchDueMillis) widenDeep(survey, outlook, busyQueues.widest(), now);
  }

  private void widenDeep(Survey survey, Outlook outlook, int widest, long now) {
    searchDueMillis = Long.MAX_VALUE;
    var deep = deepShards(survey, outlook);
    deepQueues.search(
        deep,
        found -> {
          searchDueMillis = deep.isEmpty() ? now : now + LASTING_MILLIS;
          for (var queue : found) {
            int width = Math.min(DEEP_WIDENING * queue.parts().size(), widest);
            // To be overtaken is the lesser harm for a backlog that would stop all sends.
            if (width > queue.parts().size() && isSettled(queue) && queue.formerWidths().isEmpty())
              directory.widen(queue, width, Long.MAX_VALUE);
          }
        });
  }

  /** With their bytes. */
  private Map<Integer, Long> deepShards(Survey survey, Outlook outlook) {
    var placements = catalog.topology().placements();
    var held = survey.heldBytes();
    var room = survey.roomBytes(placements);
    double mean = held.keySet().stream().mapToLong(outlook::bytes).average().orElse(0);
    return Map.copyOf(
        Maps.filterKeys(
            held,
            shard ->
                outlook.bytes(shard) > DEEP_TIMES_MEAN * mean
                    && mostHaveLess(shard, room, ROOM_TIMES_DEEP * outlook.bytes(shard))));
  }

  /** A shard goes by the room of its majority, so one full disk says nothing of its backlog. */
  private boolean mostHaveLess(int shard, Map<Integer, Long> room, long bytes) {
    var nodes = catalog.topology().placement(shard).replicas();
    return nodes.stream().filter(node -> room.getOrDefault(node, Long.MAX_VALUE) < bytes).count()
        > nodes.size() / 2;
  }

  private void widenBusy(Survey survey, boolean mayWiden, long now) {
    var verdicts = busyQueues.verdicts(survey);
    streaks.values().removeIf(streak -> streak.isOver(now));
    streaks.forEach((name, streak) -> {
      if (!verdicts.containsKey(name)) streak.urgentSinceMillis = Long.MAX_VALUE;
    });
    verdicts.forEach((name, verdict) -> {
      var queue = verdict.queue();
      // Survivors may be pressed only by the fault that keeps the queue from being widened.
      var need = mayWiden ? discounted(verdict) : Need.NONE;
      var streak = streaks.get(name);
      if (streak == null || streak.version != queue.version()) {
        if (need == Need.NONE) return;
        streak = new Streak(queue.version(), now);
        streaks.put(name, streak);
      }
      streak.note(need, now);
      if (!streak.hasLasted(now) || !isSettled(queue)) return;
      long backlogMillis =
          Math.min(MOST_BACKLOG_MILLIS, (now - streak.sinceMillis) / STREAK_TIMES_BACKLOG);
      directory.widen(queue, verdict.width(), backlogMillis * verdict.sendsPerSecond() / 1000);
    });
  }

  /** Sends that meet a stall are repeated, and the rush after it is no reason for haste. */
  private Need discounted(BusyQueues.Verdict verdict) {
    var shards = verdict.queue().parts().stream().map(Part::shard).toList();
    if (shards.stream().anyMatch(stalls::isUnderWay)) return Need.NONE;
    boolean mayBeRush = shards.stream().anyMatch(stalls::mayBeCatchingUp);
    return mayBeRush && verdict.need() == Need.URGENT ? Need.IF_IT_LASTS : verdict.need();
  }

  private boolean isSettled(Queue queue) {
    var entry = catalog.tables().queues.get(QueueName.of(queue));
    return entry != null && entry.phase() == QueueEntry.Phase.SETTLED;
  }

  /**
   * No part is added where every node stores every message anyway, or during a fault: it might be
   * on the next shard to fail. A lead that is only changing hands is no fault.
   */
  private boolean mayWiden(Survey survey) {
    var topology = catalog.topology();
    var hosts =
        topology.members().stream().filter(member -> member.role() == Member.Role.ACTIVE).toList();
    return hosts.size() > Placement.REPLICAS
        && hosts.stream().allMatch(member -> survey.isUp(member.id()))
        && IntStream.range(0, topology.shards())
            .noneMatch(shard -> stalls.isUnderWay(shard) && !survey.isLed(shard));
  }
}
