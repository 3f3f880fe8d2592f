package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.Founder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 4 is removed while it is down. Founders move, and it returns with its old settings. */
class RemovedWhileAwayTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @Test
  void itIsToldIfOneFounderOfThreeHasMoved() {
    assertThat(isToldAfterMoves(1)).isTrue();
  }

  @Test
  @KnownBug("A removed node does not exit if half the founders or more have moved since")
  void itIsToldIfTwoFoundersOfThreeHaveMoved() {
    assertThat(isToldAfterMoves(2)).isTrue();
  }

  /** The same events, but it was a copy that ran at the new addresses, and the original returns. */
  @Test
  void copyThatKeptOneAddressDoesNotEndANodeOfTheOriginal() {
    joinAndStop();
    var originals = Stream.of(1, 2, 3).map(node -> cluster.disk(node).image()).toList();
    removeAndReturnAfterMoves(2);

    cluster.kill(1, 2, 3, 4);
    for (int node = 1; node <= 3; node++) cluster.disk(node).rollBack(originals.get(node - 1));
    cluster.network.heal();
    cluster.start(1, 2, 3, 4);

    assertThat(isTold()).isFalse();
  }

  private boolean isToldAfterMoves(int moved) {
    joinAndStop();
    removeAndReturnAfterMoves(moved);
    return isTold();
  }

  private void joinAndStop() {
    cluster.joinWithNoReplica(4);
    cluster.simulation.runFor(5_000);
    cluster.kill(4);
  }

  private void removeAndReturnAfterMoves(int moved) {
    cluster.on(1, node -> node.admin().removeNode(4));

    var before = cluster.founders;
    cluster.founders =
        before.stream().map(each -> each.id() <= moved ? elsewhere(each.id()) : each).toList();
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    cluster.founders = before;
    cluster.network.isolate(4);
    cluster.start(4);
    cluster.simulation.runFor(1_000);
    openTheLinksThatNeitherEndRefuses();
    cluster.simulation.runFor(10_000);
  }

  private boolean isTold() {
    var told = new AtomicBoolean();
    cluster.node(4).whenRemoved(() -> told.set(true));
    cluster.simulation.runFor(60_000);
    return told.get();
  }

  private static Founder elsewhere(int id) {
    return new Founder(id, "new" + id, "http://new" + id, "", "");
  }

  /** Unlike real links, simulated ones ask for no objections. */
  private void openTheLinksThatNeitherEndRefuses() {
    cluster.network.heal();
    for (int founder = 1; founder <= 3; founder++) {
      if (!refuses(4, founder) && !refuses(founder, 4)) continue;
      cluster.network.cut(4, founder);
      cluster.network.cut(founder, 4);
    }
  }

  private boolean refuses(int node, int peer) {
    return cluster.greeter(node).objection(peer, cluster.greeter(peer).greeting(node)) != null;
  }
}
