package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Trades replicas between cells: to bring a split shard's together, and to give a heavy cell a
 * lighter shard for one of its own. Every node keeps its number of replicas.
 *
 * <p>Two shards change cells in three trades, and nothing records that they are on their way. After
 * the first, each still counts for its old cell, so the reason for the swap still stands and the
 * second follows. The third brings split shards together like any other.
 */
final class CellExchange {
  /** No trade within a cell can mend what the whole cell has too much or too little. */
  private static final double TOLERANCE = 0.05;

  /** Six replicas move for it, so a swap must narrow the gap by this much of an average cell. */
  private static final double LEAST_NARROWING = 0.03;

  /** These bound the work of one plan, whatever the size of the cluster. */
  private static final int MOST_SOURCES = 32;

  private static final int MOST_PARTNERS = 4;
  private static final int MOST_SHARDS = 64;

  /** Two pairs of replicas come together in each shard, as in the last trade of a swap. */
  private static final int BOTH_MADE_WHOLE = -4;

  /** The shards that have most of their replicas in one cell. */
  private static final class Share {
    final List<Integer> shards = new ArrayList<>();
    Weight weight = Weight.NONE;
  }

  private record Swap(int given, int taken, double gain) {}

  private final Map<Integer, Placement> shards;
  private final Cells cells;
  private final Loads loads;
  private final ReplicaExchange.Fit fit;
  private final Map<Integer, Share> shares = new TreeMap<>();
  private final List<Integer> split = new ArrayList<>();
  private final Map<Integer, List<Integer>> splitByCell = new TreeMap<>();
  private final Weight total;

  private final List<Trade> trades = new ArrayList<>();
  private final Set<Integer> busyNodes = new HashSet<>();
  private final Set<Integer> busyShards = new HashSet<>();

  /** Two swaps that are each worth it could overshoot together, so a cell is in one at a time. */
  private final Set<Integer> swapping = new HashSet<>();

  /** No shard may be moving. */
  CellExchange(Map<Integer, Placement> shards, Cells cells, Loads loads, ReplicaExchange.Fit fit) {
    this.shards = shards;
    this.cells = cells;
    this.loads = loads;
    this.fit = fit;
    shards.forEach((shard, placement) -> {
      var share = shares.computeIfAbsent(cells.ofMost(placement.replicas()), _ -> new Share());
      share.shards.add(shard);
      share.weight = share.weight.plus(loads.weight(shard));
      if (!cells.split(placement.replicas())) return;
      split.add(shard);
      placement.replicas().stream()
          .map(cells::of)
          .distinct()
          .forEach(cell -> splitByCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(shard));
    });
    total = shares.values().stream().map(share -> share.weight).reduce(Weight.NONE, Weight::plus);
  }

  /** No node and no shard is in two of them. */
  List<Trade> trades() {
    split.forEach(this::continueSwap);
    if (trades.isEmpty()) split.forEach(shard -> gather(shard, BOTH_MADE_WHOLE));
    if (trades.isEmpty()) split.forEach(shard -> gather(shard, -1));
    if (trades.isEmpty() && loads.mayExchange()) beginSwaps();
    return trades;
  }

  /** Makes the second trade, if another shard is split the other way and a swap is worth it. */
  private void continueSwap(int given) {
    int heavy = home(given);
    for (int taken : splitIn(heavy)) {
      int light = home(taken);
      if (light == heavy
          || swapping.contains(heavy)
          || swapping.contains(light)
          || !hasOneAway(given, light)
          || !hasOneAway(taken, heavy)
          || gain(given, taken) <= 0) continue;
      nextTrade(given, taken)
          .ifPresent(trade -> {
            begin(trade);
            swapping.addAll(List.of(heavy, light));
          });
    }
  }

  /** Makes the trade with another split shard that leaves the fewest replicas apart. */
  private void gather(int shard, int mostParted) {
    replicas(shard).stream()
        .map(cells::of)
        .distinct()
        .flatMap(cell -> splitIn(cell).stream().limit(MOST_SHARDS))
        .flatMap(other -> pairs(shard, replicas(shard), other, replicas(other)))
        .filter(trade -> parted(trade) <= mostParted)
        .min(Comparator.comparingInt(this::parted))
        .ifPresent(this::begin);
  }

