package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.wide.WideCalls;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A note lasts for its time, and no longer, whatever the wall clocks do. */
class JumpedClockTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long DAY_MILLIS = 86_400_000;

  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private long calls;

  @ParameterizedTest
  @CsvSource({"0, 2, false", "-2, 0, false", "0, 2, true", "-2, 0, true"})
  void aDeletedQueueIsStillAskedAboutAPurge(int daysAtDeletion, int daysLater, boolean restarts) {
    var neighbour = NameRows.sharingARowWith(ACCOUNT, "jobs").findFirst().orElseThrow();
    var queue = cluster.create(1, "jobs");
    cluster.create(1, neighbour);
    var purge = new DedupKey(1, 10, 0);
    cluster.on(1, node -> WideCalls.purge(node.queues(), queue, purge));
    jump(daysAtDeletion);
    cluster.finish(delete("jobs", newCall()));
    jump(-daysAtDeletion);
    cluster.create(1, "jobs");
    if (restarts) restart();

    jump(daysLater);
    cluster.finish(delete(neighbour, newCall()));
    cluster.simulation.runFor(2_000);
    jump(-daysLater);

    boolean isFound =
        cluster.on(
            3, node -> node.directory().mayHavePurgedFormer(ACCOUNT, "jobs", _ -> purge, null));
    assertThat(isFound).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 1", "-2, 0, 1", "0, 2, 64", "-2, 0, 64"})
  void aDeletionIsRecognisedForHalfAnHour(int daysAtDeletion, int daysLater, int callsInItsRow) {
    var deletion = newCall();
    cluster.create(1, "jobs");
    jump(daysAtDeletion);
    cluster.finish(delete("jobs", deletion));
    for (int i = 0; i < callsInItsRow; i++) cluster.refusal(delete("absent", newCall()));
    jump(-daysAtDeletion);
    var recreated = cluster.create(1, "jobs");
    cluster.simulation.runFor(20 * MINUTE_MILLIS);
    restart();
    cluster.simulation.runFor(8 * MINUTE_MILLIS);

    jump(daysLater);
    cluster.refusal(delete("absent", newCall()));
    cluster.simulation.runFor(10_000);
    jump(-daysLater);

    cluster.finish(delete("jobs", deletion));
    assertThat(cluster.lookUp(2, "jobs").parts()).isEqualTo(recreated.parts());
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aLockOutLastsForItsTimeAndARestartDoesNotBringItBack(int days) {
    cluster.create(1, "jobs");
    jump(days);
    cluster.finish(delete("jobs", newCall()));
    jump(-days);

    cluster.simulation.runFor(58_000);
    assertThat(wasDeletedWithinAMinute()).isTrue();
    cluster.simulation.runFor(4_000);
    assertThat(wasDeletedWithinAMinute()).isFalse();
    cluster.simulation.runFor(2 * MINUTE_MILLIS);
    restart();
    assertThat(wasDeletedWithinAMinute()).isFalse();
  }

  @Test
  @KnownBug("A node that missed a queue's deletion briefly refuses purges of its successor")
  void aNodeThatWasAwayKnowsThatADeletionIsOld() {
    cluster.create(1, "jobs");
    cluster.kill(3);
    cluster.finish(delete("jobs", newCall()));
    cluster.simulation.runFor(2 * MINUTE_MILLIS);

    cluster.start(3);
    cluster.awaitReady();

    assertThat(wasDeletedWithinAMinute()).isFalse();
  }

  private boolean wasDeletedWithinAMinute() {
    return cluster.node(3).backend(0).directory().wasDeletedWithin(ACCOUNT, "jobs", 60);
  }

  private void jump(int days) {
    for (int id : cluster.running()) cluster.process(id).jumpWallClock(days * DAY_MILLIS);
  }

  private void restart() {
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
  }

  /** All fall into one row. */
  private CallStamp newCall() {
    return new CallStamp(++calls << 20, AttemptTag.ANY, 0);
  }

  private CompletableFuture<Boolean> delete(String name, CallStamp call) {
    return cluster.begin(2, node -> node.directory().delete(ACCOUNT, name, call));
  }
}
