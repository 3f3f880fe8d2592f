package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Evens out the traffic and the bytes of each node's replicas. A heavy node trades a replica for a
 * lighter one, so every node keeps its number of replicas, for which its memory is divided.
 *
 * <p>Every trade lowers the sum of the squares of the nodes' weights, so under unchanged weights
 * trading ends.
 */
final class ReplicaExchange {
  /** A replica is costly to move, so a node is left alone up to this much over the average. */
  private static final double TOLERANCE = 1.1;

  /** Under this share of the average traffic, a node gets a trade with any that is heavier. */
  private static final double UNDERUSED = 0.9;

  /** In average nodes. A node whose one shard outweighs it gains nothing by trading crumbs. */
  private static final double LEAST_MOVED = 0.02;

  /** In squared average nodes: that of moving the least across a gap of 12%. */
  private static final double LEAST_GAIN = 0.002;

  /** These bound the work of one plan, whatever the size of the cluster. */
  private static final int MOST_SOURCES = 64;

  private static final int MOST_PARTNERS = 8;

  /** Whether a shard's replica may go from one node to another. */
  @FunctionalInterface
  interface Fit {
    boolean allows(int shard, int from, int to);
  }

  private record Offer(Trade trade, double gain) {}

  private final Loads loads;
  private final Fit fit;
  private final Predicate<Trade> isBearable;
  private final Map<Integer, Weight> byNode = new TreeMap<>();

  /** The nodes that are in no trade yet, with their shards that are in none. */
  private final Map<Integer, List<Integer>> free = new TreeMap<>();

  private final double meanTraffic;
  private final double meanBytes;

  /** No shard may be moving. */
  ReplicaExchange(
      Map<Integer, Placement> shards, Loads loads, Fit fit, Predicate<Trade> isBearable) {
    this.loads = loads;
    this.fit = fit;
    this.isBearable = isBearable;
    shards.forEach((shard, placement) -> {
      for (int node : placement.replicas()) {
        byNode.merge(node, loads.weight(shard), Weight::plus);
        free.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
      }
    });
    meanTraffic = byNode.values().stream().mapToInt(Weight::traffic).average().orElse(1);
    meanBytes = byNode.values().stream().mapToInt(Weight::bytes).average().orElse(1);
  }

  /** No node and no shard is in two of them. */
  List<Trade> trades() {
    var lightestFirst =
        byNode.keySet().stream().sorted(Comparator.comparingDouble(this::strain)).toList();
    var underused = byNode.keySet().stream().filter(this::isUnderused).limit(MOST_SOURCES).toList();
    var trades = new ArrayList<Trade>();
    for (int heavy : Iterables.limit(lightestFirst.reversed(), MOST_SOURCES)) {
      var partners = strain(heavy) > TOLERANCE ? lightestFirst : underused;
      partners.stream()
          .filter(light -> light != heavy && free.containsKey(light))
          .filter(light -> !offers(heavy, light).isEmpty())
          .limit(MOST_PARTNERS)
          .flatMap(light -> tradesBetween(heavy, light).stream())
          .max(Comparator.comparingDouble(Offer::gain))
          .map(Offer::trade)
          .ifPresent(trade -> {
            trades.add(trade);
            withdraw(trade);
          });
    }
    return trades;
  }

  private List<Offer> tradesBetween(int heavy, int light) {
    var gap = weight(heavy).minus(weight(light));
    var returns = offers(light, heavy);
    var trades = new ArrayList<Offer>();
    for (int given : offers(heavy, light)) {
      for (int taken : returns) {
        var moved = loads.weight(given).minus(loads.weight(taken));
        if (Math.max(moved.traffic() / meanTraffic, moved.bytes() / meanBytes) < LEAST_MOVED)
          continue;
        double gain =
            gain(moved.traffic(), gap.traffic(), meanTraffic)
                + gain(moved.bytes(), gap.bytes(), meanBytes);
        var trade = new Trade(heavy, given, light, taken);
        if (gain >= LEAST_GAIN && isBearable.test(trade)) trades.add(new Offer(trade, gain));
      }
    }
    return trades;
  }

  /** Half of what the sum of the two nodes' squares falls by. */
  private static double gain(int moved, int gap, double mean) {
    return moved / mean * (gap - moved) / mean;
  }

  private List<Integer> offers(int from, int to) {
    return free.getOrDefault(from, List.of()).stream()
        .filter(shard -> fit.allows(shard, from, to))
        .toList();
  }

  private void withdraw(Trade trade) {
    free.remove(trade.heavy());
    free.remove(trade.light());
    free.values().forEach(shards -> shards.removeAll(List.of(trade.given(), trade.taken())));
  }

  /** The worse of the node's traffic and bytes, against the average node's. */
  private double strain(int node) {
    return Math.max(weight(node).traffic() / meanTraffic, weight(node).bytes() / meanBytes);
  }

  private boolean isUnderused(int node) {
    return weight(node).traffic() < UNDERUSED * meanTraffic;
  }

  private Weight weight(int node) {
    return byNode.getOrDefault(node, Weight.NONE);
  }
}
