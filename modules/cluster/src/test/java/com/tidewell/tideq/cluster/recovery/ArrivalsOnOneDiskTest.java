package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArrivalsOnOneDiskTest extends LostShardScenario {
  @Test
  void deadLettersStayInTheirSourceUntilSpareNodesGiveTheirTargetASecondVoter() {
    link(healthy, lost);
    var letters = send(healthy, 5);
    cluster.kill(4, 5);
    cluster.simulation.runFor(5_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    cluster.simulation.runFor(5_000);

    failAll(healthy);
    cluster.simulation.runFor(60_000);

    assertThat(call(lost, new Call.Count()).visible()).isZero();
    assertThat(call(healthy, new Call.Count()).inFlight()).isEqualTo(5);

    cluster.on(2, node -> node.admin().setDraining(4, true));
    cluster.on(2, node -> node.admin().setDraining(5, true));
    awaitVisible(lost, 5);
    assertThat(cluster.drain(2, queue(lost))).containsExactlyInAnyOrderElementsOf(letters);
  }
}
