package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.wide.WideCalls;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once one attempt at a purge has had its answer, the purge is whole, and takes nothing more. */
class LatePurgeTest {
  private static final long SIGNATURE_AND_WINDOW_MILLIS = 2_120_000;

  private TestCluster cluster = new TestCluster(1, 3, 3);

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void aRefusedRetryBarsItsFirstAttempt(int width, boolean doubtful) {
    var queue = create(width);
    var first = new DedupKey(1, 1, doubtful ? AttemptTag.doubtful(1, 1) : AttemptTag.first(17));
    var retry = new DedupKey(1, 1, doubtful ? AttemptTag.doubtful(2, 2) : AttemptTag.ANY);
    assertRefused(
        cluster.begin(
            2, node -> WideCalls.purge(node.queues(), queue, new Call.Purge(retry, null, false))));
    fill(queue);

    assertRefused(purge(queue, first));

    assertThat(visible(queue)).isEqualTo(width);
  }

  @ParameterizedTest
  @ValueSource(ints = {AttemptTag.ANONYMOUS, 1})
  void aRetryInDoubtFinishesTheOtherPartsAndTheFirstAttemptThenSparesThem(int number) {
    var queue = create(2);
    fill(queue);
    var first = new DedupKey(1, 1, AttemptTag.doubtful(number, 1));
    var atItsWidth = new Call.Purge(new DedupKey(1, 2, first.attempt()));
    cluster.on(1, node -> node.queues().call(queue, queue.parts().getFirst(), atItsWidth));

    assertRefused(purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(2 * number, 2))));
    assertThat(visible(queue)).isZero();

    fill(queue);
    cluster.finish(purge(queue, first));
    assertThat(visible(queue)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDeletedQueueTellsWhichPurgesItHadAlsoAfterAnotherHasComeAndGone(int width) {
    var queue = create(width);
    fill(queue);
    cluster.finish(purge(queue, new DedupKey(queue.parts().getFirst().subject(), 10, 0)));
    for (int i = 1; i <= 2; i++) {
      var call = new CallStamp(i, AttemptTag.ANY, 0);
      cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", call));
      cluster.create(2, "jobs");
    }
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    assertThat(mayHavePurgedFormer(10)).isTrue();
    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  @Test
  void aQueueThatWentWithItsTenantTellsWhichPurgesItHad() {
    var tenant = new Tenant("acme", TestCluster.ACCOUNT);
    var key =
        new TenantKey("key", Bytes.utf8("sealed"), tenant.account(), Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(tenant, key));
    var queue = create(1);
    cluster.finish(purge(queue, new DedupKey(queue.parts().getFirst().subject(), 10, 0)));

    cluster.on(1, node -> node.tenants().remove("acme"));
    cluster.simulation.runFor(10_000);
    cluster.on(1, node -> node.tenants().create(tenant, key));
    cluster.create(3, "jobs");

    assertThat(mayHavePurgedFormer(10)).isTrue();
    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  @Test
  void aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueAndAnOldOnesShardIsNotNeeded() {
    cluster = new TestCluster(1, 5, 5);
    var queue = create(1);
    cluster.finish(purge(queue, new DedupKey(queue.parts().getFirst().subject(), 10, 0)));
    var call = new CallStamp(1, AttemptTag.ANY, 0);
    cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", call));
    cluster.create(3, "jobs");
    cluster.process(3).jumpWallClock(800_000);

    assertThat(mayHavePurgedFormer(10)).isTrue();

    cluster.simulation.runFor(SIGNATURE_AND_WINDOW_MILLIS);
    for (int id : cluster.hosts(TestCluster.shardOf(queue))) if (id != 3) cluster.kill(id);
    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  @Test
  void aPurgeThatIsRefusedAfterItsFirstPartHadAnOutageTakesNothing() {
    cluster = new TestCluster(1, 5, 5);
    var queue = create(5);
    int slow = AttemptTag.ANONYMOUS_AND_SLOW;
    cluster.finish(purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(slow, 1))));
    fill(queue);
    var paused = cluster.hosts(TestCluster.shardOf(queue)).subList(0, 2);
    for (int id : paused) cluster.process(id).pause();
    cluster.simulation.runFor(60_000);
    for (int id : paused) cluster.process(id).resume();
    cluster.simulation.runFor(265_000);

    queue = cluster.lookUp(1, "jobs");
    var second = purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(slow, 2)));
    boolean isDone = cluster.finish(second.handle((_, failure) -> failure == null));

    assertThat(visible(queue)).isEqualTo(isDone ? 0 : 5);
  }

  @Test
  void aRetryAtTheEndOfTheLockOutIsNotToldThatAHalfDonePurgeHasHadItsEffect() {
    var queue = create(2);
    fill(queue);
    int slow = AttemptTag.ANONYMOUS_AND_SLOW;
    var cutOff =
        new Call.Purge(WideCalls.atWidth(new DedupKey(1, 1, AttemptTag.doubtful(slow, 1)), 2));
    cluster.on(1, node -> node.queues().call(queue, queue.parts().getFirst(), cutOff));
    cluster.simulation.runFor(305_000);

    assertThat(cluster.refusal(purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(slow, 2)))))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster.simulation.runFor(30_000);
    var current = cluster.lookUp(1, "jobs");
    cluster.finish(purge(current, new DedupKey(1, 1, AttemptTag.doubtful(slow, 3))));
    assertThat(visible(current)).isZero();
  }

  @Test
  void aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueWhoseShardIsDown() {
    cluster = new TestCluster(1, 5, 5);
    var queue = create(1);
    var key = new DedupKey(queue.parts().getFirst().subject(), 10, 0);
    cluster.finish(purge(queue, key));
    var call = new CallStamp(1, AttemptTag.ANY, 0);
    cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", call));
    cluster.create(3, "jobs");
    cluster.process(3).jumpWallClock(800_000);
    for (int id : cluster.hosts(TestCluster.shardOf(queue))) if (id != 3) cluster.kill(id);

    var answer =
        cluster.begin(
            3,
            node ->
                node.directory().mayHavePurgedFormer(TestCluster.ACCOUNT, "jobs", _ -> key, null));

    assertThat(cluster.finish(answer.exceptionally(_ -> true))).as("found, or refused").isTrue();
  }

  @Test
  @KnownBug(
      "A queue that was deleted and created again may refuse purges while its old shard is down")
  void aQueueThatWasMadeAgainWhileItsOldShardWasDownCanBePurged() {
    cluster = new TestCluster(1, 5, 5);
    var queue = create(1);
    delete("jobs");
    cluster.simulation.runFor(5_000);
    for (int id : cluster.hosts(TestCluster.shardOf(queue))) if (id != 3) cluster.kill(id);

    var answer =
        cluster.begin(
            3,
            node ->
                node.directory()
                    .mayHavePurgedFormer(
                        TestCluster.ACCOUNT, "jobs", _ -> new DedupKey(1, 20, 0), null));

    assertThat(cluster.finish(answer.exceptionally(_ -> true))).isFalse();
  }

  @Test
  void aFloodOfDeletionsHidesNoPurgeOfADeletedQueueAndHoldsUpNoneOfAnOlderQueue() {
    var names = NameRows.sharingARowWith(TestCluster.ACCOUNT, "jobs").limit(130).toList();
    cluster.create(1, names.getFirst());
    cluster.simulation.runFor(SIGNATURE_AND_WINDOW_MILLIS);
    var queue = create(1);
    cluster.finish(purge(queue, new DedupKey(queue.parts().getFirst().subject(), 10, 0)));
    delete("jobs");
    for (var name : names.subList(1, names.size())) {
      cluster.create(1, name);
      delete(name);
    }
    cluster.create(3, "jobs");

    assertThat(mayHavePurgedFormer(10)).isTrue();
    assertThat(mayHavePurgedFormer(names.getFirst(), 20)).isFalse();

    cluster.simulation.runFor(1_300_000);
    assertThat(mayHavePurgedFormer(10)).as("while its signature lasts").isTrue();
    cluster.simulation.runFor(SIGNATURE_AND_WINDOW_MILLIS);
    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  @Test
  void aPurgeWithNoIdIsANewCallAfterItsLockOut() {
    var queue = create(1);
    cluster.finish(purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(AttemptTag.ANONYMOUS, 1))));
    fill(queue);
    cluster.simulation.runFor(61_000);

    var retry = purge(queue, new DedupKey(1, 1, AttemptTag.doubtful(AttemptTag.ANONYMOUS, 2)));
    cluster.finish(retry);

    assertThat(visible(queue)).isZero();
  }

  @Test
  void aRestartRefusesNoNewPurgeOfANameThatIsOftenReused() {
    for (int i = 0; i < 130; i++) {
      cluster.create(1, "jobs");
      delete("jobs");
    }
    cluster.create(1, "jobs");
    cluster.simulation.runFor(320_000);
    assertThat(mayHavePurgedFormer(20)).isFalse();
    cluster.kill(3);
    cluster.start(3);
    cluster.awaitReady();
    cluster.on(3, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", null));
    cluster.create(3, "jobs");

    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  @Test
  void aNameIsDeletedNoMoreOftenThanItsRowOfNotesAssumes() {
    cluster.create(1, "jobs");
    long beganMillis = cluster.simulation.nowMillis();

    for (int i = 0; i < 110; i++) {
      int via = 1 + (i % 3);
      cluster.on(via, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs", null));
      cluster.create(1 + (via % 3), "jobs");
    }

    assertThat(cluster.simulation.nowMillis() - beganMillis)
        .isGreaterThan(1000L * AttemptTag.LOCK_OUT_SECONDS);
  }

  @Test
  void twoNamesThatAreOftenReusedRefuseNoNewPurge() {
    var other = NameRows.sharingARowWith(TestCluster.ACCOUNT, "jobs").findFirst().orElseThrow();
    for (int i = 0; i < 70; i++) {
      var second =
          cluster.begin(
              2, node -> node.directory().create(TestCluster.ACCOUNT, other, TestCluster.SETTINGS));
      cluster.create(1, "jobs");
      cluster.finish(second);
      delete("jobs");
      delete(other);
    }
    cluster.create(3, "jobs");

    assertThat(mayHavePurgedFormer(20)).isFalse();
  }

  private void delete(String name) {
    cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, name, null));
  }

  private boolean mayHavePurgedFormer(long call) {
    return mayHavePurgedFormer("jobs", call);
  }

  private boolean mayHavePurgedFormer(String name, long call) {
    return cluster.on(
        3,
        node ->
            node.directory()
                .mayHavePurgedFormer(
                    TestCluster.ACCOUNT, name, subject -> new DedupKey(subject, call, 0), null));
  }

  private Queue create(int width) {
    cluster.create(1, "jobs");
    return cluster.on(
        1,
        node ->
            node.directory()
                .update(TestCluster.ACCOUNT, "jobs", settings -> settings.withWidth(width), null));
  }

  private void fill(Queue queue) {
    for (var part : queue.parts())
      cluster.on(2, node -> node.queues().call(queue, part, cluster.sendOf("job")));
  }

  private CompletableFuture<?> purge(Queue queue, DedupKey key) {
    return cluster.begin(3, node -> WideCalls.purge(node.queues(), queue, key));
  }

  private long visible(Queue queue) {
    return cluster.on(1, node -> WideCalls.count(node.queues(), queue)).visible();
  }

  private void assertRefused(CompletableFuture<?> purge) {
    assertThat(cluster.refusal(purge)).isEqualTo(Refusal.MAY_BE_RETRY);
  }
}
