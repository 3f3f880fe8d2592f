package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard knows of the order of receives that share an attempt. */
class ReceiveOrderTest {
  private TestCluster cluster = new TestCluster(1, 5, 5);

  @Test
  void aDeletedQueueTellsWhichReceivesWereRetriedAndIsNotNeededOnceItsShardIsDown() {
    var queue = cluster.create(1, "jobs");
    long attempt = queue.parts().getFirst().subject() + 10;
    cluster.finish(cluster.call(1, queue, receive(attempt, 2, 0)));
    for (int i = 1; i <= 2; i++) {
      var call = new CallStamp(i, AttemptTag.ANY, 0);
      cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", call));
      cluster.create(3, "jobs");
    }

    assertThat(wasRetried(10, 1)).isTrue();
    assertThat(wasRetried(10, 3)).isFalse();
    assertThat(wasRetried(20, 1)).isFalse();

    killOthersOf(queue);
    for (int i = 0; i < 5; i++) assertThat(wasRetried(20, 1)).isFalse();
    var prompt = askWhetherRetried(20, 1);
    cluster.simulation.runFor(100);
    assertThat(prompt).isCompletedWithValue(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 10, 25})
  void aReceiveFromBeforeMoreDeletionsThanAreAskedAboutIsStoppedAndANewOneIsNot(int deletions) {
    long signedSeconds = wallSeconds();
    retryAndRecreate(deletions);

    assertThat(cluster.finish(askWhetherRetried(10, 1, signedSeconds))).isTrue();
    assertThat(wasRetried(20, 1)).isFalse();
    assertThat(cluster.finish(askWhetherRetried(20, 1, wallSeconds() - 20)))
        .as("a slow clock's")
        .isFalse();
  }

  @Test
  void soIsOneWhoseFormerShardIsDown() {
    long signedSeconds = wallSeconds();
    var queue = retryAndRecreate(1);
    assertThat(cluster.finish(askWhetherRetried(20, 1, signedSeconds)))
        .as("never retried")
        .isFalse();

    killOthersOf(queue);

    for (int i = 0; i < 6; i++) {
      assertThat(cluster.finish(askWhetherRetried(10, 1, signedSeconds))).isTrue();
      assertThat(wasRetried(20, 1)).isFalse();
    }
  }

  @Test
  @KnownBug("A receive that arrives after its own retry can hide messages for one timeout")
  void soIsOneWhoseClockIsAhead() {
    long signedSeconds = wallSeconds() + 60;
    retryAndRecreate(9);

    assertThat(cluster.finish(askWhetherRetried(10, 1, signedSeconds))).isTrue();
  }

  @Test
  @KnownBug("A worker with a slow clock gets 503 from a queue that was just deleted nine times")
  void aNewReceiveIsServedThoughItsClockIsBehindNineDeletions() {
    long signedSeconds = wallSeconds();
    retryAndRecreate(9);

    assertThat(cluster.finish(askWhetherRetried(20, 1, signedSeconds))).isFalse();
  }

  @CanIgnoreReturnValue
  private Queue retryAndRecreate(int deletions) {
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(2_000);
    long attempt = queue.parts().getFirst().subject() + 10;
    cluster.finish(cluster.call(1, queue, receive(attempt, 2, 0)));
    for (int i = 0; i < deletions; i++) {
      cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", null));
      cluster.create(3, "jobs");
    }
    return queue;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoCallsWithOneNameTheNewerWaitsOnWhicheverItsRouterRepeats(boolean repeatsNewer) {
    cluster = new TestCluster(1, 3, 1);
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(3_000);
    int leader = cluster.leader(0);
    int gateway = leader % 3 + 1;
    cluster.finish(cluster.call(gateway, queue, receive(6, 1, 0)));
    cluster.network.cut(gateway, leader);
    var older =
        cluster.call(
            repeatsNewer ? leader : gateway,
            queue,
            receive(7, AttemptStamp.of(1 << 10, 1), 20_000));
    cluster.simulation.runFor(100);
    var newer =
        cluster.call(
            repeatsNewer ? gateway : leader,
            queue,
            receive(7, AttemptStamp.of(2 << 10, 1), 20_000));
    cluster.simulation.runFor(100);
    cluster.network.heal();
    cluster.network.breakLink(gateway, leader);
    cluster.simulation.runFor(4_000);

    cluster.send(leader, queue, "job");

    assertThat(TestCluster.bodies(cluster.finish(newer))).containsExactly("job");
    assertThat(cluster.refusal(older)).isEqualTo(Refusal.OVERTAKEN);
  }

  private void killOthersOf(Queue queue) {
    for (int id : cluster.hosts(TestCluster.shardOf(queue))) if (id != 3) cluster.kill(id);
  }

  private boolean wasRetried(long call, long stamp) {
    return cluster.finish(askWhetherRetried(call, stamp));
  }

  private CompletableFuture<Boolean> askWhetherRetried(long call, long stamp) {
    return askWhetherRetried(call, stamp, wallSeconds());
  }

  private long wallSeconds() {
    return cluster.node(3).backend(0).loop().wallMillis() / 1000;
  }

  private CompletableFuture<Boolean> askWhetherRetried(long call, long stamp, long signedSeconds) {
    return cluster.begin(
        3,
        node ->
            node.directory()
                .wasRetriedOnFormer(
                    TestCluster.ACCOUNT, "jobs", subject -> subject + call, stamp, signedSeconds));
  }

  private static Call.Receive receive(long attempt, long stamp, int waitMillis) {
    return new Call.Receive(1, 600, waitMillis, attempt, true, Allowance.ANY, false, stamp);
  }
}
