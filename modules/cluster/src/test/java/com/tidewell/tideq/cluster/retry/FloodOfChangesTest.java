package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One tenant makes changes until their notes have spent its share of a small catalog. */
class FloodOfChangesTest {
  private static final long NEIGHBOUR = ACCOUNT + 1;
  private static final long MINUTE_MILLIS = 60_000;

  private TestCluster cluster = new TestCluster(1, 3, 1);
  private long calls;

  @Test
  void aFloodIsRefusedAndForgetsNothingWhileOthersGoOn() {
    shrinkNodes();
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var creation = newCall();
    var deletion = newCall();
    cluster.finish(create(ACCOUNT, "gone", creation));
    cluster.finish(delete("gone", newCall()));
    cluster.create(1, "jobs");
    cluster.finish(delete("jobs", deletion));
    cluster.send(1, cluster.create(1, "jobs"), "newer");

    floodUntilRefused();
    restart();

    cluster.finish(delete("jobs", deletion));
    cluster.finish(create(ACCOUNT, "gone", creation));
    assertThat(cluster.refusal(delete("jobs", newCall()))).isEqualTo(Refusal.TOO_MANY_CHANGES);
    assertThat(cluster.refusal(delete("gone", newCall()))).isEqualTo(Refusal.TOO_MANY_CHANGES);
    assertThat(cluster.drain(3, cluster.lookUp(3, "jobs"))).containsExactly("newer");
    assertThat(cluster.refusal(2, node -> node.directory().queue(ACCOUNT, "gone")))
        .isEqualTo(Refusal.NO_SUCH_QUEUE);
    assertThat(cluster.finish(create(NEIGHBOUR, "jobs", newCall())).account()).isEqualTo(NEIGHBOUR);
    var revoked = cluster.on(1, node -> node.tenants().revokeKey("KEY", newCall()));
    assertThat(revoked.key()).isEqualTo(key);
  }

  @Test
  void roomComesBackAfterHalfAnHour() {
    shrinkNodes();
    int first = floodUntilRefused();

    cluster.simulation.runFor(25 * MINUTE_MILLIS);
    assertThat(cluster.refusal(delete("jobs", newCall()))).isEqualTo(Refusal.TOO_MANY_CHANGES);
    cluster.simulation.runFor(6 * MINUTE_MILLIS);

    assertThat(floodUntilRefused()).isEqualTo(first);
  }

  @Test
  void roomComesBackThoughNoNodeRunsForHalfAnHour() {
    shrinkNodes();
    int first = floodUntilRefused();

    for (int run = 0; run < 4; run++) {
      restart();
      cluster.simulation.runFor(10 * MINUTE_MILLIS);
    }

    assertThat(floodUntilRefused()).isEqualTo(first);
  }

  @Test
  void oldCallsThatStayInTheirRowsTakeNoRoom() {
    shrinkNodes();
    int room = floodUntilRefused();
    cluster.simulation.runFor(31 * MINUTE_MILLIS);

    for (long round = 1; round <= 4; round++) {
      for (int row = 1; row <= room / 3; row++) {
        var call = create(ACCOUNT, "jobs", new CallStamp((round << 20) + row, AttemptTag.ANY, 0));
        cluster.simulation.runUntil(call::isDone);
        assertThat(call).as("round %d", round).isCompleted();
      }
      cluster.simulation.runFor(20 * MINUTE_MILLIS);
    }
  }

  @Test
  void aJumpOfTheWallClocksRemovesNoPage() {
    var deletion = newCall();
    cluster.create(1, "jobs");
    cluster.finish(delete("jobs", deletion));
    for (int i = 0; i < 64; i++) cluster.refusal(delete("absent", newCall()));
    var recreated = cluster.create(1, "jobs");

    for (long jumpMillis : new long[] {60 * MINUTE_MILLIS, -60 * MINUTE_MILLIS}) {
      for (int id : cluster.running()) cluster.process(id).jumpWallClock(jumpMillis);
      cluster.simulation.runFor(MINUTE_MILLIS);
    }

    cluster.finish(delete("jobs", deletion));
    assertThat(cluster.lookUp(2, "jobs").parts()).isEqualTo(recreated.parts());
  }

  @Test
  void theNotesOfARowThatWasFullBeforeFinalizingAreKeptAfterIt() {
    cluster = TestCluster.unfinalized(1, 3, 1);
    var deletion = newCall();
    cluster.create(1, "jobs");
    cluster.finish(delete("jobs", deletion));
    var recreated = cluster.create(1, "jobs");
    for (int i = 1; i < 64; i++) cluster.refusal(delete("absent", newCall()));

    cluster.finalizeUpgrade();
    for (int i = 0; i < 64; i++) cluster.refusal(delete("absent", newCall()));

    cluster.finish(delete("jobs", deletion));
    assertThat(cluster.lookUp(2, "jobs").parts()).isEqualTo(recreated.parts());
  }

  private void shrinkNodes() {
    cluster.memoryBytes = 1 << 20;
    restart();
  }

  private void restart() {
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
  }

  /** Returns how many calls were answered. */
  private int floodUntilRefused() {
    for (int made = 0; ; made++) {
      assertThat(made).isLessThan(10_000);
      var call = create(ACCOUNT, "jobs", newCall());
      cluster.simulation.runUntil(call::isDone);
      if (!call.isCompletedExceptionally()) continue;
      assertThat(cluster.refusal(call)).isEqualTo(Refusal.TOO_MANY_CHANGES);
      return made;
    }
  }

  /** All fall into one row, which otherwise takes tens of thousands to fill. */
  private CallStamp newCall() {
    return new CallStamp(++calls << 20, AttemptTag.ANY, 0);
  }

  private CompletableFuture<Queue> create(long account, String name, CallStamp call) {
    return cluster.begin(
        2, node -> node.directory().create(account, name, TestCluster.SETTINGS, _ -> {}, call));
  }

  private CompletableFuture<Boolean> delete(String name, CallStamp call) {
    return cluster.begin(2, node -> node.directory().delete(ACCOUNT, name, call));
  }
}
