package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor's disk is too small for its shard's backlog. */
class FullSurvivorTest extends UndoneMovesScenario {
  @ParameterizedTest
  @ValueSource(longs = {71, 72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82})
  void itKeepsRoomToAcceptALoss(long seed) {
    startCluster(seed);
    cluster.kill(1);
    cluster.disk(1).setCapacity(4 << 20);
    cluster.start(1);
    cluster.awaitReady();
    var idle = neighbour();
    var filler = neighbour("filler");
    var jobs = send(lost, 100);
    for (int i = 0; i < 100; i++) {
      send(filler, 10, 0, "x".repeat(8_000));
      cluster.simulation.runFor(100);
    }
    cluster.simulation.runFor(60_000);
    cluster.kill(1, 4, 5);
    cluster.start(1);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEqualTo(jobs);
    assertThat(drain(idle)).isEmpty();
  }
}
