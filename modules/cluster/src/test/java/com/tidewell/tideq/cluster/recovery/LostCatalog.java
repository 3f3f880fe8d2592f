package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The catalog is on nodes 1 to 3, and a sound shard on 4 to 6. The catalog's leader is stopped with
 * one tenant's creations in its log. The others create queues for another tenant, which no
 * surviving copy hears of, and lose their disks.
 */
public final class LostCatalog {
  static final long STRANGER = ACCOUNT + 1;
  public static final int SOUND_SHARD = 1;
  private static final int CREATIONS = 12;

  final TestCluster cluster;
  final List<String> unanswered = new ArrayList<>();

  /** On the sound shard. Each holds one message, which is its name. */
  public final List<Queue> forgotten = new ArrayList<>();

  private final List<Integer> lost;

  public LostCatalog(TestCluster cluster) {
    this(cluster, _ -> {});
  }

  /** The task makes further changes that will be lost, through the node that it is given. */
  public LostCatalog(TestCluster cluster, IntConsumer alsoForgotten) {
    this.cluster = cluster;
    assertThat(cluster.hosts(SOUND_SHARD)).containsExactly(4, 5, 6);
    cluster.create(1, "first");
    cluster.simulation.runFor(2_000);
    int survivor = cluster.leader(Admin.CATALOG);
    lost = Stream.of(1, 2, 3).filter(id -> id != survivor).toList();

    lost.forEach(id -> cluster.starve(id, Groups.CATALOG));
    for (int i = 0; i < CREATIONS; i++) {
      var name = "never-" + i;
      unanswered.add(name);
      var _ = cluster.begin(survivor, node -> node.directory().create(STRANGER, name, SETTINGS));
    }
    cluster.simulation.runFor(200);
    cluster.kill(survivor);
    cluster.simulation.runFor(100);
    cluster.feedAll();

    Stream.of(4, 5, 6).forEach(id -> cluster.starvePort(id, Ports.CATALOG));
    for (int i = 0; i < CREATIONS; i++) {
      var queue = cluster.create(lost.getFirst(), "payroll-" + i);
      cluster.send(lost.getFirst(), queue, queue.name());
      if (TestCluster.shardOf(queue) == SOUND_SHARD) forgotten.add(queue);
    }
    assertThat(forgotten).isNotEmpty();
    alsoForgotten.accept(lost.getFirst());
    lost.forEach(cluster::wipe);
    cluster.simulation.runFor(100);
    cluster.feedAll();
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(20_000);
  }

  /** Of the catalog, and then of the shard that was on the same nodes. */
  public void acceptTheLosses() {
    acceptTheLosses(cluster);
  }

  static void acceptTheLosses(TestCluster cluster) {
    for (int shard : List.of(Admin.CATALOG, 0))
      cluster.on(4, node -> node.admin().acceptLoss(shard, Set.of()));
    cluster.simulation.runFor(20_000);
  }
}
