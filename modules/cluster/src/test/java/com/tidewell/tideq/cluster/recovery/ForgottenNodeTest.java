package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Founder 3 is down while nodes 4 to 6 join and take the shards. All stop, founders 1 and 2 lose
 * their disks, and the founders' losses are accepted. None of them can know of the others.
 */
class ForgottenNodeTest {
  private static final int SHARDS = 4;
  private static final List<Integer> JOINED = List.of(4, 5, 6);

  private final TestCluster cluster = new TestCluster(1, 3, SHARDS);
  private final List<Queue> queues = cluster.queueOnEachShard(1);
  private final Set<Integer> forgotten = new TreeSet<>();

  ForgottenNodeTest() {
    cluster.simulation.runFor(1_000);
    cluster.kill(3);
    JOINED.forEach(id -> cluster.join(1, id, ""));
    for (int id : List.of(3, 2, 1)) cluster.on(4, node -> node.admin().setDraining(id, true));
    cluster.eventually(
        300_000,
        () ->
            IntStream.range(Admin.CATALOG, SHARDS)
                .allMatch(shard -> cluster.hosts(shard).equals(JOINED)));
    queues.forEach(queue -> cluster.send(4, queue, "newer order"));
    cluster.simulation.runFor(1_000);
    cluster.kill(4, 5, 6);

    startFoundersWithout(1, 2);
    for (int shard = Admin.CATALOG; shard < SHARDS; shard++) acceptLoss(shard);
    cluster.simulation.runFor(20_000);
    cluster.start(4, 5, 6);
    JOINED.forEach(id -> cluster.node(id).whenForgotten(() -> forgotten.add(id)));
    cluster.simulation.runFor(60_000);
  }

  @Test
  void theyLearnOfItAndKeepTheirReplicas() {
    assertThat(forgotten).containsExactlyElementsOf(JOINED);
    for (int shard = Admin.CATALOG; shard < SHARDS; shard++)
      assertThat(cluster.hosts(shard)).containsAll(JOINED);
  }

  @Test
  void theirMessagesAreServedOnceTheWrongHistoryIsTakenAway() {
    cluster.kill(4, 5, 6);
    List.of(1, 2, 3).forEach(cluster::wipe);
    cluster.start(4, 5, 6);
    startFoundersWithout();

    for (var queue : queues)
      assertThat(cluster.drain(1, cluster.lookUp(1, queue.name()))).containsExactly("newer order");
  }

  private void startFoundersWithout(int... wiped) {
    for (int id : wiped) cluster.wipe(id);
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(20_000);
  }

  private void acceptLoss(int shard) {
    cluster.on(3, node -> node.admin().acceptLoss(shard, Set.of()));
  }
}
