package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Multiset;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the traffic that each node is meant to lead. A lead can only go to another replica of
 * its shard, so it is passed along a chain of shards, which may end where it began.
 *
 * <p>Every node of a chain ends clearly below where its first node was. So under unchanged weights
 * no arrangement ever comes back, and balancing ends. No chain crowds {@link Siblings}, but to take
 * one off a weaker node.
 */
final class LeadBalancer {
  /** Each lead that moves pauses its shard. */
  private static final int CHAINS_AT_ONCE = 32;

  /** The searches run on the home loop. The busiest nodes get theirs first. */
  private static final int MOST_LINKS_TRIED = 50_000;

  /** What a chain must take off its first node, in percent of the average node. */
  private static final int LEAST_GAIN_PERCENT = 4;

  /** For a node that leads less than this percentage of the average, smaller gains count too. */
  private static final int UNDERUSED_PERCENT = 90;

  private static final int LEAST_GAIN_FOR_UNDERUSED_PERCENT = 1;

  /**
   * A node that leads this much more than another has a hot shard of its own, and takes no part.
   */
  private static final int MOST_PERCENT_TO_TAKE_A_PART = 125;

  /** One lead's change of hands, and the one before it in the chain. */
  private record Link(int shard, int weight, int to, @Nullable Link before) {
    Link first() {
      return before == null ? this : before.first();
    }

    boolean visits(int node) {
      return to == node || (before != null && before.visits(node));
    }
  }

  private final Map<Integer, Placement> movable;
  private final Multiset<Integer> traffic;
  private final Loads loads;
  private final Siblings siblings;
  private final IntPredicate mayLead;
  private int linksTried;

  /** Both the placements and each node's traffic are changed in place. */
  LeadBalancer(
      Map<Integer, Placement> movable,
      Multiset<Integer> traffic,
      Loads loads,
      Siblings siblings,
      IntPredicate mayLead) {
    this.siblings = siblings;
    this.movable = movable;
    this.traffic = traffic;
    this.loads = loads;
    this.mayLead = mayLead;
  }

  /**
   * Passes leads among these nodes alone, from those that have more than that percentage of the
   * average, or to those that are underused.
   */
  void balance(Set<Integer> nodes, int overusedPercent) {
    partSiblings(nodes);
    for (int chains = 0;
        chains < CHAINS_AT_ONCE && passOneChain(nodes, overusedPercent);
        chains++) {}
  }

  /** Takes the leads of these nodes away, whatever the traffic. */
  void relieve(IntPredicate retiring) {
    movable.forEach((shard, placement) -> {
      if (!retiring.test(placement.preferred())) return;
      placement.replicas().stream()
          .filter(mayLead::test)
          .min(Comparator.comparingInt(traffic::count))
          .ifPresent(node -> give(shard, node));
    });
  }

  /** Chains then even out the other leads around them. */
  private void partSiblings(Set<Integer> nodes) {
    for (int shard : siblings.queueByShard().keySet()) {
      var placement = movable.get(shard);
      if (placement == null || !nodes.contains(placement.preferred())) continue;
      int from = placement.preferred();
      // Beside a weaker node, a chain could bring it back.
      if (placement.replicas().stream().anyMatch(node -> capacity(node) != capacity(from)))
        continue;
      placement.replicas().stream()
          .filter(node -> nodes.contains(node) && mayLead.test(node))
          .filter(node -> parts(node, shard) + 1 < parts(from, shard))
          .filter(node ->
              100L * traffic.count(node)
                  <= (long) MOST_PERCENT_TO_TAKE_A_PART * traffic.count(from))
          .min(
              Comparator.<Integer>comparingLong(node -> parts(node, shard))
                  .thenComparingInt(traffic::count))
          .ifPresent(node -> give(shard, node));
    }
  }

  private boolean crowdsSiblings(int shard, int from, int to) {
    return siblings.includes(shard)
        && parts(to, shard) >= parts(from, shard)
        && capacity(to) <= capacity(from);
  }

  private long parts(int node, int shard) {
    return siblings.ledBy(node, shard, movable);
  }

  private int capacity(int node) {
    return loads.capacities().of(node);
  }

