package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.cluster.hosting.LocalShard;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each copy meets changes of leader and another loss, which any of the replicas may survive. */
class LossAmidCopyTest extends LostShardScenario {
  private static final List<Integer> HOSTS = List.of(1, 4, 5);

  @ParameterizedTest
  @MethodSource("com.tidewell.tideq.cluster.SalvageTest#seeds")
  void notesOfEarlierCopiesHideNoLiveMessage(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    var live = sendAndDeleteSome();
    acceptLossOfAllBut(1);
    for (int left = random.nextInt(2, 5); left > 0; left--) {
      int survivor = HOSTS.get(random.nextInt(3));
      beginSlowCopy(survivor);
      for (int faults = random.nextInt(1, 6); faults > 0; faults--) disturb(survivor);
      cluster.simulation.runFor(random.nextInt(1, random.nextBoolean() ? 600 : 15_000));
      HOSTS.forEach(node -> cluster.disk(node).setLatency(100, 1_000));
      acceptLossOfAllBut(survivor);
    }
    awaitSalvage();

    assertThat(unpadded(cluster.drain(2, queue(lost))))
        .containsSubsequence(unpadded(live))
        .doesNotHaveDuplicates();
  }

  private List<String> sendAndDeleteSome() {
    var random = cluster.simulation.random();
    var live = new ArrayList<>(send(lost, 200, 0, "x".repeat(20_000)));
    for (int attempt = 1; attempt <= 8; attempt++) {
      for (var held : call(lost, new Call.Receive(10, 6_000, 0, attempt, false)).messages()) {
        if (random.nextInt(3) > 0) continue;
        call(lost, new Call.Delete(List.of(new Receipt(held.sequence(), held.claim()))));
        live.remove(held.payload().asUtf8());
      }
    }
    cluster.simulation.runFor(random.nextInt(300, 2_000));
    return live;
  }

  private void acceptLossOfAllBut(int survivor) {
    var others = HOSTS.stream().filter(node -> node != survivor).toList();
    others.forEach(cluster::wipe);
    cluster.feedAll();
    others.forEach(cluster::start);
    cluster.simulation.runFor(15_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
  }

  private void beginSlowCopy(int survivor) {
    // Without the catalog the salvage waits.
    cluster.kill(2, 3);
    cluster.simulation.runUntil(() -> HOSTS.stream().allMatch(this::isRebuilt));
    cluster.simulation.runFor(2_000);
    HOSTS.forEach(node -> cluster.disk(node).setLatency(20_000, 20_000));
    var stream = shard(survivor).stream().replica();
    long before = stream.appliedIndex();
    cluster.start(2, 3);
    cluster.simulation.runUntil(() -> stream.appliedIndex() > before + 3);
  }

  private void disturb(int survivor) {
    var random = cluster.simulation.random();
    cluster.simulation.runFor(random.nextInt(1, 500));
    int fault = random.nextInt(12);
    if (fault == 0) {
      cluster.starve(survivor, Groups.state(SHARD));
    } else if (fault < 6) {
      int leader =
          HOSTS.stream()
              .filter(node -> shard(node).state().replica().isLeader())
              .findFirst()
              .orElse(survivor);
      cluster.cutPower(leader);
      cluster.start(leader);
      cluster.simulation.runFor(random.nextInt(1_500, 4_000));
    } else {
      cluster.network.isolate(survivor);
      cluster.simulation.runFor(random.nextInt(1, 3_000));
      cluster.starve(survivor, Groups.stream(SHARD));
      cluster.network.heal();
    }
  }

  private LocalShard shard(int node) {
    return cluster.node(node).shards().getLast();
  }

  private static List<String> unpadded(List<String> jobs) {
    return jobs.stream().map(job -> job.replace("x", "")).toList();
  }
}
