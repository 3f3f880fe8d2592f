package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import org.junit.jupiter.api.Test;

class DeepWideningTest {
  private static final String LARGE = "x".repeat(8_000);

  private final TestCluster cluster = new TestCluster(3, 6, 12);

  private void limitDisks() {
    for (int node = 1; node <= 6; node++) {
      cluster.kill(node);
      cluster.disk(node).setCapacity(24 << 20);
    }
    cluster.start(1, 2, 3, 4, 5, 6);
    cluster.awaitReady();
  }

  /** Gives the queue as it is afterwards. */
  private Queue fill(String name, int messages, int gapMillis) {
    for (int i = 0; i < messages; i++) {
      cluster.send(1, cluster.lookUp(1, name), LARGE);
      cluster.simulation.runFor(gapMillis);
    }
    return cluster.lookUp(1, name);
  }

  @Test
  void backlogThatWouldFillItsShardIsWidenedOnlyWhileItGrows() {
    limitDisks();
    cluster.create(1, "jobs");
    assertThat(fill("jobs", 100, 1_000).parts()).as("while it is shallow").hasSize(1);

    fill("jobs", 600, 0);
    cluster.simulation.runFor(120_000);
    assertThat(cluster.lookUp(1, "jobs").parts()).as("while it rests").hasSize(1);

    var parts = fill("jobs", 50, 1_000).parts();
    assertThat(parts).hasSize(4);
    var topology = cluster.node(1).catalog().topology();
    var deepNodes = topology.placement(parts.getFirst().shard()).replicas();
    assertThat(
            parts.subList(1, 4).stream()
                .flatMap(part -> topology.placement(part.shard()).replicas().stream())
                .filter(deepNodes::contains))
        .as("new replicas on the disks that are filling")
        .hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void backlogThatGrowsFastIsWidenedWhileItsDisksAreStillNearlyEmpty() {
    limitDisks();
    cluster.create(1, "jobs");

    assertThat(fill("jobs", 120, 200).parts()).as("after 24 s").hasSize(1);
    assertThat(fill("jobs", 240, 200).parts()).as("with an eighth of a disk").hasSize(4);
  }

  @Test
  void oneDiskThatAnotherProgramFillsWidensNoSmallQueue() {
    limitDisks();
    int shard = TestCluster.shardOf(cluster.create(1, "jobs"));
    fill("jobs", 10, 0);

    cluster.disk(cluster.hosts(shard).getLast()).leaveFree(0);

    assertThat(fill("jobs", 100, 1_000).parts()).hasSize(1);
  }

  @Test
  void deadLetterQueueStaysNarrow() {
    limitDisks();
    var rule = new Rules.DeadLetter(cluster.create(1, "dead").parts().getFirst(), 1);
    cluster.create(1, "jobs");
    cluster.on(
        1,
        node -> node.directory().update(ACCOUNT, "jobs", old -> old.withDeadLetter("dead", rule)));

    fill("dead", 700, 0);

    assertThat(fill("dead", 100, 1_000).parts()).hasSize(1);
  }
}
