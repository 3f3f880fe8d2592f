package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.stream.ReplicatedStream;
import com.tidewell.tideq.stream.Stream.Listener;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 survives loss after loss of shard 1, and is down while nodes 4 and 5 salvage it. */
class RepeatedLossTest {
  private static final int SHARD = 1;

  private final TestCluster cluster = new TestCluster(71, 5, 2);

  @Test
  void thirdLossLosesNothingThatASurvivorWhichMissedTwoCopiesHolds() {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    var jobs = IntStream.range(0, 50).mapToObj(i -> "job " + i).toList();
    for (var job : jobs) cluster.send(2, queue, job);
    cluster.simulation.runFor(500);
    for (int missed = 0; missed < 2; missed++) {
      acceptLoss();
      // Without the catalog the salvage waits.
      cluster.kill(2, 3);
      cluster.simulation.runUntil(() -> isRebuilt(4) && isRebuilt(5));
      cluster.kill(1);
      cluster.start(2, 3);
      queue = awaitSalvage(queue);
      cluster.kill(4, 5);
      cluster.start(1);
    }

    acceptLoss();

    assertThat(cluster.drain(2, awaitSalvage(queue))).isEqualTo(jobs);
  }

  /** Each loss comes when a page has been copied, and its originals have yet to be released. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void lossAfterLossAmidAPageDoublesNothing(int losses) {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    var jobs = IntStream.range(0, 120).mapToObj(i -> i + "x".repeat(20_000)).toList();
    for (var job : jobs) cluster.send(2, queue, job);
    cluster.simulation.runFor(500);
    long oldest = queue.parts().getFirst().subject();
    for (int loss = 1; loss < losses; loss++) {
      acceptLoss();
      cluster.kill(2, 3);
      cluster.simulation.runUntil(() -> isRebuilt(4) && isRebuilt(5));
      cluster.start(2, 3);
      long heir = awaitFirstCopyOf(oldest, queue.parts().getFirst().subject());
      assertThat(stream().lastNumber(heir, oldest)).isGreaterThan(stream().releasedThrough(oldest));
      cluster.kill(1);
      queue = awaitSalvage(queue);
      cluster.kill(4, 5);
      cluster.start(1);
    }

    acceptLoss();

    assertThat(cluster.drain(2, awaitSalvage(queue))).isEqualTo(jobs);
  }

  /** Runs until node 1's stream has a message of that subject in a newer one, and gives that. */
  private long awaitFirstCopyOf(long subject, long newerThan) {
    var filled = new TreeSet<Long>();
    stream()
        .listen(
            new Listener() {
              @Override
              public void appended(long to, long sequence, long millis, long tag, int bytes) {
                if (to > newerThan && stream().lastNumber(to, subject) > 0) filled.add(to);
              }

              @Override
              public void reloaded() {}
            });
    cluster.simulation.runUntil(() -> !filled.isEmpty());
    return filled.first();
  }

  private ReplicatedStream stream() {
    return cluster.node(1).shards().getLast().stream();
  }

  @Test
  void statusShowsWhoHasNoVoteWhenTheSurvivorGoesBeforeTheOthersHaveOne() {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, queue, "job");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    acceptLoss();
    cluster.simulation.runUntil(() -> knowsItHasNoVote(4));
    cluster.kill(1);
    cluster.simulation.runFor(5_000);

    var stream = cluster.on(2, node -> node.admin().status()).shards().get(SHARD).stream();

    assertThat(stream.leader()).isZero();
    assertThat(stream.replicas()).map(each -> each.learner()).containsExactly(false, true, true);
  }

  private boolean knowsItHasNoVote(int node) {
    return cluster.node(node).shards().getLast().stream().replica().status().members().stream()
        .anyMatch(member -> member.node() == node && !member.voter());
  }

  private void acceptLoss() {
    cluster.wipe(4);
    cluster.wipe(5);
    cluster.start(4, 5);
    cluster.simulation.runFor(5_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
  }

  private Queue awaitSalvage(Queue old) {
    var directory = cluster.node(2).backend(0).directory();
    cluster.simulation.runFor(10_000);
    cluster.eventually(60_000, () -> directory.queueOf(old.parts().getFirst().subject()) == null);
    return cluster.lookUp(2, old.name());
  }

  private boolean isRebuilt(int node) {
    var shard = cluster.node(node).shards().getLast();
    return Stream.of(shard.stream().replica().status(), shard.state().replica().status())
        .allMatch(status ->
            !status.suspect()
                && status.members().stream().filter(member -> member.voter()).count() == 3);
  }
}
