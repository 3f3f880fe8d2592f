package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.body;
import static com.tidewell.tideq.stream.SimulatedStream.message;
import static com.tidewell.tideq.stream.SimulatedStream.messages;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.Stream.Numbered;
import com.tidewell.tideq.stream.Stream.Range;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Failed;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamWritesTest {
  private static final long ORDERS = 7;

  private final SimulatedStream cluster = new SimulatedStream(1);

  @Test
  void eachSubjectIsNumberedFromOneAndEveryReplicaIsTold() {
    cluster.leader();
    var told = new ArrayList<String>();
    int follower = cluster.follower();
    cluster
        .on(follower)
        .listen(
            new Stream.Listener() {
              @Override
              public void appended(
                  long subject, long sequence, long timeMillis, long tag, int bodyBytes) {
                cluster
                    .on(follower)
                    .read(
                        subject,
                        sequence,
                        body -> told.add(subject + "/" + sequence + " " + body(tag).equals(body)));
              }

              @Override
              public void reloaded() {
                told.add("reloaded");
              }
            });

    assertThat(cluster.append(follower, 7, messages(1, 2)))
        .containsExactly(new Done(1, false), new Done(2, false));
    assertThat(cluster.append(follower, 8, messages(1, 1))).containsExactly(new Done(1, false));
    cluster.simulation.runFor(100);

    assertThat(told).containsExactly("7/1 true", "7/2 true", "8/1 true");
  }

  @Test
  void keysOutliveReleaseRestartAndTheRebuildingOfTheLeader() {
    var originals = cluster.appendAll(ORDERS, 1, 10_000);
    cluster.thinOut(ORDERS, 1, 10_000, 2);
    cluster.release(ORDERS, 1, 10_000);
    var expected = originals.stream().map(done -> new Done(done.sequence(), true)).toList();

    cluster.nodes.ids().forEach(cluster.nodes::powerCut);
    cluster.nodes.ids().forEach(cluster.nodes::restart);
    assertThat(cluster.appendAll(ORDERS, 1, 10_000)).isEqualTo(expected);

    int rebuilt = cluster.follower();
    cluster.nodes.wipe(rebuilt);
    cluster.nodes.restart(rebuilt);
    cluster.makeLeader(rebuilt);
    assertThat(cluster.appendAll(ORDERS, 1, 10_000)).isEqualTo(expected);
    assertThat(cluster.held(rebuilt, ORDERS)).isEmpty();
  }

  @Test
  void aKeyThatNeverCommittedDoesNotSwallowItsRetry() {
    int old = cluster.leader();
    cluster.nodes.isolate(old);
    assertThat(cluster.append(old, ORDERS, messages(1, 50))).allMatch(Failed.class::isInstance);
    cluster.leader();
    cluster.nodes.heal();

    assertThat(cluster.appendAll(ORDERS, 1, 50)).noneMatch(Done::duplicate);
    for (int node : cluster.nodes.ids()) cluster.assertHoldsIntact(node, ORDERS, 50);
  }

  @Test
  void racingCopiesOfASendMakeOneMessage() {
    cluster.appendAll(8, 1, 1);
    var outcomes = new ArrayList<StreamOutcome>();
    for (int node : cluster.nodes.ids()) {
      cluster.catchUp(node);
    }
    for (int node : cluster.nodes.ids()) {
      cluster
          .nodes
          .get(node)
          .loop()
          .execute(() ->
              cluster
                  .on(node)
                  .append(ORDERS, 1, messages(1, 1), Replica.NO_DEADLINE, outcomes::addAll));
    }
    cluster.simulation.runUntil(() -> outcomes.size() == 3);

    assertThat(outcomes)
        .containsExactlyInAnyOrder(new Done(1, false), new Done(1, true), new Done(1, true));
  }

  @Test
  void aQuietStreamForgetsItsKeysFreesTheirMemoryAndThenWritesNothing() {
    cluster.appendAll(ORDERS, 1, 6_000);
    cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS - 15_000);
    assertThat(cluster.appendAll(ORDERS, 1, 1)).containsExactly(new Done(1, true));

    cluster.simulation.runFor(120_000);
    for (int node : cluster.nodes.ids()) assertThat(cluster.on(node).dedupBytes()).isZero();
    long applied = cluster.on(1).replica().appliedIndex();
    cluster.simulation.runFor(120_000);

    assertThat(cluster.on(1).replica().appliedIndex()).isEqualTo(applied);
    assertThat(cluster.appendAll(ORDERS, 1, 1)).containsExactly(new Done(6_001, false));
  }

  @Test
  void aRestartOfAQuietStreamKeepsAKeyLittleLongerThanItsWindow() {
    cluster.appendAll(ORDERS, 1, 1);
    for (int restart = 0; restart < 3; restart++) {
      cluster.simulation.runFor(55_000);
      cluster.nodes.ids().forEach(cluster.nodes::restart);
    }
    cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS - 3 * 55_000 + 3 * 21_000);

    assertThat(cluster.appendAll(ORDERS, 1, 1)).containsExactly(new Done(2, false));
  }

  @Test
  void aRetriedMarkDoesNotReachNewerMessages() {
    cluster.appendAll(ORDERS, 1, 3);
    assertThat(mark(1, 1)).isEqualTo(new Done(3, false));
    cluster.appendAll(ORDERS, 4, 5);

    assertThat(mark(1, 1)).isEqualTo(new Done(3, true));
    assertThat(mark(1, 2)).isEqualTo(new Done(5, false));
  }

  @Test
  void aFenceRefusesOlderVersionsButStillAnswersTheirRetries() {
    cluster.appendAll(ORDERS, 1, 1);
    StreamOutcome fenced =
        cluster.call(cluster.leader(), (stream, done) -> stream.fence(ORDERS, 2, done));
    cluster.<StreamOutcome>call(cluster.leader(), (stream, done) -> stream.fence(ORDERS, 1, done));

    assertThat(fenced).isEqualTo(new Done(1, false));
    assertThat(cluster.append(cluster.leader(), ORDERS, messages(1, 2)))
        .containsExactly(new Done(1, true), Refused.STALE_VERSION);
    assertThat(mark(1, 9)).isEqualTo(Refused.STALE_VERSION);
    assertThat(mark(2, 9)).isEqualTo(new Done(1, false));
  }

  @Test
  void aSealRefusesNewWritesButNotThoseThatCameBeforeIt() {
    cluster.appendAll(ORDERS, 1, 1);
    assertThat(move(5, 10, 20, 20, 15))
        .containsExactly(
            new Done(2, false), new Done(3, false), new Done(0, true), new Done(0, true));
    assertThat(move(6, 1)).containsExactly(new Done(4, false));
    cluster.<StreamOutcome>call(cluster.leader(), (stream, done) -> stream.seal(ORDERS, done));
    cluster.nodes.ids().forEach(cluster.nodes::restart);

    assertThat(move(5, 20, 21)).containsExactly(new Done(0, true), Refused.SEALED);
    assertThat(cluster.append(cluster.leader(), ORDERS, messages(1, 2)))
        .containsExactly(new Done(1, true), Refused.SEALED);
    assertThat(mark(1, 9)).isEqualTo(Refused.SEALED);
  }

  @Test
  void aReleaseSparesLaterMessagesAndOtherSubjects() {
    cluster.appendAll(ORDERS, 1, 3);
    cluster.appendAll(8, 1, 3);
    var everything = List.of(new Range(ORDERS, 1, Long.MAX_VALUE));
    cluster.<StreamOutcome>call(
        cluster.leader(), (stream, done) -> stream.release(everything, 90, done));
    cluster.appendAll(ORDERS, 4, 4);
    cluster.release(ORDERS, 1, 3);

    int leader = cluster.leader();
    assertThat(cluster.read(leader, ORDERS, 3)).isNull();
    assertThat(cluster.on(leader).releasedThrough(ORDERS)).isEqualTo(3);
    assertThat(cluster.on(leader).heldBytes(ORDERS)).isEqualTo(body(4).length());
    assertThat(cluster.on(leader).reliedOn()).isEqualTo(90);
    cluster.assertHoldsIntact(leader, 8, 3);
  }

  @Test
  void oneFullDedupWindowRefusesNewKeysEverywhereButAnswersRetriesAndRecovers() {
    int small = cluster.follower();
    cluster.dedupLimitBytes.put(small, 60_000L);
    cluster.nodes.restart(small);
    cluster.catchUp(small);
    long name = 1;
    while (!cluster
        .append(cluster.leader(), ORDERS, messages(name, name + 49))
        .contains(Refused.WINDOW_FULL)) {
      name += 50;
      assertThat(name).isLessThan(10_000);
      cluster.simulation.runFor(20);
    }

    var retryAndNew = List.of(message(1), message(name));
    for (int second = 0; second < 5; second++) {
      for (int node : cluster.nodes.ids()) {
        assertThat(cluster.append(node, ORDERS, retryAndNew))
            .containsExactly(new Done(1, true), Refused.WINDOW_FULL);
      }
      cluster.simulation.runFor(1_000);
    }
    cluster.assertHoldsIntact(small, ORDERS, (int) name - 1);

    cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS + 20_000);
    assertThat(cluster.appendAll(ORDERS, name, name)).containsExactly(new Done(name, false));
  }

  @Test
  void twoFullDisksRefuseNewMessagesEverywhereButAnswerRetriesAndRecover() {
    for (int small : List.of(cluster.follower(), cluster.leader())) {
      cluster.nodes.disk(small).setCapacity(2 << 20);
      cluster.nodes.restart(small);
    }
    cluster.simulation.runFor(3_000);
    long name = 1;
    // A first refusal can pass, when dead records are freed just after it.
    for (int refusalsInARow = 0; refusalsInARow < 30; ) {
      var outcomes = cluster.append(cluster.leader(), ORDERS, messages(name, name + 9));
      refusalsInARow = outcomes.contains(Refused.DISK_FULL) ? refusalsInARow + 1 : 0;
      if (refusalsInARow == 0) name += 10;
      assertThat(name).isLessThan(10_000);
      cluster.simulation.runFor(100);
    }

    var retryAndNew = List.of(message(1), message(name));
    for (int node : cluster.nodes.ids()) {
      assertThat(cluster.append(node, ORDERS, retryAndNew))
          .containsExactly(new Done(1, true), Refused.DISK_FULL);
    }
    assertThat(move(5, 1)).containsExactly(Refused.DISK_FULL);

    cluster.thinOut(ORDERS, 1, name - 1, 2);
    cluster.simulation.runFor(60_000);
    assertThat(cluster.appendAll(ORDERS, name, name)).containsExactly(new Done(name, false));
  }

  /** After 5 s behind it is offered snapshots, and no longer entries. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 8_000, 20_000})
  void anExhaustedReplicaTakesTheLittleThatItLacksOnceNothingCommitsWithoutIt(long behindMillis) {
    int small = cluster.follower();
    int leader = cluster.leader();
    cluster.appendAll(ORDERS, 1, 5);
    cluster.simulation.runFor(3_000);
    cluster.nodes.disk(small).leaveFree(170 << 10);
    cluster.simulation.runFor(1_000);
    cluster.appendAll(ORDERS, 6, 10);
    cluster.simulation.runFor(behindMillis);
    assertThat(cluster.on(small).last(ORDERS)).isEqualTo(5);

    cluster.nodes.crash(leader);
    cluster.simulation.runFor(5_000);

    assertThat(cluster.on(small).last(ORDERS)).isEqualTo(10);
    cluster.release(ORDERS, 1, 10);
    assertThat(cluster.on(cluster.leader()).releasedThrough(ORDERS)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 10000", "2, 0", "3, 0", "4, 0", "5, 0", "6, 0", "7, 0", "8, 0"})
  void anExhaustedReplicaSpendsNothingOnMoreThanItCanHold(long seed, long behindMillis) {
    var cluster = new SimulatedStream(seed);
    int small = cluster.follower();
    int leader = cluster.leader();
    cluster.appendAll(ORDERS, 1, 5);
    cluster.simulation.runFor(3_000);
    cluster.nodes.disk(small).leaveFree(170 << 10);
    cluster.simulation.runFor(1_000);
    cluster.appendAll(ORDERS, 6, 3_000);
    cluster.simulation.runFor(behindMillis);
    long room = cluster.nodes.storage(small).roomBytes();

    cluster.nodes.crash(leader);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.nodes.storage(small).roomBytes()).isGreaterThan(room - (32 << 10));
  }

  @Test
  void aLeaderTooBusyForEntriesStillAnswersARetry() {
    var narrow = new SimulatedStream(1, RaftSettings.defaults().withBuffers(4_000, 4_000, 4_000));
    narrow.appendAll(ORDERS, 1, 1);
    var flood = new ArrayList<StreamOutcome>();

    List<StreamOutcome> outcomes =
        narrow.call(
            narrow.leader(),
            (stream, done) -> {
              for (long name = 10; name < 100; name++) {
                stream.append(
                    ORDERS, 1, List.of(message(name)), Replica.NO_DEADLINE, flood::addAll);
              }
              stream.append(ORDERS, 1, messages(1, 2), Replica.NO_DEADLINE, done);
            });

    assertThat(outcomes).containsExactly(new Done(1, true), new Failed(Proposal.Failure.BUSY));
  }

  private StreamOutcome mark(long version, long name) {
    return cluster.call(
        cluster.leader(),
        (stream, done) ->
            stream.mark(
                ORDERS, version, message(name).key(), null, true, 0, Replica.NO_DEADLINE, done));
  }

  private List<StreamOutcome> move(long source, long... numbers) {
    var moved = Arrays.stream(numbers).mapToObj(n -> new Numbered(n, message(n).draft())).toList();
    return cluster.call(
        cluster.leader(),
        (stream, done) -> stream.appendOnce(ORDERS, source, moved, Replica.NO_DEADLINE, done));
  }
}
