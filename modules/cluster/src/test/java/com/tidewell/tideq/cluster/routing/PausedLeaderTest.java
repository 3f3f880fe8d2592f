package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and one follower stand still, so nobody is elected, and calls wait in its sockets. */
class PausedLeaderTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");

  @ParameterizedTest
  @ValueSource(ints = {20_000, 120_000})
  void aPurgeThatWasGivenUpTakesNothingWhenTheyWake(int millis) {
    var key = new DedupKey(1, 2, AttemptTag.first(17));

    giveUpAmidAPause(
        millis,
        () -> cluster.call(3, queue, new Call.Purge(key, new DedupKey(3, 4, key.attempt()), true)));

    assertThat(cluster.drain(3, queue)).containsExactly("before", "after");
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 120_000})
  void norIsASendStored(int millis) {
    giveUpAmidAPause(millis, () -> cluster.call(3, queue, cluster.sendOf("given up")));

    assertThat(cluster.drain(3, queue)).containsExactly("before", "after");
  }

  private void giveUpAmidAPause(int millis, Supplier<CompletableFuture<?>> call) {
    cluster.passLead(0, 1);
    cluster.send(3, queue, "before");
    List.of(1, 2).forEach(id -> cluster.process(id).pause());
    var answer = call.get();
    cluster.simulation.runFor(millis);
    assertThat(answer).isCompletedExceptionally();

    List.of(1, 2).forEach(id -> cluster.process(id).resume());
    cluster.simulation.runFor(5_000);
    cluster.send(3, queue, "after");
  }
}
