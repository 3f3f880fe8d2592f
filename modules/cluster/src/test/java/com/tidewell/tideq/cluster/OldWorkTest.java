package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A shard's leader says what work from before version 8 is left, until none is. */
class OldWorkTest {
  @Test
  void aNewClusterHasNone() {
    var cluster = new TestCluster(1, 3, 2);
    cluster.send(1, cluster.create(1, "jobs"), "order");

    cluster.simulation.runFor(3_000);

    assertThat(left(cluster, 0)).isEmpty();
  }

  @Test
  void aTaskAndItsMovesAreLeftWhileTheirTargetIsDown() {
    var cluster = OldDisks.start("moves-to-a-dead-shard").cluster();
    cluster.kill(4, 5, 6);
    cluster.simulation.runFor(10_000);
    assertThat(left(cluster, 0)).containsExactly(Leftover.MOVES, Leftover.TASKS);

    cluster.start(4, 5, 6);

    cluster.eventually(60_000, () -> left(cluster, 0).isEmpty());
  }

  @Test
  void aPublishIsLeftUntilItsQueueHasIt() {
    var old = OldDisks.start("waiting-publish");
    var cluster = old.cluster();
    cluster.kill(4, 5, 6);
    cluster.simulation.runFor(10_000);
    assertThat(left(cluster, 0)).containsExactly(Leftover.PUBLISHES);

    cluster.start(4, 5, 6);

    cluster.eventually(60_000, () -> left(cluster, 0).isEmpty());
    var target = cluster.lookUp(1, old.notes().get("target"));
    assertThat(cluster.drain(1, target)).containsExactly("paid");
  }

  @Test
  @KnownBug("A list can show a change that got 503 before an upgrade")
  void aListWaitsForAChangeThatIsPending() {
    var old = OldDisks.start("pending-change");
    var cluster = old.cluster();
    cluster.kill(4, 5, 6);
    cluster.simulation.runFor(10_000);
    var target = cluster.lookUp(1, old.notes().get("target"));

    var answer = cluster.begin(1, node -> node.directory().whenSourcesFollow(target));
    cluster.simulation.runUntil(answer::isDone);

    assertThat(answer).isCompletedExceptionally();
  }

  /** So a cluster whose shards are all up has none left, and needs no report of them. */
  @Test
  void aPendingChangeEndsUnaskedOnceItsShardIsUp() {
    var old = OldDisks.start("pending-change");
    var cluster = old.cluster();
    String name = old.notes().get("source");
    cluster.kill(4, 5, 6);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.refusal(1, node -> node.directory().queue(TestCluster.ACCOUNT, name)))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster.start(4, 5, 6);
    cluster.simulation.runFor(60_000);

    cluster.kill(1, 4, 5, 6);
    cluster.start(1);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.lookUp(1, name).settings().deadLetterQueue())
        .isEqualTo(old.notes().get("target"));
  }

  private static Set<Leftover> left(TestCluster cluster, int shard) {
    var left = EnumSet.noneOf(Leftover.class);
    for (var node : cluster.status(1).nodes()) {
      for (var kind : Leftover.values()) {
        if (node.vitals().containsKey(kind.vital(shard))) left.add(kind);
      }
    }
    return left;
  }
}
