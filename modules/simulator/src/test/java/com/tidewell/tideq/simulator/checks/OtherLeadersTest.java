package com.tidewell.tideq.simulator.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In each story the catalog has no leader at the instant of the check, and one 100 ms later. */
class OtherLeadersTest {
  private final World world = new World(1, null);
  private final Machine leader;
  private final Machine victim;
  private final Machine heir;

  OtherLeadersTest() {
    world.found();
    world.demand("the cluster is sound", 60_000, world::isSound);
    victim = followers().getFirst();
    victim.kill();
    world.simulation.runFor(500);
    victim.start();
    world.demand("the victim starts", 1_000, () -> victim.boot().isListening());
    victim.boot().node().declineLeads(true);
    world.simulation.runFor(15_000);
    leader = world.leader(Groups.CATALOG).orElseThrow();
    heir = followers().stream().filter(each -> !each.equals(victim)).findFirst().orElseThrow();
  }

  @Test
  void aHandoverIsExcused() {
    justBeforeTheCheck(() ->
        leader
            .boot()
            .withReplica(Groups.CATALOG, replica -> replica.transferLeadership(heir.id())));

    new OtherLeaders(world, victim, "restart").demand();

    assertThat(world.trace.tally()).containsKey("handovers excused");
  }

  @Test
  void anElectionThatIsAsShortIsNot() {
    justBeforeTheCheck(leader::kill);

    assertThatThrownBy(new OtherLeaders(world, victim, "restart")::demand)
        .hasMessageEndingWith("no other node leads group " + Groups.CATALOG);
    assertThat(world.leader(Groups.CATALOG)).contains(heir);
  }

  private void justBeforeTheCheck(Runnable change) {
    world.simulation.afterMillis(
        OtherLeaders.LEADS_GONE_MILLIS - 3,
        () -> {
          heir.disk().setLatency(2_000, 3_000);
          change.run();
        });
  }

  private List<Machine> followers() {
    return world.machines().stream()
        .filter(each -> each.boot().replicas().containsKey(Groups.CATALOG))
        .filter(each -> !world.leader(Groups.CATALOG).orElseThrow().equals(each))
        .toList();
  }
}
