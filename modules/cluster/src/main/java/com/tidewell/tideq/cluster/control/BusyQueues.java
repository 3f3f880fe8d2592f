package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.routing.SendMeter;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The one rule for which standard queues need more parts, and how many. The status shows its
 * verdicts, and the {@link AutoWidener} acts on those that last.
 */
final class BusyQueues {
  /** Below this, a part is no burden to any node, however little the others have to do. */
  private static final long LEAST_SENDS_PER_SECOND = 1_000;

  /** A part that is offered this much needs a reserve, which a weak machine would use up. */
  private static final long LARGE_SENDS_PER_SECOND = 2_500;

  /**
   * One that is offered this much cannot wait for its thread to fill. Load rises ever less with the
   * rate, and a widening under a full thread stalls the queue for a second.
   */
  private static final long URGENT_SENDS_PER_SECOND = 5_000;

  /** No widening makes parts smaller than this. */
  private static final long LEAST_SENDS_PER_NEW_PART = 500;

  /**
   * Nobody can count what waits in clients, since they slow down. So a shard that is behind is
   * taken to be offered this many times what it serves.
   */
  private static final int OFFERED_WHEN_BEHIND = 2;

  /** So that parts which have just a node's share are not named for the noise in their rates. */
  private static final double TOLERANCE = 1.15;

  /** Widening a queue that has less of its shard than one in this many would not help. */
  private static final int LEAST_PART_OF_SHARD = 4;

  /** A large part is named from half a node's share on, so its queue can double in peace. */
  private static final int NEW_PARTS_PER_SHARE = 4;

  enum Need {
    /** It is a large share of the traffic, but its leaders have time for it. */
    NONE,
    IF_IT_LASTS,
    URGENT
  }

  /**
   * @param sendsPerSecond those that are served
   * @param width what it should have
   */
  record Verdict(Queue queue, long sendsPerSecond, int width, Need need) {}

  private final Catalog catalog;
  private final QueueIndex index;

  BusyQueues(Catalog catalog, QueueIndex index) {
    this.catalog = catalog;
    this.index = index;
  }

  /** The busiest first. */
  List<ClusterStatus.BusyQueue> in(Survey survey) {
    return verdicts(survey).values().stream()
        .filter(verdict -> verdict.need != Need.NONE)
        .sorted(Comparator.comparingLong(Verdict::sendsPerSecond).reversed())
        .map(this::advice)
        .toList();
  }

  private ClusterStatus.BusyQueue advice(Verdict verdict) {
    var queue = verdict.queue;
    var tenant = catalog.tables().accounts.get(queue.account());
    return new ClusterStatus.BusyQueue(
        tenant == null ? "" : tenant.name(),
        queue.name(),
        verdict.sendsPerSecond,
        queue.parts().size(),
        verdict.width);
  }

  /** A queue goes by its neediest part, since the slowest holds up every sender. */
  NavigableMap<QueueName, Verdict> verdicts(Survey survey) {
    var usages = survey.usage();
    int widest = widest();
    double share =
        (double) usages.stream().mapToLong(usage -> usage.sends().all()).sum()
            / Math.max(1, hosts());
    var neediest =
        BinaryOperator.maxBy(
            Comparator.comparing(Verdict::need).thenComparingLong(Verdict::sendsPerSecond));
    var verdicts = new TreeMap<QueueName, Verdict>();
    for (var usage : usages) {
      var sends = usage.sends();
      if (!isWorthJudging(sends)) continue;
      var queue = index.withSubject(sends.subject());
      if (queue == null || queue.settings().rules().fifo() || Topics.isTopic(queue.name()))
        continue;
      var pressure = survey.pressure(usage.node(), usage.shard());
      long offered = sends.ofSubject() * (pressure == Pressure.BEHIND ? OFFERED_WHEN_BEHIND : 1);
      boolean isLarge = offered >= Math.max(LARGE_SENDS_PER_SECOND, share / 2);
      int parts = queue.parts().size();
      if (parts >= widest || !(isLarge || sends.all() >= TOLERANCE * share)) continue;
      int width = Math.min(widest, widthFor(offered * parts, parts, share));
      var need = need(isLarge ? offered : 0, pressure, survey.isSaturated(usage.node()));
      verdicts.merge(
          QueueName.of(queue),
          new Verdict(queue, sends.ofSubject() * parts, width, need),
          neediest);
    }
    return verdicts;
  }

  static boolean isWorthJudging(SendMeter.Reading sends) {
    return sends.ofSubject() >= Math.max(LEAST_SENDS_PER_SECOND, sends.all() / LEAST_PART_OF_SHARD);
  }

  private static Need need(long offeredIfLarge, Pressure pressure, boolean isNodeSaturated) {
    if (offeredIfLarge >= URGENT_SENDS_PER_SECOND && pressure.isAtLeast(Pressure.BUSY))
      return Need.URGENT;
    if (offeredIfLarge > 0 && pressure.isAtLeast(Pressure.NO_RESERVE)) return Need.IF_IT_LASTS;
    return isNodeSaturated || pressure.isAtLeast(Pressure.SATURATED) ? Need.IF_IT_LASTS : Need.NONE;
  }

  /** At least a doubling, so that a queue is widened only a few times. */
  private static int widthFor(long offered, int parts, double share) {
    double perPart = Math.max(LEAST_SENDS_PER_NEW_PART, share / NEW_PARTS_PER_SHARE);
    return Math.max(2 * parts, (int) Math.ceil(offered / perPart));
  }

  /** One part for each node at most. */
  int widest() {
    return Math.min(QueueSettings.MAX_WIDTH, Math.min(hosts(), catalog.topology().shards()));
  }

  private int hosts() {
    return (int)
        catalog.topology().members().stream()
            .filter(member -> member.role() == Member.Role.ACTIVE)
            .count();
  }
}
