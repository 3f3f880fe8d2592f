package com.tidewell.tideq.cluster.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Keeps one disk from filling long before the others. A node that is heading for that trades a
 * replica for one with a smaller {@link Outlook}. A full disk costs more than any move, so unlike
 * the trades of {@link ReplicaExchange} these wait for no calm. See
 * journal/disks-that-fill-together.md.
 *
 * <p>Invariant: <b>no trade for any weight takes a node past the limit.</b> So under an unchanged
 * outlook, relief ends and is not undone.
 */
final class DiskRelief {
  /** In shares of a node's capacity, as are all fullnesses. A disk under this is left alone. */
  private static final double LEAST_LIMIT = 0.75;

  /**
   * So is one that holds less today. Its backlog may yet be drained, or be spread by a widening.
   */
  private static final double LEAST_HELD = 0.25;

  /** How far a disk may be over the mean: in what is held, and in what is only foreseen. */
  private static final double TOLERANCE = 1.05;

  private static final double FORESEEN_TOLERANCE = 1.25;

  /** Less is not worth two moves, however small their shards are. */
  private static final double LEAST_RELIEF = 0.02;

  /** Moves take links and cores from calls, so only one node in so many is in a trade. */
  private static final int NODES_PER_TRADER = 3;

  /** These bound the work of one plan, whatever the size of the cluster. */
  private static final int MOST_SOURCES = 64;

  private static final int MOST_PARTNERS = 8;

  private final Loads loads;
  private final Outlook outlook;
  private final ReplicaExchange.Fit fit;

  /** By node, once the moves under way have ended. */
  private final Map<Integer, Double> fullness = new TreeMap<>();

  private final Map<Integer, List<Integer>> shardsByNode = new TreeMap<>();
  private final double mean;
  private final double limit;

  DiskRelief(Map<Integer, Placement> shards, Loads loads, ReplicaExchange.Fit fit) {
    this.loads = loads;
    this.fit = fit;
    outlook = loads.outlook();
    shards.forEach((shard, placement) -> {
      for (int node : placement.advanced().replicas()) {
        fullness.merge(node, outlook.bytes(shard) / outlook.capacity(node), Double::sum);
        shardsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
      }
    });
    double capacity =
        fullness.keySet().stream().mapToDouble(outlook::capacity).sum() / Placement.REPLICAS;
    mean = shards.keySet().stream().mapToDouble(outlook::bytes).sum() / capacity;
    double meanHeld = shards.keySet().stream().mapToDouble(loads::heldBytes).sum() / capacity;
    limit = Math.max(LEAST_LIMIT, TOLERANCE * meanHeld + FORESEEN_TOLERANCE * (mean - meanHeld));
  }

  /** Whether the node that gains bytes by the trade stays within the limit. */
  boolean bears(Trade trade) {
    long bytes = movedBytes(trade);
    int node = bytes > 0 ? trade.light() : trade.heavy();
    return bytes == 0 || fullness(node) + Math.abs(bytes) / outlook.capacity(node) <= limit;
  }

  /**
   * No node and no shard is in two of them.
   *
   * @param moving the nodes that are in a move already
   */
  List<Trade> trades(Set<Integer> moving, IntPredicate mayMove) {
    var free = new ArrayList<>(fullness.keySet());
    free.removeAll(moving);
    free.sort(Comparator.comparingDouble(this::fullness));
    int most = Math.ceilDiv(fullness.size() / NODES_PER_TRADER - moving.size(), 2);
    var trades = new ArrayList<Trade>();
    IntPredicate isFree =
        mayMove.and(shard ->
            trades.stream().noneMatch(each -> each.given() == shard || each.taken() == shard));
    for (int i = 0; i < MOST_SOURCES && trades.size() < most && !free.isEmpty(); i++) {
      int heavy = free.removeLast();
      if (fullness(heavy) <= limit) break;
      if (heldBytes(heavy) < LEAST_HELD * outlook.capacity(heavy)) continue;
      free.stream()
          .filter(light -> !offers(heavy, light, isFree).isEmpty())
          .limit(MOST_PARTNERS)
          .flatMap(light -> tradesBetween(heavy, light, isFree))
          .filter(trade -> relief(trade) >= LEAST_RELIEF && bears(trade))
          .max(Comparator.comparingDouble(trade -> relief(trade) / cost(trade)))
          .ifPresent(trade -> {
            trades.add(trade);
            free.remove(Integer.valueOf(trade.light()));
          });
    }
    return trades;
  }

  private Stream<Trade> tradesBetween(int heavy, int light, IntPredicate isFree) {
    var returns = offers(light, heavy, isFree);
    return offers(heavy, light, isFree).stream()
        .flatMap(given -> returns.stream().map(taken -> new Trade(heavy, given, light, taken)));
  }

  private List<Integer> offers(int from, int to, IntPredicate isFree) {
    return shardsByNode.getOrDefault(from, List.of()).stream()
        .filter(shard -> isFree.test(shard) && fit.allows(shard, from, to))
        .toList();
  }

  /** What goes below the mean is of no use. */
  private double relief(Trade trade) {
    return Math.min(
        movedBytes(trade) / outlook.capacity(trade.heavy()), fullness(trade.heavy()) - mean);
  }

  /** A move's time goes into what the shard holds today, and into steps that any move takes. */
  private double cost(Trade trade) {
    long bytes = loads.heldBytes(trade.given()) + loads.heldBytes(trade.taken());
    return LEAST_RELIEF + bytes / outlook.capacity(trade.heavy());
  }

  private long movedBytes(Trade trade) {
    return outlook.bytes(trade.given()) - outlook.bytes(trade.taken());
  }

  private long heldBytes(int node) {
    return shardsByNode.getOrDefault(node, List.of()).stream().mapToLong(loads::heldBytes).sum();
  }

  private double fullness(int node) {
    return fullness.getOrDefault(node, 0.0);
  }
}
