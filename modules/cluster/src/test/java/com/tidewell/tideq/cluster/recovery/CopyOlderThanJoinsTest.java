package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog is on founders 1, 2 and 3. While 3 is down, node 4 joins and a queue is made. */
class CopyOlderThanJoinsTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue newer;

  CopyOlderThanJoinsTest() {
    cluster.create(1, "older");
    cluster.simulation.runFor(1_000);
    cluster.kill(3);
    cluster.join(1, 4, "");
    cluster.on(1, node -> node.admin().setDraining(4, true));
    newer = cluster.create(1, "newer");
    cluster.simulation.runFor(2_000);
    List.of(1, 2).forEach(cluster::wipe);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSilentNodeThatOnlyOneOtherHasHeardOfMustBeStartedOrNamed(int asked) {
    startWithNoWayToBorrow(3);
    cluster.kill(4);
    cluster.feedAll();
    cluster.start(1, 2);
    cluster.simulation.runFor(20_000);

    assertThatThrownBy(() -> acceptLoss(asked)).hasMessageContaining("[4]");

    cluster.start(4);
    acceptLoss(asked);
    assertThat(queues()).contains(newer);
  }

  @Test
  void aSilentNodeThatIsNamedIsNotWaitedFor() {
    startWithNoWayToBorrow(3);
    cluster.kill(4);
    cluster.feedAll();

    cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2, 4)));

    assertThat(queues()).map(Queue::name).containsExactly("older");
  }

  /** It is called by node 4, but gets nothing of that node's copy. */
  private void startWithNoWayToBorrow(int node) {
    cluster.starvePort(node, Ports.CATALOG);
    cluster.start(node);
    cluster.simulation.runFor(5_000);
    cluster.status(4);
  }

  private void acceptLoss(int asked) {
    cluster.on(asked, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of()));
  }

  private List<Queue> queues() {
    return cluster.on(3, node -> node.directory().list(ACCOUNT, "", "", 10));
  }
}
