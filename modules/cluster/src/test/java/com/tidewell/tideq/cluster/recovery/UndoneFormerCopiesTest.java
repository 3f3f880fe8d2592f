package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.OldDisks;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 missed a topic's copy and its move on version 7, and has survived its shard alone. */
class UndoneFormerCopiesTest extends LostShardScenario {
  @BeforeEach
  void migrateAndRecover() {
    var old = OldDisks.start("copy-moved-on");
    cluster = old.cluster();
    lost = old.notes().get("source");
    healthy = old.notes().get("target");
    cluster.simulation.runFor(15_000);
    cluster.finalizeUpgrade();
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    awaitRecovery();
    cluster.simulation.runFor(30_000);
  }

  @Test
  void theCopyIsInItsNextQueue() {
    assertThat(drain(healthy)).containsExactly("event");
  }

  @Test
  @KnownBug(
      "Accepting a data loss just after an upgrade can double, revive or miss a topic's older messages")
  void andInNoOther() {
    assertThat(List.of(lost, healthy)).flatMap(this::drain).containsExactly("event");
  }
}
