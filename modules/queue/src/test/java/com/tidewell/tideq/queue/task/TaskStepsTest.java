package com.tidewell.tideq.queue.task;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Stepped;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The numbered steps by which a queue's first part drains its second. */
class TaskStepsTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue first = shards.queueOn(0, STANDARD);
  private final TestQueue second = shards.queueOn(1, STANDARD);
  private final TestQueue jobs = shards.queueOn(0, STANDARD);

  @BeforeEach
  void fillTheSecondPart() {
    second.send(numbered("second", 20));
  }

  @Test
  void aStepIsSpentOnceThoughItComesAgainAfterAFailover() {
    var answer = second.call(step(5, 3));
    shards.failOver(1);

    assertThat(second.call(step(5, 3))).isEqualTo(answer).returns(3L, Stepped::moved);
    assertThat(second.call(step(4, 3))).isEqualTo(answer);
    assertThat(jobs.tally().visible()).isEqualTo(3);
  }

  @Test
  void twoAttemptsAtAStepThatComeTogetherMoveOneBatch() {
    second.start(step(5, 3), _ -> {});
    second.start(step(5, 3), _ -> {});
    shards.simulation.runFor(2_000);

    assertThat(jobs.tally().visible()).isEqualTo(3);
  }

  @Test
  void aStepThatWasSpentOnNothingMovesNothingLater() {
    second.call(step(5, 0));

    assertThat(second.call(step(5, 3))).returns(true, Stepped::isSpent).returns(0L, Stepped::moved);
    assertThat(jobs.tally().visible()).isZero();
  }

  @Test
  void aTaskGoesOnPastASilentPartAndComesBackToIt() {
    var third = shards.queueOn(0, STANDARD);
    third.send(numbered("third", 20));
    start(10, second, third);
    shards.simulation.runFor(500);
    shards.silentShards.add(1);

    shards.simulation.runFor(10_000);
    assertThat(third.tally().visible()).isZero();
    assertThat(first.newestRedrive().status()).isEqualTo(Status.RUNNING);

    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    assertThat(first.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.COMPLETED, 40L);
    assertThat(jobs.drain()).hasSize(40).doesNotHaveDuplicates();
  }

  @Test
  void aPartThatHasBeenSilentAllAlongHoldsUpNoCancellation() {
    shards.silentShards.add(1);
    start(10, second);
    shards.simulation.runFor(10_000);

    assertThat(first.call(new Call.CancelRedrive(7)).tasks().getFirst().status())
        .isEqualTo(Status.CANCELLED);
  }

  @Test
  void aCancellationIsAnsweredOnlyOnceAStepOnItsWayCanMoveNothing() {
    shards.courierDelayMillis = 700;
    start(500, second);
    shards.simulation.runFor(800);
    var movedByThen = new ArrayList<Long>();

    first.start(
        new Call.CancelRedrive(7),
        reply -> movedByThen.add(((Reply.Redrives) reply).tasks().getFirst().moved()));
    shards.simulation.runUntil(() -> !movedByThen.isEmpty());

    long left = second.tally().visible();
    shards.simulation.runFor(10_000);
    assertThat(second.tally().visible()).isEqualTo(left);
    assertThat(first.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.CANCELLED, 20 - left);
  }

  @Test
  void aPartThatFailsDuringACancellationLeavesTheTaskCancelled() {
    var gone = shards.queueOn(1, STANDARD);
    gone.call(new Call.Drop());
    first.send(numbered("first", 20));
    shards.silentShards.add(1);
    first.call(new Call.StartTask(7, gone.part, 10));
    shards.simulation.runFor(5_000);
    first.call(new Call.CancelRedrive(7));

    shards.silentShards.clear();
    shards.simulation.runFor(10_000);

    assertThat(first.call(new Call.CancelRedrive(7)).tasks().getFirst())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.CANCELLED, 0L);
  }

  @Test
  void aPartThatHadFailedDoesNotHideTheCancellationOfTheOthers() {
    first.send("sent straight here");
    var others = List.of(second.call(new Call.Measure()));
    shards.silentShards.add(1);
    first.call(new Call.StartTask(new TaskRequest(7), null, "", 0, others, true));
    shards.simulation.runFor(5_000);

    first.call(new Call.CancelRedrive(7));

    assertThat(first.newestRedrive().status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void aDeletedPartTakesNoStep() {
    second.call(new Call.Drop());

    assertThat(second.reply(step(5, 3))).isEqualTo(new Reply.Refused(Refusal.STALE_ROUTE));
  }

  private Call.MoveStep step(long number, int max) {
    return new Call.MoveStep(7, number, jobs.part, 20, 20, max, null);
  }

  private void start(int perSecond, TestQueue... others) {
    var extents = List.of(others).stream().map(part -> part.call(new Call.Measure())).toList();
    first.call(new Call.StartTask(new TaskRequest(7), jobs.part, "jobs", perSecond, extents, true));
  }
}
