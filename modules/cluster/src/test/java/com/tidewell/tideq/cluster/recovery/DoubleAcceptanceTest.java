package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.placement.Groups;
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

    assertThatItClosesNothingAfterTheRecovery(slower);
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

      assertThatItClosesNothingAfterTheRecovery(slower);
    }
  }

  /** Node 2 has taken a number for the loss, and its order to reopen the shard is on its way. */
  private CompletableFuture<?> beginSlowAcceptance() {
    loseBothDisks();
    cluster.network.delay(2, 1, 400);
    var acceptance = cluster.begin(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    long before = catalogIndex();
    cluster.eventually(5_000, () -> catalogIndex() > before);
    return acceptance;
  }

  private CompletableFuture<?> beginAndPause(int afterMicros) {
    var acceptance = cluster.begin(3, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.simulation.afterMicros(afterMicros, cluster.process(3)::pause);
    return acceptance;
  }

  private void assertThatItClosesNothingAfterTheRecovery(CompletableFuture<?> paused) {
    awaitRecovery();
    long era = era();

    cluster.process(3).resume();
    cluster.simulation.runUntil(paused::isDone);
    cluster.simulation.runFor(20_000);

    awaitRecovery();
    assertThat(era()).isEqualTo(era);
  }

  private long catalogIndex() {
    return cluster.node(3).replicas().get(Groups.CATALOG).appliedIndex();
  }

  private long era() {
    return cluster.node(1).shards().getLast().stream().replica().era();
  }
}
