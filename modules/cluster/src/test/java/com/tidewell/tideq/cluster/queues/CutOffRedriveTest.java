package com.tidewell.tideq.cluster.queues;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.TestTasks;
import java.util.List;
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
    tasks().start(7, target, 0);

    cluster.simulation.runFor(30_000);

    assertThat(tasks().latest())
        .returns(5L, Redrive::moved)
        .returns(Redrive.Status.COMPLETED, Redrive::status);
  }

  @Test
  void itCanBeCancelled() {
    tasks().start(7, target, 1);

    tasks().cancel(7);
    cluster.simulation.runFor(30_000);

    assertThat(tasks().latest().status()).isEqualTo(Redrive.Status.CANCELLED);
  }

  private TestTasks tasks() {
    return new TestTasks(cluster, gateway, wide);
  }
}
