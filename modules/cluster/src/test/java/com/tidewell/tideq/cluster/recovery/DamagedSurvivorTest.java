package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor of a loss has twelve damaged bodies, far apart. */
class DamagedSurvivorTest extends LostShardScenario {
  private static final int PAGES = 12;
  private static final int PAGE_MESSAGES = 15;

  private final List<String> sound = new ArrayList<>();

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soundMessagesDoNotWaitForTheDamagedOnes(boolean isAReplicaSilent) {
    cluster.setBodyTraffic(5, SHARD, !isAReplicaSilent);
    acceptLoss();
    long startMillis = cluster.simulation.nowMillis();

    awaitRecovery();
    var received = new ArrayList<String>();
    cluster.eventually(
        60_000,
        () -> {
          receive(lost, 10, 600).forEach(message -> received.add(message.payload().asUtf8()));
          return received.size() >= sound.size();
        });

    assertThat(cluster.simulation.nowMillis() - startMillis).isLessThan(60_000);
    assertThat(received).isEqualTo(sound);
  }

  @Test
  void damagedOnesAreReportedAndLeftToTheOperator() {
    acceptLoss();

    cluster.simulation.runFor(19_000);

    assertThat(cluster.status(2).shards().get(SHARD).stream().replicas())
        .allMatch(each -> each.lostBodies() == PAGES);
    assertThat(call(lost, new Call.Count()).visible()).isEqualTo(PAGES * PAGE_MESSAGES);
  }
}
