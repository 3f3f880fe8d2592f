package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two operators accept one loss, and the node of one of them is held up. */
class DoubleAcceptanceTest extends LostShardScenario {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_400, 1_800})
  void ofTwoAcceptancesOfOneLossTheSlowerClosesNothing(int pausedAfterMicros) {
    send(lost, 1);
    loseBothDisks();
    var slower = beginAndPause(pausedAfterMicros);
    cluster.simulation.runFor(1_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));

    assertThatItClosesNothingAfterTheSalvage(slower);
  }

  /** Whether the pause falls between its survey and its write depends on the network's timing. */
  @Test
  void acceptanceThatBeginsBeforeAnotherHasReopenedTheShardClosesNothingAfterIt() {
    for (int pausedAfterMicros = 600; pausedAfterMicros <= 2_200; pausedAfterMicros += 400) {
      startCluster(71);
      send(lost, 1);
      var first = beginSlowAcceptance();
      var slower = beginAndPause(pausedAfterMicros);
      cluster.finish(first);
      cluster.network.heal();

      assertThatItClosesNothingAfterTheSalvage(slower);
    }
  }

  /** Node 2 has closed the shard's subjects, and its order to reopen it is on its way. */
  private CompletableFuture<?> beginSlowAcceptance() {
    loseBothDisks();
    cluster.network.delay(2, 1, 400);
    var acceptance = cluster.begin(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.eventually(5_000, () -> cluster.status(3).shards().get(SHARD).closedQueues() > 0);
    return acceptance;
  }

  private CompletableFuture<?> beginAndPause(int afterMicros) {
    var acceptance = cluster.begin(3, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.simulation.afterMicros(afterMicros, cluster.process(3)::pause);
    return acceptance;
  }

  private void assertThatItClosesNothingAfterTheSalvage(CompletableFuture<?> paused) {
    awaitSalvage();
    var salvaged = queue(lost).parts();

    cluster.process(3).resume();
    cluster.simulation.runUntil(paused::isDone);
    cluster.simulation.runFor(20_000);

    awaitSalvage();
    assertThat(queue(lost).parts()).isEqualTo(salvaged);
  }
}