  private boolean passOneChain(Set<Integer> nodes, int overusedPercent) {
    var led = new TreeMap<Integer, List<Integer>>();
    nodes.forEach(node -> led.put(node, new ArrayList<>()));
    movable.forEach((shard, placement) -> {
      var shards = led.get(placement.preferred());
      if (shards != null) shards.add(shard);
    });
    var busiestFirst =
        led.keySet().stream()
            .sorted(Comparator.comparingInt(node -> -traffic.count(node)))
            .toList();
    if (busiestFirst.isEmpty()) return false;
    double mean = meanTraffic(busiestFirst, led);
    var overused =
        busiestFirst.stream()
            .filter(node -> traffic.count(node) > mean * overusedPercent / 100)
            .toList();
    IntPredicate isUnderused = node -> traffic.count(node) < mean * UNDERUSED_PERCENT / 100;
    return passOneChain(overused, _ -> true, leastGain(mean, LEAST_GAIN_PERCENT), led)
        || (isUnderused.test(busiestFirst.getLast())
            && passOneChain(
                busiestFirst, isUnderused, leastGain(mean, LEAST_GAIN_FOR_UNDERUSED_PERCENT), led));
  }

  private boolean passOneChain(
      List<Integer> sources, IntPredicate mayEndAt, int gain, Map<Integer, List<Integer>> led) {
    int lightest = led.keySet().stream().mapToInt(traffic::count).min().orElseThrow();
    for (int source : sources) {
      int ceiling = traffic.count(source) - gain;
      if (ceiling < lightest + gain || linksTried > MOST_LINKS_TRIED) return false;
      var end = search(source, ceiling, mayEndAt, led);
      for (var link = end; link != null; link = link.before) give(link.shard, link.to);
      if (end != null) return true;
    }
    return false;
  }

  /** A shard that alone outweighs a node would make all other nodes look underused for good. */
  private double meanTraffic(List<Integer> busiestFirst, Map<Integer, List<Integer>> led) {
    return busiestFirst.stream()
        .dropWhile(node -> led.getOrDefault(node, List.of()).size() == 1)
        .mapToInt(traffic::count)
        .average()
        .orElse(traffic.count(busiestFirst.getLast()));
  }

  private static int leastGain(double meanTraffic, int percent) {
    // With many leads a node, a gain of most of one average shard is as fine as it gets.
    return Math.clamp(Math.round(meanTraffic * percent / 100), 1, Weight.AVERAGE.traffic());
  }

  /** The last link of a short chain that leaves no node of it above the ceiling. */
  private @Nullable Link search(
      int source, int ceiling, IntPredicate mayEndAt, Map<Integer, List<Integer>> led) {
    // A node is worth reaching again only with less to pass on.
    var lightestTaken = new HashMap<Integer, Integer>();
    var links = linksFrom(source, null, ceiling, led);
    while (!links.isEmpty()) {
      var end =
          links.stream()
              .filter(link -> trafficAfter(link, source) <= ceiling && mayEndAt.test(link.to))
              .min(Comparator.comparingInt(link -> worstAfter(link, source)));
      if (end.isPresent()) return end.get();

      var next = new ArrayList<Link>();
      for (var link : links) {
        if (link.to == source
            || lightestTaken.getOrDefault(link.to, Integer.MAX_VALUE) <= link.weight) continue;
        lightestTaken.put(link.to, link.weight);
        next.addAll(linksFrom(link.to, link, ceiling, led));
      }
      links = next;
    }
    return null;
  }

  /** The ways in which a node that has taken a lead can get under the ceiling by giving one. */
  private List<Link> linksFrom(
      int node, @Nullable Link taken, int ceiling, Map<Integer, List<Integer>> led) {
    int excess = traffic.count(node) + (taken == null ? 0 : taken.weight) - ceiling;
    var links = new ArrayList<Link>();
    for (int shard : led.getOrDefault(node, List.of())) {
      int weight = loads.weight(shard).traffic();
      if (weight < excess) continue;
      for (int to : placement(shard).replicas()) {
        if (to != node
            && led.containsKey(to)
            && (taken == null || !taken.visits(to))
            && !crowdsSiblings(shard, node, to)) links.add(new Link(shard, weight, to, taken));
      }
    }
    linksTried += links.size();
    return links;
  }

  private int trafficAfter(Link end, int source) {
    return traffic.count(end.to) + end.weight - (end.to == source ? end.first().weight : 0);
  }

  /** Of the chain's two ends. */
  private int worstAfter(Link end, int source) {
    return Math.max(trafficAfter(end, source), traffic.count(source) - end.first().weight);
  }

  private void give(int shard, int node) {
    int weight = loads.weight(shard).traffic();
    traffic.remove(placement(shard).preferred(), weight);
    traffic.add(node, weight);
    movable.put(shard, placement(shard).preferring(node));
  }

  private Placement placement(int shard) {
    return Invariant.present(movable.get(shard), "the placement");
  }
}
