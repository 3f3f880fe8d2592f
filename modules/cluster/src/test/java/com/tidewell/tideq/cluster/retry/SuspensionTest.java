package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A machine sleeps with a call in it, which its client repeats elsewhere. It wakes when the dedup
 * key has gone, and none of its own clocks shows that.
 */
class SuspensionTest {
  private static final long SLEEP_MILLIS = 340_000;

  /** The others are 1 to 3, which have every replica. */
  private static final int GATEWAY = 4;

  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");

  @BeforeEach
  void addAGatewayWithNoReplica() {
    cluster.joinWithNoReplica(GATEWAY);
  }

  @ParameterizedTest
  @EnumSource
  void anOldSendIsNotStoredAgain(Sleeper sleeper) {
    var send = cluster.sendOf("order 17");
    int node = sleeper.pick(this);
    var old = suspendWith(node, backend -> ask(backend, send));
    cluster.finish(cluster.call(awake(), queue, send));

    wake(node);

    assertThat(cluster.refusal(old)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.drain(1, queue)).containsExactly("order 17");
  }

  @ParameterizedTest
  @EnumSource
  void anOldPurgeTakesNoNewerMessage(Sleeper sleeper) {
    var purge = new Call.Purge(new DedupKey(1, 2, 0));
    int node = sleeper.pick(this);
    var old = suspendWith(node, backend -> ask(backend, purge));
    cluster.finish(cluster.call(awake(), queue, purge));
    cluster.send(awake(), queue, "newer");

    wake(node);

    assertThat(cluster.refusal(old)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.drain(1, queue)).containsExactly("newer");
  }

  @ParameterizedTest
  @EnumSource
  void anOldDeletionSparesTheQueueThatHasTakenTheName(Sleeper sleeper) {
    int node = sleeper.pick(this);
    var old = suspendWith(node, backend -> backend.directory().delete(ACCOUNT, "jobs"));
    cluster.on(awake(), backend -> backend.directory().delete(ACCOUNT, "jobs"));
    var again = cluster.create(awake(), "jobs");
    cluster.send(awake(), again, "newer");

    wake(node);

    assertThat(cluster.refusal(old)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.drain(1, cluster.lookUp(1, "jobs"))).containsExactly("newer");
  }

  @Test
  void anOldSendIsNotStoredAgainThoughAllWhoKnewTheTimeHaveRestarted() {
    var send = cluster.sendOf("order 17");
    var old = suspendWith(GATEWAY, backend -> ask(backend, send));
    cluster.finish(cluster.call(1, queue, send));
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);

    wake(GATEWAY);

    assertThat(cluster.refusal(old)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.drain(1, queue)).containsExactly("order 17");
  }

  @Test
  void theFirstCallToAnIdleShardWorksBeforeAndAfter() {
    cluster.simulation.runFor(SLEEP_MILLIS);
    cluster.send(GATEWAY, queue, "before");
    cluster.process(GATEWAY).suspend();

    wake(GATEWAY);
    cluster.send(GATEWAY, queue, "after");

    assertThat(cluster.drain(1, queue)).containsExactly("before", "after");
  }

  enum Sleeper {
    /** It has never called the shard, and so knows no time of it. */
    STRANGER,
    /** It has just called the shard. */
    REGULAR,
    LEADER;

    int pick(SuspensionTest test) {
      int node = this == LEADER ? test.cluster.leader(0) : GATEWAY;
      if (this != STRANGER)
        test.cluster.finish(test.cluster.call(node, test.queue, new Call.Check()));
      return node;
    }
  }

  private <R extends Reply> CompletableFuture<R> ask(Backend backend, Call<R> call) {
    return backend.queues().call(queue, queue.parts().getFirst(), call);
  }

  /** The node has taken the call, and nothing of it has reached another. */
  private <T> CompletableFuture<T> suspendWith(
      int node, Function<Backend, CompletableFuture<T>> call) {
    cluster.network.isolate(node);
    var begun = cluster.begin(node, call);
    cluster.process(node).suspend();
    cluster.network.heal();
    cluster.simulation.runFor(3_000);
    return begun;
  }

  private int awake() {
    return cluster.running().getFirst();
  }

  private void wake(int node) {
    cluster.simulation.runFor(SLEEP_MILLIS);
    cluster.process(node).resume();
    cluster.simulation.runFor(12_000);
  }
}
