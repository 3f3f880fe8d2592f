package com.tidewell.tideq.cluster.queues;

import static com.tidewell.tideq.api.Reply.Started.Decision.BUSY;
import static com.tidewell.tideq.api.Reply.Started.Decision.MAY_BE_RETRY;
import static com.tidewell.tideq.api.Reply.Started.Decision.STARTED;
import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.TestTasks;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Move tasks over the parts of a wide queue. */
class WideTaskTest {
  private final TestCluster cluster = new TestCluster(72, 3, 6);
  private Queue wide =
      cluster.on(1, node -> node.directory().create(ACCOUNT, "wide", SETTINGS.withWidth(4)));
  private final Queue target = cluster.create(1, "target");
  private int sent;

  @Test
  void drainsEveryPartAtOneRateForAll() {
    send(1, 80);
    send(2, 19);
    send(3, 1);
    assertThat(tasks().start(7, target, 10)).isEqualTo(STARTED);
    cluster.simulation.runFor(5_000);

    assertThat(tasks().latest().moved()).isBetween(40L, 55L);
    assertThat(tasks().start(8, target, 10)).as("while later parts are at work").isEqualTo(BUSY);
    assertThat(tasks().start(7, target, 10)).as("a repeat").isEqualTo(STARTED);

    cluster.simulation.runFor(6_000);
    assertThat(tasks().latest())
        .returns(Status.COMPLETED, Redrive::status)
        .returns(100L, Redrive::moved)
        .returns(100L, Redrive::toMove);
    assertThat(cluster.drain(1, target)).hasSize(100);
  }

  @Test
  void onlyTheFirstPartKnowsOfIt() {
    send(1, 3);
    tasks().start(7, target, 1);
    cluster.simulation.runFor(1_000);

    Reply.Redrives second =
        cluster.on(
            1, node -> node.queues().call(wide, wide.parts().get(1), new Call.ListRedrives()));

    assertThat(second.tasks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 3_000})
  void nothingMovesAfterItsCancellation(int runMillis) {
    send(0, 20);
    send(3, 80);
    tasks().start(7, target, 20);
    cluster.simulation.runFor(runMillis);

    var cancelled = tasks().cancel(7);

    cluster.simulation.runFor(5_000);
    assertThat(tasks().latest()).isEqualTo(cancelled).returns(Status.CANCELLED, Redrive::status);
    assertThat(cluster.drain(1, target)).hasSize((int) cancelled.moved());
    assertThat(visible()).isEqualTo(100 - cancelled.moved());
  }

  @Test
  void partsWithFewMessagesDoNotAllBeginAtOnce() {
    for (int part = 0; part < 4; part++) send(part, 2);
    tasks().start(7, target, 1);

    cluster.simulation.runFor(500);
    assertThat(tasks().latest().moved()).isEqualTo(1);
    cluster.simulation.runFor(5_000);
    assertThat(tasks().latest().moved()).isBetween(5L, 6L);
  }

  @Test
  void aPartTakesNoMessageThatCameWhileItWaitedForItsTurn() {
    send(0, 5);
    send(1, 3);
    tasks().start(7, target, 1);
    cluster.simulation.runFor(500);
    var second = wide.parts().get(1);
    Reply.Messages taken =
        cluster.on(
            1, node -> node.queues().call(wide, second, new Call.Receive(3, 600, 0, 9, false)));
    assertThat(taken.messages()).isNotEmpty();
    send(1, 3);

    cluster.simulation.runFor(15_000);

    assertThat(tasks().latest().status()).isEqualTo(Status.COMPLETED);
    assertThat(cluster.drain(1, target))
        .hasSize(8 - taken.messages().size())
        .doesNotContain("job 8", "job 9", "job 10");
  }

