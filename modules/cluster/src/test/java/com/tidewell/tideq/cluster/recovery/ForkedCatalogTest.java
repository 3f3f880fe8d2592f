package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.catalog.RawWrites;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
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

  @Test
  void tailThatRewroteEveryKeyInDisputeDisplacesNothingEither() {
    var tenant = new Tenant("acme", ACCOUNT);
    cluster.simulation.runFor(1_000);
    others.forEach(id -> cluster.starve(id, Groups.CATALOG));
    propose(survivor, RawWrites.of(tenant, first.version(), 40));
    cluster.kill(survivor);
    cluster.simulation.runFor(100);
    cluster.feedAll();
    var suspended = tenant.with(Tenant.State.SUSPENDED);
    propose(cluster.leader(Admin.CATALOG), RawWrites.of(suspended, first.version(), 1));
    cluster.simulation.runFor(1_000);
    others.forEach(cluster::wipe);
    cluster.start(survivor);
    cluster.simulation.runFor(3_000);

    assertThat(queuesAfterTheLoss()).containsExactly(first);
    assertThat(cluster.node(4).backend(1).tenants().withAccount(ACCOUNT)).isEqualTo(suspended);
  }

  private void propose(int leader, List<Encodable> commands) {
    var replica = cluster.node(leader).replicas().get(Groups.CATALOG);
    cluster
        .node(leader)
        .backend(0)
        .loop()
        .execute(() -> commands.forEach(each -> replica.propose(each, Replica.NO_DEADLINE, null)));
    cluster.simulation.runFor(200);
  }

  private List<Queue> queuesAfterTheLoss() {
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.copyOf(others)));
    return cluster.on(4, node -> node.directory().list(ACCOUNT, "", "", 100));
  }
}
