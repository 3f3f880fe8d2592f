package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog comes in pages, and one has the founders' removals but no living node's entry. */
class ReplacedFoundersTest {
  private static final List<Integer> LIVING = List.of(4, 5, 6, 7);
  private static final int NEWCOMER = 8;

  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatKnowsNoMemberGoesOnLoading(boolean restarts) {
    replaceTheFounders();
    var large = SETTINGS.with(draft -> draft.tags.put("note", "a".repeat(8_000)));
    for (int i = 0; i < 40; i++) {
      String name = "jobs-" + i;
      cluster.on(4, node -> node.directory().create(ACCOUNT, name, large));
    }
    for (int id : LIVING) {
      cluster.on(4, node -> node.admin().setDraining(id, true));
      cluster.on(4, node -> node.admin().setDraining(id, false));
    }

    cluster.join(4, NEWCOMER, "");
    cluster.simulation.runUntil(() -> cluster.node(NEWCOMER).memberCount() == 0);
    cluster.starvePort(NEWCOMER, Ports.CATALOG);
    cluster.simulation.runFor(5_000);
    if (restarts) cluster.start(NEWCOMER);
    cluster.feedAll();
    cluster.awaitReady();

    var queue = cluster.lookUp(NEWCOMER, "jobs-0");
    cluster.send(NEWCOMER, queue, "order");
    assertThat(cluster.drain(4, queue)).containsExactly("order");
  }

  private void replaceTheFounders() {
    LIVING.forEach(id -> cluster.join(1, id, ""));
    for (int id : List.of(1, 2, 3)) {
      cluster.on(4, node -> node.admin().setDraining(id, true));
      cluster.eventually(120_000, () -> cluster.node(id).replicas().isEmpty());
      cluster.on(4, node -> node.admin().removeNode(id));
      cluster.kill(id);
    }
  }
}