  @Test
  void retriedStartKeepsToThePartsThatItsTaskBeganWith() {
    tasks().start(7, target, 0);
    wide = cluster.on(1, node -> node.directory().update(ACCOUNT, "wide", old -> old.withWidth(5)));
    send(4, 3);

    assertThat(tasks().start(7, target, 0)).isEqualTo(STARTED);

    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).isEmpty();
  }

  @Test
  void retriedStartUndoesNoCancellation() {
    send(0, 20);
    send(1, 3);
    tasks().start(7, target, 1);
    var cancelled = tasks().cancel(7);

    assertThat(tasks().start(7, target, 0)).isEqualTo(STARTED);

    cluster.simulation.runFor(5_000);
    assertThat(tasks().list()).containsExactly(cancelled);
    assertThat(visible()).isEqualTo(23 - cancelled.moved());
  }

  @Test
  void lateAttemptUnderADoubtfulIdStartsNoSecondTask() {
    tasks().start(new TaskRequest(7, 99, 1_000), target, 0);
    cluster.simulation.runFor(2_000);
    send(0, 3);

    assertThat(tasks().start(new TaskRequest(8, 99, 1_002), target, 0)).isEqualTo(MAY_BE_RETRY);
    cluster.simulation.runFor(315_000);
    assertThat(tasks().start(new TaskRequest(9, 99, 1_002), target, 0))
        .as("held up on its way")
        .isEqualTo(MAY_BE_RETRY);

    assertThat(cluster.drain(1, target)).isEmpty();
    assertThat(tasks().start(new TaskRequest(10, 99, 1_317), target, 0)).isEqualTo(STARTED);
  }

  @Test
  void onlyOneOfTwoRacingStartsSucceedsThoughTheFirstPartIsEmpty() {
    send(1, 30);
    var resume = new CompletableFuture<Void>();
    var slow = heldStart(7, resume);
    cluster.simulation.runFor(1_000);

    assertThat(tasks().start(8, target, 1)).isEqualTo(STARTED);
    cluster.on(1, _ -> CompletableFuture.completedFuture(resume.complete(null)));

    assertThat(cluster.finish(slow).decision()).isEqualTo(BUSY);
    assertThat(tasks().latest()).returns(8L, Redrive::id).returns(30L, Redrive::toMove);
  }

  @Test
  void startThatWasBrokenOffHoldsUpNoOther() {
    send(1, 3);
    var _ = heldStart(7, new CompletableFuture<>());
    cluster.simulation.runFor(100);

    assertThat(tasks().start(8, target, 0)).isEqualTo(STARTED);
    cluster.simulation.runFor(2_000);
    assertThat(cluster.drain(1, target)).hasSize(3);
  }

  @Test
  void retriedStartTakesNoNewerMessageAfterTenOtherTasks() {
    for (long id = 1; id <= 11; id++) {
      send(1, 1);
      assertThat(tasks().start(id, target, 0)).isEqualTo(STARTED);
      cluster.simulation.runFor(5_000);
    }
    cluster.drain(1, target);
    send(0, 3);
    send(1, 3);

    assertThat(tasks().start(1, target, 0)).isEqualTo(STARTED);

    cluster.simulation.runFor(5_000);
    assertThat(cluster.drain(1, target)).isEmpty();
    assertThat(tasks().list()).hasSize(10).first().returns(11L, Redrive::id);
  }

  @Test
  void lateCancellationOfAnotherTaskLeavesTheRunningOneAlone() {
    tasks().start(6, target, 0);
    send(1, 20);
    tasks().start(7, target, 5);

    assertThat(tasks().cancel(6).status()).isEqualTo(Status.COMPLETED);

    cluster.simulation.runFor(10_000);
    assertThat(tasks().latest())
        .returns(Status.COMPLETED, Redrive::status)
        .returns(20L, Redrive::moved);
  }

  @Test
  void aPartThatFailsLeavesTheOthersToFinish() {
    send(1, 1);
    send(2, 1);
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "target"));

    tasks().start(7, target, 0);
    cluster.simulation.runFor(5_000);

    assertThat(tasks().cancel(7))
        .as("no cancellation hides the failure")
        .returns(Status.FAILED_DESTINATION_GONE, Redrive::status)
        .returns(0L, Redrive::moved);
    assertThat(visible()).isEqualTo(2);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachMessageMovesOnceAndIsCountedThroughCrashesAndCancellations(long seed) {
    var random = new Random(seed);
    for (int part = 0; part < 4; part++) send(part, 10 + random.nextInt(40));
    long counted = 0;
    for (long id = 1; visible() > 0; id++) {
      assertThat(tasks().start(id, target, 1 + random.nextInt(40))).isEqualTo(STARTED);
      for (int crashes = random.nextInt(3); crashes > 0; crashes--) {
        cluster.simulation.runFor(random.nextInt(4) * 100L + random.nextInt(8));
        int leader = cluster.leader(wide.parts().get(random.nextInt(4)).shard());
        cluster.kill(leader);
        cluster.simulation.runFor(random.nextInt(2_000));
        cluster.start(leader);
        cluster.awaitReady();
      }
      cluster.simulation.runFor(random.nextInt(1_000));
      tasks().cancel(id);
      cluster.eventually(30_000, () -> !tasks().latest().status().isActive());
      counted += tasks().latest().moved();
      cluster.simulation.runFor(1_000);
      assertThat(visible()).isEqualTo(sent - counted);
    }

    assertThat(cluster.drain(1, target)).hasSize(sent).doesNotHaveDuplicates();
  }

  private TestTasks tasks() {
    return new TestTasks(cluster, 2, wide);
  }

  private void send(int part, int messages) {
    var sends = new ArrayList<Call.Send>();
    for (int i = 0; i < messages; i++) sends.add(cluster.sendOf("job " + sent++));
    for (var send : sends)
      cluster.on(1, node -> node.queues().call(wide, wide.parts().get(part), send));
  }

  private long visible() {
    return cluster.<Reply.Counts>on(1, node -> WideCalls.count(node.queues(), wide)).visible();
  }

  /** It measures the parts at once, and reaches the first only later. */
  private CompletableFuture<Reply.Started> heldStart(long id, CompletableFuture<Void> until) {
    return cluster.begin(
        1,
        node -> {
          var held =
              new Queues() {
                @Override
                public <R extends Reply> CompletableFuture<R> call(
                    Queue queue, Part part, Call<R> call) {
                  return call instanceof Call.StartTask
                      ? until.thenCompose(_ -> node.queues().call(queue, part, call))
                      : node.queues().call(queue, part, call);
                }
              };
          return TestTasks.start(held, wide, new TaskRequest(id), target, 1);
        });
  }
}