  private void beginSwaps() {
    var lightestFirst = new ArrayList<>(shares.values());
    lightestFirst.sort(Comparator.comparingDouble(this::strain));
    for (int source = 0; source < MOST_SOURCES && lightestFirst.size() > 1; source++) {
      var heavy = lightestFirst.removeLast();
      var swaps = new ArrayList<Swap>();
      for (var light : Iterables.limit(lightestFirst, MOST_PARTNERS)) {
        if (strain(heavy) > 1 + TOLERANCE || traffic(light) < 1 - TOLERANCE)
          swaps.addAll(swapsBetween(heavy, light));
      }
      swaps.stream()
          .sorted(Comparator.comparingDouble(Swap::gain).reversed())
          .flatMap(swap -> nextTrade(swap.given, swap.taken).stream())
          .findFirst()
          .ifPresent(trade -> {
            begin(trade);
            lightestFirst.remove(share(trade.taken()));
          });
    }
  }

  private List<Swap> swapsBetween(Share heavy, Share light) {
    var swaps = new ArrayList<Swap>();
    for (int given : Iterables.limit(heavy.shards, MOST_SHARDS)) {
      for (int taken : Iterables.limit(light.shards, MOST_SHARDS)) {
        double gain = gain(given, taken);
        if (gain > 0 && isWhole(given) && isWhole(taken)) swaps.add(new Swap(given, taken, gain));
      }
    }
    return swaps;
  }

  /** Only if all the rest can be made too, or it would be undone and made again for ever. */
  private Optional<Trade> nextTrade(int given, int taken) {
    var from = replicasIn(given, home(given));
    var to = replicasIn(taken, home(taken));
    var possible = pairs(given, from, taken, to).toList();
    boolean all =
        possible.stream().map(Trade::heavy).distinct().count() == from.size()
            && possible.stream().map(Trade::light).distinct().count() == to.size();
    return all ? Optional.of(possible.getFirst()) : Optional.empty();
  }

  /** How much nearer to each other two shards' cells are after a swap, beyond the least. */
  private double gain(int given, int taken) {
    var heavy = share(given);
    var light = share(taken);
    var moved = loads.weight(given).minus(loads.weight(taken));
    return gap(heavy, light, Weight.NONE) - gap(heavy, light, moved) - LEAST_NARROWING;
  }

  private double gap(Share heavy, Share light, Weight moved) {
    var left = heavy.weight.minus(moved);
    var right = light.weight.plus(moved);
    return Math.hypot(
        relative(left.traffic(), heavy, total.traffic())
            - relative(right.traffic(), light, total.traffic()),
        relative(left.bytes(), heavy, total.bytes())
            - relative(right.bytes(), light, total.bytes()));
  }

  private double strain(Share share) {
    return Math.max(traffic(share), relative(share.weight.bytes(), share, total.bytes()));
  }

  private double traffic(Share share) {
    return relative(share.weight.traffic(), share, total.traffic());
  }

  /** Nodes hold equally many replicas, so a cell's number of shards stands for its size. */
  private double relative(int amount, Share share, int ofAll) {
    return (double) amount / share.shards.size() * shards.size() / Math.max(1, ofAll);
  }

  /** The trades that can begin now between these replicas of two shards. */
  private Stream<Trade> pairs(int given, List<Integer> from, int taken, List<Integer> to) {
    if (given == taken || busyShards.contains(given) || busyShards.contains(taken))
      return Stream.empty();
    return from.stream()
        .flatMap(one -> to.stream().map(other -> new Trade(one, given, other, taken)))
        .filter(trade ->
            !busyNodes.contains(trade.heavy())
                && !busyNodes.contains(trade.light())
                && fit.allows(given, trade.heavy(), trade.light())
                && fit.allows(taken, trade.light(), trade.heavy()));
  }

  private int parted(Trade trade) {
    return cells.parted(replicas(trade.given()), trade.heavy(), trade.light())
        + cells.parted(replicas(trade.taken()), trade.light(), trade.heavy());
  }

  private void begin(Trade trade) {
    trades.add(trade);
    busyNodes.addAll(List.of(trade.heavy(), trade.light()));
    busyShards.addAll(List.of(trade.given(), trade.taken()));
  }

  private boolean hasOneAway(int shard, int cell) {
    return replicasIn(shard, cell).size() == 1
        && replicasIn(shard, home(shard)).size() == Placement.REPLICAS - 1;
  }

  private boolean isWhole(int shard) {
    return !cells.split(replicas(shard));
  }

  private List<Integer> splitIn(int cell) {
    return splitByCell.getOrDefault(cell, List.of());
  }

  private List<Integer> replicasIn(int shard, int cell) {
    return replicas(shard).stream().filter(node -> cells.of(node) == cell).toList();
  }

  private Share share(int shard) {
    return Invariant.present(shares.get(home(shard)), "the cell's share");
  }

  private int home(int shard) {
    return cells.ofMost(replicas(shard));
  }

  private List<Integer> replicas(int shard) {
    return Invariant.present(shards.get(shard), "the placement").replicas();
  }
}
