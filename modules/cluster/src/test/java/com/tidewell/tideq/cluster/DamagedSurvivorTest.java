package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The survivor of a loss has a damaged body in each of the twelve pages of a salvage. */
class DamagedSurvivorTest extends LostShardScenario {
  private static final int PAGES = 12;
  private static final int PAGE_MESSAGES = 15;

  private final List<String> sound = new ArrayList<>();
  private final long old = queue(lost).parts().getFirst().subject();

  DamagedSurvivorTest() {
    var victims = new ArrayList<String>();
    for (int page = 0; page < PAGES; page++) {
      victims.addAll(send(lost, 1, 0, " is the victim of page " + page + "."));
      sound.addAll(send(lost, PAGE_MESSAGES - 1, 0, " " + page + "x".repeat(20_000)));
    }
    cluster.simulation.runFor(40_000);
    var disk = cluster.disk(1);
    for (var victim : victims) {
      for (var place : disk.find("log", Bytes.utf8(victim)))
        disk.flipBit(place.file(), place.position());
    }
  }

  @Test
  void bodiesThatEveryReplicaLacksAreWaitedForTogether() {
    acceptLoss();
    long startMillis = cluster.simulation.nowMillis();

    awaitSalvage();

    assertThat(cluster.simulation.nowMillis() - startMillis).isLessThan(60_000);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(sound);
  }

  @Test
  void noneIsGivenUpWithinTwentySeconds() {
    acceptLoss();

    cluster.simulation.runFor(19_000);

    assertThat(cluster.status(2).shards().get(SHARD).stream().replicas())
        .allMatch(each -> each.lostBodies() == PAGES);
    assertThat(passedMessages()).isZero();
  }

  @Test
  void eachPageWaitsForAReplicaThatIsSilent() {
    cluster.setBodyTraffic(5, SHARD, false);
    acceptLoss();

    cluster.simulation.runFor(70_000);

    assertThat(passedMessages()).isBetween(1L, 3L * PAGE_MESSAGES);
  }

  @Test
  @KnownBug(
      "While a replica is silent, each damaged page of a survivor keeps its queue closed for 20 s")
  void aReplicaThatIsSilentIsWaitedForOnce() {
    cluster.setBodyTraffic(5, SHARD, false);
    acceptLoss();

    cluster.simulation.runFor(60_000);

    assertThat(passedMessages()).as("messages passed").isEqualTo(PAGES * PAGE_MESSAGES);
    awaitSalvage();
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(sound);
  }

  private long passedMessages() {
    return cluster.node(1).shards().getLast().stream().releasedThrough(old);
  }
}
