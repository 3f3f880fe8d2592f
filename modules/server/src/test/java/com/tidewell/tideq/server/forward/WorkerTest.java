package com.tidewell.tideq.server.forward;

import static com.tidewell.tideq.server.forward.FakeWorld.SILENCE;
import static com.tidewell.tideq.server.forward.FakeWorld.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerTest {
  private final FakeWorld world = new FakeWorld();

  @ParameterizedTest
  @ValueSource(ints = {3, 15, 90})
  void aJobStaysHiddenBesideANodeThatHangs(int leaseSeconds) throws Exception {
    var job = world.add("job");
    world.handlerMillis = 200_000;
    world.at(100, () -> world.fault = attempt -> attempt.node() == 0 ? SILENCE : null);

    world.run(world.forwarder(leaseSeconds), 1_000);

    assertRanOnceInHiding(job);
  }

  @Test
  void aJobStaysHiddenThroughACutOfAMinuteWheneverThatBegins() throws Exception {
    for (long beginMillis = 100; beginMillis < 31_000; beginMillis += 700) {
      var cut = new FakeWorld();
      var job = cut.add("job");
      cut.handlerMillis = 200_000;
      cut.at(beginMillis, () -> cut.fault = _ -> SILENCE);
      cut.at(beginMillis + 60_000, () -> cut.fault = _ -> null);

      cut.run(cut.forwarder(90), 1_000);

      assertRanOnceInHiding(job);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 62_000, 70_000, 140_000})
  void renewalsGoOnAfterAHandlersOwnTimeoutHoweverLateItIsSet(long atMillis) throws Exception {
    var job = world.add("job");
    world.handlerMillis = 200_000;
    world.at(atMillis, () -> assertThat(job.hide(atMillis + 10_000, Invocation.first())).isTrue());

    world.run(world.forwarder(3), 1_000);

    assertRanOnceInHiding(job);
  }

  @Test
  void aThrottledDeleteIsNeverGivenUpAndNoWorkerReceivesMeanwhile() throws Exception {
    var job = world.add("job");
    var throttled = refusal(503, "RequestThrottled", "");
    world.fault = attempt -> attempt.action().startsWith("Delete") ? throttled : null;
    var forwarder = world.forwarder(90);
    world.at(10_000, () -> assertThat(forwarder.waitingDeletes).hasValue(1));
    world.at(600_000, () -> world.fault = _ -> null);

    world.run(forwarder, 700_000);

    assertThat(job.receives).isEqualTo(1);
    assertThat(job.isGone).isTrue();
    var next = world.add("next");
    forwarder.waitingDeletes.incrementAndGet();
    world.run(forwarder, 800_000);
    assertThat(next.receives).isZero();
  }

  /** The part goes down before the post, or while the handler works. */
  @ParameterizedTest
  @CsvSource({"7, false", "7, true", "500, false", "500, true"})
  void otherJobsGoOnBesideADeadPartAndNoneRunsTwice(long downMillis, boolean isFifo)
      throws Exception {
    world.isFifo = isFifo;
    world.handlerMillis = 1_000;
    var held = world.add("held");
    world.at(downMillis, () -> held.isOutOfReach = true);
    world.at(20_000, () -> world.add("other"));
    world.at(40_000, () -> assertRanOnceInHiding(world.jobs.getLast()));
    world.at(300_000, () -> held.isOutOfReach = false);

    world.run(world.forwarder(90), 400_000);

    assertThat(held.runs).isEqualTo(1);
    assertThat(held.isGone).isTrue();
  }

  @Test
  void aFinishedJobThatComesBackIsDeletedAndItsGroupGoesOn() throws Exception {
    world.isFifo = true;
    world.handlerMillis = 200_000;
    var first = world.add("first");
    world.at(100, () -> first.isOutOfReach = true);
    world.at(300_000, () -> world.add("second"));
    world.at(300_000, () -> first.isOutOfReach = false);

    world.run(world.forwarder(90), 400_000);

    assertThat(world.events).containsExactly(List.of("0"), List.of("1"));
    assertThat(world.jobs).allMatch(job -> job.isGone);
  }

  @Test
  void aJobRunsThoughEveryAnswerIsLate() throws Exception {
    var job = world.add("job");
    world.answerMillis = 9_000;
    world.at(90_000, () -> assertRanOnceInHiding(job));

    world.run(world.forwarder(90), 100_000);
  }

  @Test
  void aStopWaitsForALateDelete() throws Exception {
    world.handlerMillis = 1_000;
    var job = world.add("job");
    world.at(500, () -> job.isOutOfReach = true);
    world.at(50_000, () -> job.isOutOfReach = false);

    world.run(world.forwarder(90), 20_000);

    assertRanOnceInHiding(job);
  }

  @Test
  void aStopNamesEachJobWhoseDeleteItGivesUp() {
    world.handlerMillis = 1_000;
    world.add("first");
    world.at(10_000, () -> world.add("second"));
    var working = world.verdict;
    world.verdict =
        batch -> {
          world.jobs.getLast().isOutOfReach = true;
          return working.apply(batch);
        };

    assertThatThrownBy(() -> world.run(world.forwarder(90), 30_000))
        .isInstanceOf(UserException.class);

    assertThat(world.notes).filteredOn(note -> note.contains("may run twice")).hasSize(2);
  }

  @Test
  @KnownBug("`tideq forward` can repeat jobs if its renewals alone exceed a quota of requests")
  void aJobStaysHiddenUnderAQuotaThatItsRenewalsExceed() throws Exception {
    var job = world.add("job");
    world.handlerMillis = 20_000;
    var throttled = refusal(503, "RequestThrottled", "");
    // Other workers' renewals take ever more of the quota.
    world.at(1_000, () -> world.fault = _ -> world.nowMillis() % 2_000 < 1_000 ? null : throttled);
    world.at(10_000, () -> world.fault = _ -> world.nowMillis() % 5_000 < 1_000 ? null : throttled);

    world.run(world.forwarder(3), 1_000);

    assertRanOnceInHiding(job);
  }

  @Test
  @KnownBug("`tideq forward` can cut short a handler's own timeout in a very long job")
  void aHandlersOwnTimeoutStandsThroughAnyNumberOfRenewals() throws Exception {
    var job = world.add("job");
    world.handlerMillis = 100_000;
    world.verdict = batch -> Verdict.failure(batch, "not yet");
    world.at(1_000, () -> job.hide(600_000, Invocation.first()));

    world.run(world.forwarder(3), 1_000);

    assertThat(job.hiddenUntilMillis).isEqualTo(600_000);
  }

  @ParameterizedTest
  @CsvSource({"408, ''", "404, ''", "403, OverLimit", "403, RequestThrottled"})
  void aPassingRefusalEndsNothing(int status, String code) throws Exception {
    var job = world.add("job");
    world.handlerMillis = 100_000;
    world.fault = _ -> world.nowMillis() / 7_000 % 2 == 0 ? refusal(status, code, "") : null;

    world.run(world.forwarder(90), 200_000);

    assertRanOnceInHiding(job);
  }

  @Test
  void aKeyThatIsGoneEndsTheCommandOnlyOnceTheHandlerHasAnswered() {
    world.add("job");
    world.handlerMillis = 100_000;
    var gone = refusal(503, "ServiceUnavailable", "The last was refused with AccessDenied: No.");
    world.at(100, () -> world.fault = _ -> gone);

    assertThatThrownBy(() -> world.run(world.forwarder(90), 900_000))
        .isInstanceOf(UserException.class);

    assertThat(world.nowMillis()).isBetween(100_000L, 101_000L);
    assertThat(world.notes.getLast()).contains("may run twice");
  }

  @Test
  void aJobThatIsPurgedAMomentBeforeItsHandlerStartsIsNotPosted() throws Exception {
    var job = world.add("job");
    var working = world.verdict;
    world.verdict = batch -> Verdict.unreached(batch, "down");
    world.at(40_000, () -> job.isGone = true);
    world.at(40_100, () -> world.verdict = working);

    world.run(world.forwarder(90), 100_000);

    assertThat(world.events).isEmpty();
  }

  @Test
  void aFifoJobIsNotPostedBeforeOneWhoseLeaseWasLost() throws Exception {
    world.isFifo = true;
    var first = world.add("first");
    world.add("second");
    var working = world.verdict;
    world.verdict = batch -> Verdict.unreached(batch, "down");
    world.at(
        40_000,
        () -> {
          first.receives++;
          world.verdict = working;
        });

    world.run(world.forwarder(90), 300_000);

    assertThat(world.events).containsExactly(List.of("0", "1"));
  }

  @Test
  void aBatchOverLambdasSizeIsPostedInPartsAndAFailedPartStopsItsGroup() throws Exception {
    world.isFifo = true;
    for (int i = 0; i < 4; i++) world.add("\n".repeat(1 << 20));
    var working = world.verdict;
    world.verdict = batch -> Verdict.failure(batch, "a bug");
    world.at(10_000, () -> world.verdict = working);

    world.run(world.forwarder(90), 100_000);

    assertThat(world.events)
        .containsExactly(List.of("0", "1"), List.of("0", "1"), List.of("2", "3"));
  }

  @Test
  void aFailedJobReturnsAfterTheQueuesPresentTimeoutOrWithinTwelveHours() throws Exception {
    world.at(1_000, () -> world.queueSeconds = 43_200);
    world.at(100_000, () -> world.add("job"));
    world.handlerMillis = 800_000;
    world.verdict = batch -> Verdict.failure(batch, "a bug");

    world.run(world.forwarder(90), 200_000);

    assertThat(world.jobs.getFirst().hiddenUntilMillis - 100_000)
        .isBetween(43_000_000L, 43_200_000L);
  }

  @Test
  void jobsGoOnWhileTheQueuesAttributesCannotBeReadAgain() throws Exception {
    var busy = refusal(503, "ServiceUnavailable", "");
    world.at(1_000, () -> world.fault = call -> call.action().startsWith("Get") ? busy : null);
    world.at(70_000, () -> world.add("job"));

    world.run(world.forwarder(90), 80_000);

    assertRanOnceInHiding(world.jobs.getFirst());
  }

  private static void assertRanOnceInHiding(FakeWorld.Job job) {
    assertThat(job.hasLapsed).as("it lapsed").isFalse();
    assertThat(job.runs).isEqualTo(1);
    assertThat(job.isGone).as("it is deleted").isTrue();
  }
}
