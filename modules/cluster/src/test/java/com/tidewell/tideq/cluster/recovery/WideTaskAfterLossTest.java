package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.api.Reply.Started.Decision.STARTED;
import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.TestTasks;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a wide queue's move task when the loss of one part's shard is accepted. */
class WideTaskAfterLossTest extends LostShardScenario {
  private static final List<String> OLD =
      IntStream.range(0, 100).mapToObj(i -> "old " + i).toList();

  private final Queue target =
      Stream.iterate(0, i -> i + 1)
          .map(i -> cluster.create(1, "target-" + i))
          .filter(queue -> TestCluster.shardOf(queue) != SHARD)
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskGoesOnThroughTheLossOfALaterPartAndMovesNothingNew(boolean leaderChanges) {
    var tasks = fillTheSecondPartOf(healthy);
    tasks.start(7, target, 1);
    cluster.simulation.runFor(2_000);
    loseFirstDisk();
    acceptLoss();
    awaitRecovery();
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));
    sendToTheSecondPart(tasks.queue(), "new");
    assertThat(tasks.latest().status()).isEqualTo(Status.RUNNING);

    if (leaderChanges) {
      int leader = cluster.leader(0);
      cluster.kill(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(200_000);

    assertThat(tasks.latest())
        .returns(Status.COMPLETED, Redrive::status)
        .returns(100L, Redrive::moved);
    assertThat(cluster.drain(2, target)).containsExactlyInAnyOrderElementsOf(OLD);
  }

  @Test
  void aLossThatUndoesACancellationDoesNotSetItsTaskGoingAgain() {
    var tasks = fillTheSecondPartOf(lost);
    tasks.start(7, target, 1);
    starveNodeOne(Groups.state(SHARD));
    cluster.simulation.runFor(5_000);
    long moved = tasks.cancel(7).moved();

    loseTheOthersAndRecover();

    cluster.simulation.runFor(10_000);
    assertThat(tasks.latest().status()).isEqualTo(Status.CANCELLED);
    assertThat(cluster.drain(2, target)).hasSize((int) moved);
  }

  /** The second part has spent steps that the first no longer knows of. */
  @Test
  void theNextTaskDoesNotWaitForOneThatALossHasUndone() {
    var tasks = fillTheSecondPartOf(lost);
    starveNodeOne(Groups.state(SHARD));
    tasks.start(7, target, 2);
    cluster.simulation.runFor(20_000);
    loseTheOthersAndRecover();
    assertThat(tasks.list()).isEmpty();

    assertThat(tasks.start(8, target, 500)).isEqualTo(STARTED);
    cluster.simulation.runFor(1_000);

    assertThat(tasks.list()).map(Redrive::status).containsExactly(Status.COMPLETED);
    assertThat(cluster.drain(2, target)).containsExactlyInAnyOrderElementsOf(OLD);
  }

  private TestTasks fillTheSecondPartOf(String name) {
    Queue wide =
        cluster.on(1, node -> node.directory().update(ACCOUNT, name, old -> old.withWidth(2)));
    assertThat(wide.parts().getLast().shard()).isNotEqualTo(TestCluster.shardOf(wide));
    OLD.forEach(body -> sendToTheSecondPart(wide, body));
    return new TestTasks(cluster, 2, wide);
  }

  private void sendToTheSecondPart(Queue wide, String body) {
    cluster.on(
        2,
        node -> node.queues().call(wide, wide.parts().getLast(), cluster.firstAttemptAt(2, body)));
  }
}
