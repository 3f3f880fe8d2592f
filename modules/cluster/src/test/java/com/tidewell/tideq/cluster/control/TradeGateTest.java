package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.placement.CellDivider;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.cluster.placement.FirstPlacement;
import com.tidewell.tideq.cluster.placement.Health;
import com.tidewell.tideq.cluster.placement.Loads;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.placement.Planner;
import com.tidewell.tideq.cluster.placement.Weight;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradeGateTest {
  private static final int NODES = 27;
  private static final int SHARDS = 108;

  /** An hour's, and the first three minutes'. */
  private static final int SAMPLES = 900;

  private static final int EARLY_SAMPLES = 45;

  /** The replicas that move late under steady traffic, whose samples have this much noise. */
  private static long lateMoves(long seed, int cellSize, double noise, boolean gated) {
    var random = new SplittableRandom(seed);
    var members =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(id -> new Member(id, "", "", "z" + id % 3, "", Member.Role.ACTIVE))
            .toList();
    var health =
        new Health(Set.copyOf(members.stream().map(Member::id).toList()), Set.of(), Set.of());
    var placements = new TreeMap<Integer, Placement>();
    FirstPlacement.of(members, SHARDS, cellSize)
        .forEach(each -> placements.put(placements.size(), each));
    var cells = CellDivider.divide(cellSize, Cells.UNDIVIDED, members, placements, health);
    double[] traffic = random.doubles(SHARDS).map(draw -> 50 - 50 * Math.log(1 - draw)).toArray();
    var gauges = Stream.generate(Gauge::new).limit(SHARDS).toList();
    var weights = new TreeMap<Integer, Weight>();
    var gate = new TradeGate();
    long late = 0;
    boolean stirred = true;
    for (int sample = 0; sample < SAMPLES; sample++) {
      for (int shard = 0; shard < SHARDS; shard++) {
        int old = weights.getOrDefault(shard, Weight.AVERAGE).traffic();
        int next =
            gauges
                .get(shard)
                .next(old, (int) (traffic[shard] * (1 + noise * random.nextGaussian())));
        weights.put(shard, new Weight(next, 100));
        stirred |= next != old;
      }
      if (!stirred) continue;
      boolean open = !gated || gate.isOpen(placements, weights);
      var changes =
          Planner.plan(
              members, placements, health, new Loads(weights, Map.of(), Map.of(), open), cells);
      if (open && changes.isEmpty()) gate.close(placements, weights);
      if (sample >= EARLY_SAMPLES)
        late += changes.values().stream().filter(Placement::isMoving).count();
      changes.forEach((shard, next) -> placements.put(shard, next.advanced().advanced()));
      stirred = !changes.isEmpty();
    }
    return late;
  }

  @ParameterizedTest
  @ValueSource(ints = {Cells.UNBOUNDED, 9, Cells.DEFAULT_SIZE})
  void noisySamplesOfSteadyTrafficMoveNoReplicaOnceItIsBalanced(int cellSize) {
    assertThat(LongStream.range(0, 4).map(seed -> lateMoves(seed, cellSize, 0.08, false)).sum())
        .isPositive();
    assertThat(LongStream.range(0, 4).map(seed -> lateMoves(seed, cellSize, 0.08, true)).sum())
        .isZero();
  }

  @Test
  void opensOnceANodesWeightHasDriftedAndStaysOpen() {
    var placements =
        Map.of(
            0, Placement.settled(List.of(1, 2, 3), 1), 1, Placement.settled(List.of(4, 5, 6), 4));
    var gate = new TradeGate();
    gate.close(placements, Map.of());

    assertThat(gate.isOpen(placements, Map.of(0, new Weight(108, 92)))).isFalse();
    assertThat(gate.isOpen(placements, Map.of(0, new Weight(100, 115)))).isTrue();
    assertThat(gate.isOpen(placements, Map.of())).isTrue();
  }
}
