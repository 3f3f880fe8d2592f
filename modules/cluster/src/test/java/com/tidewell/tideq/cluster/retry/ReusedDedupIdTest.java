package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dedup ID names its message for five minutes of real time, and then a new one. */
class ReusedDedupIdTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");
  private long tag = AttemptTag.NAMED;
  private long sentMillis;

  @Test
  void inCalmTheDoubtLastsUnderASecond() {
    long first = sendFirst();
    for (int round = 0; round < 3; round++) {
      waitUntil(299_500);
      assertThat(send("resend")).isEqualTo(first);
      waitUntil(300_500);
      long next = send("next");
      sentMillis = cluster.simulation.nowMillis();
      assertThat(next).isEqualTo(first + 1);
      assertThat(send("resend")).isEqualTo(next);
      first = next;
    }
    assertThat(cluster.drain(1, queue)).containsExactly("first", "next", "next", "next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "majority", "pause", "suspension"})
  void anIdThatExpiredInAnOutageIsRefusedUntilItIsSurelyFree(String outage) {
    sendFirst();
    suffer(outage, 330_000);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
    assertThat(cluster.refusal(cluster.call(1, queue, new Call.FindSends(List.of(key())))))
        .isEqualTo(Refusal.OVERTAKEN);
    cluster.simulation.runFor(300_000);
    send("next");

    assertThat(cluster.drain(1, queue)).containsExactly("first", "next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "majority", "pause", "suspension"})
  void aResendKeepsItsIdThroughAnOutage(String outage) {
    long first = sendFirst();
    suffer(outage, 200_000);
    waitUntil(299_000);

    assertThat(send("resend")).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "majority", "pause", "suspension"})
  void anOutageDoesNotAgeTheIdsThatFollowIt(String outage) {
    send("first", new DedupKey(9, 9, tag));
    suffer(outage, 330_000);
    long first = sendFirst();
    waitUntil(299_000);

    assertThat(send("resend")).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, -1", "2, -1", "3, -1"})
  void oneWrongClockChangesNothingThoughAnotherNodeFails(int node, int hours) {
    long first = sendFirst();
    cluster.process(node).jumpWallClock(hours * HOUR_MILLIS);
    cluster.simulation.runFor(5_000);
    assertThat(send("resend")).isEqualTo(first);

    cluster.kill(node == 2 ? 3 : 2);
    cluster.simulation.runFor(20_000);

    assertThat(send("resend")).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, -1", "2, -1", "3, -1"})
  void oneWrongClockOfTwoDoesNotLengthenAnEarlierRestart(int node, int hours) {
    long first = sendFirst();
    restartAndLeaveTwoClocksThatDiffer(10_000, node, hours);

    assertThat(send("resend")).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, -1", "2, -1", "3, -1"})
  void oneWrongClockOfTwoDoesNotShortenAnEarlierRestart(int node, int hours) {
    sendFirst();
    restartAndLeaveTwoClocksThatDiffer(330_000, node, hours);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  @ParameterizedTest
  @CsvSource({"10000, 78000", "200000, 150000"})
  void clocksThatAreSetBackAfterARestartDoNotShortenIt(long outageMillis, long backMillis) {
    long first = sendFirst();
    suffer("restart", outageMillis);
    send("other", new DedupKey(9, 9, tag));
    setMostClocksBack(backMillis);
    send("another", new DedupKey(8, 8, tag));

    assertIdLastsFiveMinutes(first);
  }

  @ParameterizedTest
  @CsvSource({"10000, 78000", "200000, 150000"})
  void norDoThoseThatWereSetBackBeforeIt(long outageMillis, long backMillis) {
    long first = sendFirst();
    setMostClocksBack(backMillis);
    send("other", new DedupKey(9, 9, tag));
    suffer("restart", outageMillis);

    assertIdLastsFiveMinutes(first);
  }

  @Test
  void oneWrongClockOfTwoDoesNotLengthenTheRestartOfAnIdleShard() {
    long first = sendFirst();
    suffer("restart", 10_000);
    cluster.process(1).jumpWallClock(HOUR_MILLIS);
    cluster.simulation.runFor(5_000);
    cluster.kill(2);
    cluster.simulation.runFor(20_000);

    var resend = begin("resend");
    cluster.simulation.runUntil(resend::isDone);

    assertThat(resend).isCompleted();
    assertThat(resend.join().sequences()).containsExactly(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoThoseThatAreSetBackWhileItsShardIsIdle(boolean isBefore) {
    long first = sendFirst();
    if (isBefore) setMostClocksBack(150_000);
    suffer("restart", 200_000);
    if (!isBefore) setMostClocksBack(150_000);

    assertIdLastsFiveMinutes(first);
  }

  @ParameterizedTest
  @ValueSource(longs = {-600_000, -24 * HOUR_MILLIS, 24 * HOUR_MILLIS})
  void oneWrongClockChangesNothingInARollingRestart(long errorMillis) {
    cluster.setWallClockBy(3, errorMillis);
    cluster.simulation.runFor(5_000);
    cluster.kill(1);
    cluster.simulation.runFor(5_000);
    long first = cluster.finish(cluster.call(2, queue, sendOf("first", key()))).sequence(0);
    sentMillis = cluster.simulation.nowMillis();

    for (int id = 1; id <= 3; id++) {
      if (id > 1) cluster.kill(id);
      cluster.simulation.runFor(5_000);
      cluster.start(id);
      cluster.awaitReady();
      cluster.simulation.runFor(5_000);
      assertThat(send("resend")).isEqualTo(first);
    }
    waitUntil(299_000);
    assertThat(send("resend")).isEqualTo(first);
  }

  @Test
  @KnownBug(
      "A resend can get 503 after a restart of all nodes if its first send was stored beside one slow clock and a node that was away")
  void oneSlowClockOfTwoAtTheSendDoesNotLengthenALaterRestart() {
    cluster.setWallClockBy(3, -HOUR_MILLIS);
    cluster.kill(2);
    cluster.simulation.runFor(10_000);
    long first = sendFirst();
    cluster.start(2);
    cluster.awaitReady();
    suffer("restart", 10_000);

    var resend = begin("resend");
    cluster.simulation.runUntil(resend::isDone);
    assertThat(resend).isCompletedWithValueMatching(sent -> sent.sequence(0) == first);
  }

  @Test
  void clocksThatAreSetForwardOneByOneChangeNothing() {
    cluster.simulation.runFor(5_000);
    long first = sendFirst();
    for (int id = 1; id <= 3; id++) {
      cluster.simulation.runFor(1_000);
      cluster.process(id).jumpWallClock(HOUR_MILLIS);
      assertThat(send("resend")).isEqualTo(first);
    }
    waitUntil(299_000);

    assertThat(send("resend")).isEqualTo(first);
  }

  @Test
  void clocksThatAllGoBackChangeNothing() {
    long first = sendFirst();
    for (int id = 1; id <= 3; id++) cluster.process(id).jumpWallClock(-HOUR_MILLIS);
    waitUntil(299_000);
    assertThat(send("resend")).isEqualTo(first);

    waitUntil(301_000);
    assertThat(send("next")).isEqualTo(first + 1);
  }

  @Test
  void aResendThatArrivedInTimeKeepsItsIdHoweverLongItIsHeld() {
    long first = sendFirst();
    waitUntil(298_000);
    cluster.process(2).pause();
    cluster.process(3).pause();
    var resend = begin("resend");
    cluster.simulation.runFor(6_000);
    cluster.process(2).resume();
    cluster.process(3).resume();

    assertThat(cluster.finish(resend).sequence(0)).isEqualTo(first);
  }

  @Test
  void aBatchWithAnIdInDoubtStoresNothingAndSoKeepsItsOrder() {
    sendFirst();
    suffer("restart", 330_000);
    var batch =
        new Call.Send(
            List.of(
                new Call.Outgoing(key(), 0, 0, Bytes.utf8("second")),
                new Call.Outgoing(new DedupKey(9, 9, tag), 0, 0, Bytes.utf8("third"))));

    assertThat(cluster.refusal(cluster.call(1, queue, batch))).isEqualTo(Refusal.OVERTAKEN);
    cluster.simulation.runFor(296_000);
    cluster.finish(cluster.call(1, queue, batch));

    assertThat(cluster.drain(1, queue)).containsExactly("first", "second", "third");
  }

  @Test
  void anInvocationIdOutlastsAnOutage() {
    tag = AttemptTag.ANY;
    long first = sendFirst();
    suffer("restart", 330_000);

    assertThat(send("retry")).isEqualTo(first);
  }

  @Test
  void anOldIdLastsFiveMinutes() {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();

    waitUntil(299_000);
    assertThat(send("resend")).isEqualTo(first);
    waitUntil(301_000);
    assertThat(send("next")).isEqualTo(first + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "majority", "pause"})
  void anOldIdThatExpiredInAnOutageIsRefused(String outage) {
    tag = AttemptTag.ANY;
    sendAsBeforeFormat9();

    suffer(outage, 330_000);

    for (int leader = 1; leader <= 3; leader++) {
      cluster.passLead(0, leader);
      assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
    }
    cluster.simulation.runFor(315_000);
    send("next");

    assertThat(cluster.drain(1, queue)).containsExactly("first", "next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "majority", "pause"})
  void withAnOldIdAnOutageNeitherRefusesAResendNorHidesItsEnd(String outage) {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();
    cluster.simulation.runFor(15_000);
    suffer(outage, 200_000);
    var other = new DedupKey(9, 9, tag);
    long second = send("second", other);

    waitUntil(279_000);
    assertThat(send("resend")).isEqualTo(first);
    waitUntil(300_200);
    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
    waitUntil(515_000);
    assertThat(send("resend", other)).isEqualTo(second);
  }

  /** A start sets a wall clock right, so its log's date makes the stop seem an hour long. */
  @Test
  void withAnOldIdAWallClockThatWasBehindAtARestartRefusesNoResend() {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();
    restartWithAWallClockBehind(cluster::kill);

    assertThat(send("resend")).isEqualTo(first);
  }

  @Test
  @KnownBug(
      "After a migration, resends can get 503 for five minutes if clocks that were behind are put right across a leader's restart")
  void withAnOldIdMostClocksThatWereBehindAtARestartRefuseNoResend() {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();
    cluster.process(2).jumpWallClock(-HOUR_MILLIS);
    cluster.simulation.runFor(3_000);
    restartWithAWallClockBehind(id -> {
      cluster.simulation.runFor(6_000);
      cluster.kill(id);
    });

    var resend = begin("resend");
    cluster.simulation.runFor(5_000);

    assertThat(resend).isCompletedWithValueMatching(sent -> sent.sequence(0) == first);
  }

  /** A reboot loses the machine's mark, but the replica has saved its own notes. */
  @Test
  void withAnOldIdARebootWithAWallClockBehindRefusesNoResend() {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();
    restartWithAWallClockBehind(id -> {
      cluster.cutPower(id);
      cluster.kill(id);
    });

    assertThat(send("resend")).isEqualTo(first);
    assertThat(cluster.drain(1, queue)).containsExactly("first", "other");
  }

  @ParameterizedTest
  @CsvSource({"restart, restart", "restart, majority", "majority, restart", "pause, restart"})
  void withAnOldIdASecondRestartDoesNotHideAnOutage(String outage, String second) {
    tag = AttemptTag.ANY;
    sendAsBeforeFormat9();
    suffer(outage, 330_000);
    var other = new DedupKey(9, 9, tag);
    long later = send("later", other);
    cluster.simulation.runFor(6_000);
    suffer(second, 1_000);

    for (int leader = 1; leader <= 3; leader++) {
      cluster.passLead(0, leader);
      assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
      assertThat(send("resend", other)).isEqualTo(later);
    }
  }

  @Test
  void withAnOldIdALeaderThatGotTheKeyAfterAFullStopRefusesIt() {
    tag = AttemptTag.ANY;
    cluster.passLead(0, 1);
    cluster.kill(3);
    cluster.simulation.runFor(30_000);
    sendAsBeforeFormat9();
    cluster.kill(1, 2);
    cluster.simulation.runFor(330_000);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
    cluster.passLead(0, 3);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 330_000})
  void withAnOldIdASnapshotNeitherHidesAnOutageNorRefusesAResend(int outageMillis) {
    tag = AttemptTag.ANY;
    cluster.raftSettings = cluster.raftSettings.withWindow(16, 1 << 20);
    suffer("restart", 1_000);
    cluster.passLead(0, 1);
    cluster.kill(3);
    cluster.simulation.runFor(30_000);
    long first = sendAsBeforeFormat9();
    cluster.process(2).pause();
    cluster.simulation.runFor(outageMillis);
    cluster.process(2).resume();
    cluster.simulation.runFor(10_000);
    for (int i = 0; i < 40; i++) cluster.send(1, queue, "more than the log keeps");
    cluster.start(3);
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
    cluster.passLead(0, 3);

    if (outageMillis < 300_000) assertThat(send("resend")).isEqualTo(first);
    else assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  @ParameterizedTest
  @CsvSource({"kill, 0", "kill, 2000", "pause, 0", "pause, 2000"})
  void withAnOldIdALeaderThatGotTheKeyAfterAPauseOfAllRefusesIt(String away, int millis) {
    tag = AttemptTag.ANY;
    cluster.passLead(0, 1);
    send("other", new DedupKey(9, 9, tag));
    cluster.simulation.runFor(1_000);
    if (away.equals("kill")) cluster.kill(3);
    else cluster.process(3).pause();
    cluster.simulation.runFor(5_000);
    sendAsBeforeFormat9();
    cluster.simulation.runFor(millis);
    List.of(1, 2).forEach(id -> cluster.process(id).pause());
    cluster.simulation.runFor(330_000);
    List.of(1, 2).forEach(id -> cluster.process(id).resume());
    if (away.equals("kill")) cluster.start(3);
    else cluster.process(3).resume();
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
    cluster.passLead(0, 3);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  /** Seed 5020360 had one of 238 ms. Each is too short to tell from jitter. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void shortSleepsOfAllMachinesCount(int sleeps) {
    cluster.simulation.runFor(15_000);
    sendFirst();
    for (int i = 0; i < sleeps; i++) suffer("suspension", 238);
    waitUntil(300_020);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  @Test
  void withAnOldIdTwoShortRestartsRefuseNoResend() {
    tag = AttemptTag.ANY;
    long first = sendAsBeforeFormat9();
    suffer("restart", 10_000);
    suffer("restart", 10_000);

    assertThat(send("resend")).isEqualTo(first);
  }

  @Test
  void withAnOldIdAnEmptiedReplicaDoesNotHideAnOutage() {
    tag = AttemptTag.ANY;
    sendAsBeforeFormat9();
    suffer("restart", 330_000);
    cluster.wipe(3);
    cluster.start(3);
    cluster.simulation.runFor(30_000);
    cluster.passLead(0, 3);

    var next = begin("next");
    cluster.simulation.runFor(5_000);

    assertThat(next).isCompletedExceptionally();
  }

  @Test
  void aLeaderThatSleptWithItsWallClockWhileTheOthersRestartedCountsTheirTime() {
    cluster.passLead(0, 1);
    sendFirst();
    cluster.process(1).suspend();
    cluster.kill(2, 3);
    cluster.simulation.runFor(330_000);
    cluster.start(2, 3);
    cluster.process(1).resume();
    cluster.awaitReady();
    cluster.simulation.runFor(15_000);
    cluster.process(1).jumpWallClock(330_000);
    cluster.passLead(0, 1);

    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  private void restartAndLeaveTwoClocksThatDiffer(long outageMillis, int wrong, int hours) {
    suffer("restart", outageMillis);
    send("other", new DedupKey(9, 9, tag));
    cluster.process(wrong).jumpWallClock(hours * HOUR_MILLIS);
    cluster.simulation.runFor(5_000);
    cluster.kill(wrong == 2 ? 3 : 2);
    cluster.simulation.runFor(20_000);
  }

  private void setMostClocksBack(long millis) {
    for (int id = 1; id <= 2; id++) {
      cluster.setWallClockBy(id, -millis);
      cluster.simulation.runFor(3_000);
    }
  }

  private void assertIdLastsFiveMinutes(long first) {
    waitUntil(299_000);
    assertThat(send("resend")).isEqualTo(first);
    waitUntil(301_000);
    assertThat(cluster.refusal(begin("next"))).isEqualTo(Refusal.OVERTAKEN);
  }

  private void restartWithAWallClockBehind(IntConsumer stop) {
    cluster.process(1).jumpWallClock(-HOUR_MILLIS);
    cluster.simulation.runFor(2_000);
    send("other", new DedupKey(9, 9, tag));
    stop.accept(1);
    cluster.start(1);
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
    cluster.passLead(0, 1);
  }

  /** Such a key has no reading of the clocks. The sends after it come through this build. */
  private long sendAsBeforeFormat9() {
    long first = sendFirst();
    tag = AttemptTag.NAMED;
    return first;
  }

  private void suffer(String outage, long millis) {
    cluster.simulation.runFor(2_000);
    int[] ids = IntStream.rangeClosed(outage.equals("majority") ? 2 : 1, 3).toArray();
    boolean isFrozen = outage.equals("pause") || outage.equals("suspension");
    for (int id : ids) {
      if (!isFrozen) cluster.kill(id);
      else if (outage.equals("pause")) cluster.process(id).pause();
      else cluster.process(id).suspend();
    }
    cluster.simulation.runFor(millis);
    for (int id : ids) {
      // As a machine that wakes sets its wall clock right.
      if (outage.equals("suspension")) cluster.process(id).jumpWallClock(millis);
      if (isFrozen) cluster.process(id).resume();
      else cluster.start(id);
    }
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
  }

  private long sendFirst() {
    long first = send("first");
    sentMillis = cluster.simulation.nowMillis();
    return first;
  }

  private void waitUntil(long ageMillis) {
    cluster.simulation.runFor(sentMillis + ageMillis - cluster.simulation.nowMillis());
  }

  private long send(String body) {
    return send(body, key());
  }

  private long send(String body, DedupKey key) {
    return cluster.finish(begin(body, key)).sequence(0);
  }

  private CompletableFuture<Reply.Sent> begin(String body) {
    return begin(body, key());
  }

  private CompletableFuture<Reply.Sent> begin(String body, DedupKey key) {
    return cluster.call(1, queue, sendOf(body, key));
  }

  private static Call.Send sendOf(String body, DedupKey key) {
    return new Call.Send(List.of(new Call.Outgoing(key, 0, 0, Bytes.utf8(body))));
  }

  private DedupKey key() {
    return new DedupKey(5, 6, tag);
  }
}
