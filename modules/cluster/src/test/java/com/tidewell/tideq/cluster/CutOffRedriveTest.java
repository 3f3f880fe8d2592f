package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.WideRedrives;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wide move task whose first part's leader reaches no replica of the other part. */
class CutOffRedriveTest {
  private final TestCluster cluster = new TestCluster(5, 9, 9);
  private Queue wide;
  private Queue target;
  private int gateway;

  @BeforeEach
  void cutTheFirstLeaderOff() {
    int tries = 0;
    int leader;
    List<Integer> far;
    do {
      String name = "wide" + tries++;
      wide = cluster.on(1, node -> node.directory().create(ACCOUNT, name, SETTINGS.withWidth(2)));
      leader = cluster.leader(wide.parts().getFirst().shard());
      far = cluster.hosts(wide.parts().getLast().shard());
    } while (cluster.hosts(wide.parts().getFirst().shard()).stream().anyMatch(far::contains));
    target = cluster.create(1, "target");
    gateway = far.getFirst();
    for (int id : cluster.running()) if (id != leader && !far.contains(id)) gateway = id;

    for (int i = 0; i < 5; i++)
      cluster.on(1, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("j")));
    for (int id : far) {
      cluster.network.cut(leader, id);
      cluster.network.cut(id, leader);
    }
  }

  @Test
  void itCompletes() {
    start(0);

    cluster.simulation.runFor(30_000);

    assertThat(latest())
        .returns(5L, Redrive::moved)
        .returns(Redrive.Status.COMPLETED, Redrive::status);
  }

  @Test
  void itCanBeCancelled() {
    start(1);

    cluster.<Optional<Redrive>>on(gateway, node -> WideRedrives.cancel(node.queues(), wide, 7));
    cluster.simulation.runFor(30_000);

    assertThat(latest().status()).isEqualTo(Redrive.Status.CANCELLED);
  }

  private void start(int perSecond) {
    var order = new WideRedrives.Order(7, 0, target, perSecond);
    cluster.<List<Redrive>>on(gateway, node -> WideRedrives.start(node.queues(), wide, order));
  }

  private Redrive latest() {
    return cluster
        .<List<Redrive>>on(gateway, node -> WideRedrives.list(node.queues(), wide))
        .getFirst();
  }
}
