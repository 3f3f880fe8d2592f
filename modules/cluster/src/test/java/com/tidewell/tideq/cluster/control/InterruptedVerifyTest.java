package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptedVerifyTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 20})
  void aComparisonOutlastsAHandover(int afterMillis) {
    var cluster = new TestCluster(1, 3, 1);
    int leader = cluster.leader(Groups.CATALOG_SHARD);
    var replica = cluster.node(leader).replicas().get(Groups.CATALOG);
    var loop = cluster.node(leader).backend(0).loop();
    loop.execute(
        () -> loop.schedule(afterMillis, () -> replica.transferLeadership(leader % 3 + 1)));

    List<Admin.Comparison> found = cluster.on(leader, node -> node.admin().verify(Admin.CATALOG));

    assertThat(found.getFirst().equal()).containsExactlyInAnyOrder(1, 2, 3);
  }
}
