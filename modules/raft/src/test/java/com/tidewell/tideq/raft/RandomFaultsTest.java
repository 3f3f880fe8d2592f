package com.tidewell.tideq.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Draft.seeds=10000} runs more seeds, and {@code -Draft.firstSeed=N} starts elsewhere. */
class RandomFaultsTest {
  private static final int FAULTS = 60;

  @Test
  void promisesHoldUnderRandomFaults() {
    long first = Long.getLong("raft.firstSeed", 0);
    var failures =
        LongStream.range(first, first + Long.getLong("raft.seeds", 150))
            .parallel()
            .boxed()
            .<String>mapMulti((seed, failed) -> {
              try {
                run(seed);
              } catch (AssertionError | RuntimeException e) {
                failed.accept(
                    "seed "
                        + seed
                        + ": "
                        + Throwables.getStackTraceAsString(e).lines().limit(12).toList());
              }
            })
            .toList();

    assertThat(failures).isEmpty();
  }

  /** Seeds that once failed. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        136, 190, 198, 315, 333, 406, 457, 515, 663, 694, 788, 1015, 1079, 1205, 1234, 1333, 1449,
        469, 1044, 2331, 2375, 3249, 3610, 4002, 4673, 4716, 4855, 5719
      })
  void lateWitnessDoesNotMakeARepairedNodeSuspectAgain(long seed) {
    assertThat(run(seed)).isPositive();
  }

  @Test
  void seedReplaysExactly() {
    assertThat(run(7)).isEqualTo(run(7));
  }

  /** Returns the number of events. */
  @CanIgnoreReturnValue
  private static long run(long seed) {
    var world = new World(seed);
    var nemesis = new Nemesis(world);
    for (int i = 0; i < FAULTS; i++) nemesis.strike();
    nemesis.mendAll();
    world.demandProgress();
    return world.simulation.eventCount();
  }
}
