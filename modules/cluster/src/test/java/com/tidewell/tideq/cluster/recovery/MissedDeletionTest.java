package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue is deleted shortly before its shard is lost. Node 1 survives. */
class MissedDeletionTest extends LostShardScenario {
  private final long subject = queue(lost).parts().getFirst().subject();

  MissedDeletionTest() {
    send(lost, 20, 0, "x".repeat(1_000));
    cluster.simulation.runFor(1_000);
  }

  @Test
  void deletionThatTheSurvivorSawFreesTheBodies() {
    assertThat(heldBytes()).allMatch(bytes -> bytes > 20_000);
    deleteQueue();
    cluster.kill(1);

    loseTheOthers();

    assertThat(heldBytes()).containsOnly(0L);
  }

  @Test
  void deletionThatTheSurvivorMissedFreesTheBodies() {
    cluster.kill(1);
    deleteQueue();

    loseTheOthers();

    assertThat(heldBytes()).as("bytes held by each replica").containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionThatOneOfItsStoresMissedFreesTheBodies(boolean isStream) {
    starveNodeOne(isStream ? Groups.stream(SHARD) : Groups.state(SHARD));
    deleteQueue();
    cluster.kill(1);
    cluster.feedAll();

    loseTheOthers();

    assertThat(heldBytes()).containsOnly(0L);
  }

  private void deleteQueue() {
    cluster.simulation.runFor(3_000);
    cluster.on(2, node -> node.directory().delete(ACCOUNT, lost));
    cluster.eventually(60_000, () -> heldBytes(4) == 0 && heldBytes(5) == 0);
    cluster.simulation.runFor(3_000);
  }

  private void loseTheOthers() {
    cluster.kill(4, 5);
    cluster.start(1);
    acceptLoss();
    cluster.eventually(60_000, () -> isRebuilt(4) && isRebuilt(5));
    cluster.simulation.runFor(600_000);
  }

  private List<Long> heldBytes() {
    return Stream.of(1, 4, 5).map(this::heldBytes).toList();
  }

  private long heldBytes(int node) {
    return cluster.node(node).shards().getLast().stream().heldBytes(subject);
  }
}
