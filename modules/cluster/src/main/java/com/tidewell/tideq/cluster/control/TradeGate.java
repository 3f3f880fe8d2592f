package com.tidewell.tideq.cluster.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Weight;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Keeps replicas still once they are balanced. Trading stops just inside its tolerance, so without
 * this any small change of a weight could begin it again.
 */
final class TradeGate {
  /** Of the average node. */
  private static final int LEAST_DRIFT_PERCENT = 10;

  /** By node, the traffic and the bytes of its replicas when they were last found balanced. */
  private List<Multiset<Integer>> balanced = List.of();

  /** Notes that the planner was free to trade, and found nothing to do. */
  void close(Map<Integer, Placement> placements, Map<Integer, Weight> weights) {
    balanced = totals(placements, weights);
  }

  void open() {
    balanced = List.of();
  }

  /** It opens once some node's weight has drifted, and stays so until it is closed. */
  boolean isOpen(Map<Integer, Placement> placements, Map<Integer, Weight> weights) {
    if (balanced.isEmpty()) return true;
    var now = totals(placements, weights);
    if (drifted(balanced.getFirst(), now.getFirst()) || drifted(balanced.getLast(), now.getLast()))
      open();
    return balanced.isEmpty();
  }

  private static boolean drifted(Multiset<Integer> then, Multiset<Integer> now) {
    var nodes = now.elementSet();
    double least = (double) now.size() / nodes.size() * LEAST_DRIFT_PERCENT / 100;
    return !nodes.equals(then.elementSet())
        || nodes.stream().anyMatch(node -> Math.abs(now.count(node) - then.count(node)) > least);
  }

  private static List<Multiset<Integer>> totals(
      Map<Integer, Placement> placements, Map<Integer, Weight> weights) {
    return List.of(
        total(placements, weights, Weight::traffic), total(placements, weights, Weight::bytes));
  }

  private static Multiset<Integer> total(
      Map<Integer, Placement> placements,
      Map<Integer, Weight> weights,
      ToIntFunction<Weight> part) {
    var byNode = HashMultiset.<Integer>create();
    placements.forEach((shard, placement) -> {
      if (shard == Groups.CATALOG_SHARD) return;
      int weight = part.applyAsInt(weights.getOrDefault(shard, Weight.AVERAGE));
      placement.replicas().forEach(node -> byNode.add(node, weight));
    });
    return byNode;
  }
}
