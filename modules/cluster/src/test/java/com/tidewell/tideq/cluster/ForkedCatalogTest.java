package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog is on 1, 2 and 3. Its survivor's log goes further than any copy. */
class ForkedCatalogTest {
  private final TestCluster cluster = new TestCluster(1, 5, 1);
  private final Queue first = cluster.create(1, "first");
  private final int survivor = cluster.leader(Admin.CATALOG);
  private final List<Integer> others = Stream.of(1, 2, 3).filter(id -> id != survivor).toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void writesThatWereNeverCommittedDisplaceNoneThatACopyHas(int uncommitted) {
    others.forEach(id -> cluster.starve(id, Groups.CATALOG));
    for (int i = 0; i < uncommitted; i++) {
      var name = "never-" + i;
      var _ = cluster.begin(survivor, node -> node.directory().create(ACCOUNT, name, SETTINGS));
    }
    cluster.simulation.runFor(200);
    cluster.kill(survivor);
    cluster.simulation.runFor(100);
    cluster.feedAll();
    var second = cluster.create(4, "second");
    cluster.simulation.runFor(1_000);

    others.forEach(cluster::wipe);
    cluster.start(survivor);
    cluster.simulation.runFor(3_000);

    assertThat(queuesAfterTheLoss()).containsExactly(first, second);
  }

  @Test
  void writeThatOnlyTheSurvivorsLogHasIsKept() {
    cluster.simulation.runFor(1_000);
    int writer = others.getFirst();
    Stream.of(survivor, 4, 5).forEach(id -> cluster.starvePort(id, Ports.CATALOG));
    var second = cluster.create(writer, "second");
    others.forEach(cluster::wipe);
    cluster.kill(survivor);
    cluster.simulation.runFor(100);
    cluster.feedAll();
    cluster.start(survivor);
    cluster.simulation.runFor(3_000);

    assertThat(queuesAfterTheLoss()).containsExactly(first, second);
  }

  private List<Queue> queuesAfterTheLoss() {
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.copyOf(others)));
    return cluster.on(4, node -> node.directory().list(ACCOUNT, "", "", 100));
  }
}
