package com.tidewell.tideq.queue.cleanup;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static com.tidewell.tideq.queue.TestQueue.receipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweeperTest {
  private static final long PAST_RETIREMENT_MILLIS = 400_000;

  private final SimulatedShards shards = new SimulatedShards(2);
  private final Simulation simulation = shards.simulation;
  private final TestQueue queue = shards.queue(STANDARD);

  @Test
  void bodiesGoPromptlyAndRecordsAfterFiveMinutes() {
    queue.send(numbered("m", 100));
    var messages = queue.receiveAll(60);
    queue.deleteAll(messages);

    simulation.runFor(2000);
    assertThat(queue.heldBytes()).isZero();
    simulation.runFor(290_000);
    assertThat(queue.delete(messages.getFirst())).isEqualTo(Verdict.OK);
    simulation.runFor(100_000);
    assertThat(queue.recordKeys()).isEmpty();
    assertThat(queue.delete(messages.getFirst())).isEqualTo(Verdict.FORGOTTEN);
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
  }

  /** A state store that was ahead of its stream may have as gone what the copy must bring back. */
  @Test
  void bodiesWaitForTheCopyThatAnEarlierReleaseBeganAfterALoss() {
    queue.send(numbered("m", 100));
    long held = queue.heldBytes();
    var messages = queue.receiveAll(60);
    queue.deleteAll(messages.subList(0, 10));
    shards.awaitingCopy.add(queue.part.subject());

    simulation.runFor(PAST_RETIREMENT_MILLIS);
    assertThat(queue.heldBytes()).isEqualTo(held);

    shards.awaitingCopy.clear();
    simulation.runFor(2000);
    assertThat(queue.heldBytes()).isLessThan(held);
  }

  /** Each takes a read of the disk, on the loop of every replica. */
  @Test
  void queuesWhoseRecordsComeDueTogetherAreSweptAFewDozenAtATime() {
    var queues = IntStream.range(0, 600).mapToObj(_ -> shards.queue(STANDARD)).toList();
    queues.forEach(each -> each.send("job"));
    var received = queues.stream().map(each -> receipt(each.receiveOne(600))).toList();
    for (int i = 0; i < queues.size(); i++)
      queues.get(i).start(new Call.Delete(List.of(received.get(i))), _ -> {});
    simulation.runFor(299_000);

    long left = queues.size();
    for (int step = 0; step < 1_000; step++) {
      simulation.runFor(5);
      long before = left;
      left = queues.stream().filter(each -> !each.recordKeys().isEmpty()).count();
      assertThat(before - left).isLessThanOrEqualTo(64);
    }
    assertThat(left).isZero();
  }

  @Test
  void stuckMessagePinsOnlyItself() {
    queue.send("stuck");
    var stuck = queue.receiveOne(3600);
    queue.send(numbered("m", 300));
    queue.drain();
    queue.send("waiting");
    simulation.runFor(PAST_RETIREMENT_MILLIS);

    assertThat(queue.heldBytes()).isEqualTo("stuck".length() + "waiting".length());
    assertThat(queue.recordKeys()).containsExactly(stuck.sequence());
    shards.restartAll();
    assertThat(queue.tally()).isEqualTo(new Tally(1, 1, 0));
    assertThat(queue.drain()).containsExactly("waiting");
    assertThat(queue.delete(stuck)).isEqualTo(Verdict.OK);
  }

  @Test
  void slowWorkersOnOldMessagesDoNotHoldBackTheReleaseOfNewOnes() {
    queue.send(numbered("slow", 5000));
    var slow = queue.receiveAll(3600);
    queue.send(numbered("quick", 20_000));
    var quick = queue.receiveAll(3600);
    for (int i = 0; i < slow.size(); i++) {
      var delete = new Call.Delete(List.of(receipt(slow.get(i))));
      simulation.afterMillis(2L * i, () -> queue.start(delete, _ -> {}));
    }
    queue.deleteAll(quick);
    simulation.runFor(5000);

    assertThat(queue.heldBytes()).isLessThan(5000L * "slow4999".length());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 1005, 1020, 300_500})
  void sweepResumesAfterAPowerCutAt(int millis) {
    queue.send(numbered("m", 200));
    queue.drain();
    queue.send(numbered("purged", 9000));
    queue.receive(10, 3600);
    queue.purge();
    queue.send("survivor");
    simulation.runFor(millis);
    shards.restartAll();

    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));
    simulation.runFor(PAST_RETIREMENT_MILLIS);
    assertThat(queue.heldBytes()).isEqualTo("survivor".length());
    assertThat(queue.recordKeys()).isEmpty();
    assertThat(queue.drain()).containsExactly("survivor");
  }

  @Test
  void purgeThatWasCutOffAfterItsMarkIsFinishedByARetryInDoubt() {
    queue.send("old");
    var stream = shards.local(shards.leader(queue.part.shard()), queue.part.shard()).stream();
    var first = new Stream.Key(1, 1, AttemptTag.doubtful(1, 1));
    var _ =
        shards.simulation.<StreamOutcome>await(done ->
            stream.mark(
                queue.part.subject(),
                queue.version,
                first,
                null,
                true,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                done));
    queue.send("new");

    var retry = queue.call(new Call.Purge(new DedupKey(1, 1, AttemptTag.doubtful(2, 2))));

    assertThat(retry)
        .isEqualTo(new Reply.Purged(Reply.Purged.Standing.POSSIBLY_OWN, first.attempt()));
    assertThat(queue.drain()).containsExactly("new");
  }

  @Test
  void latePurgeRetryLeavesNewerSends() {
    queue.send("old");
    var purge = new Call.Purge(queue.freshKey());
    queue.call(purge);
    queue.send("new");
    shards.failOver(0);
    queue.call(purge);

    assertThat(queue.drain()).containsExactly("new");
  }

  @Test
  void retentionTakesMessagesInEveryStateWithNoCallToPromptIt() {
    queue.configure(new Rules(false, 60, 100, null));
    queue.send("in flight", "visible");
    var message = queue.receiveOne(600);
    queue.sendDelayed("delayed", 600);
    simulation.runFor(30_000);
    queue.send("young");
    assertThat(queue.call(new Call.Count()).oldestAgeMillis()).isBetween(30_000L, 31_000L);

    simulation.runFor(35_000);
    assertThat(queue.heldBytes()).isEqualTo("young".length());
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));
    assertThat(queue.delete(message)).isEqualTo(Verdict.STALE_RECEIPT);
  }

  @Test
  void shorterRetentionExpiresAtOnceAndALongerOneBringsNothingBack() {
    queue.send("old");
    simulation.runFor(70_000);
    queue.configure(new Rules(false, 60, 100, null));
    assertThat(queue.receive(1, 30)).isEmpty();

    queue.configure(STANDARD);
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void droppedQueueLeavesNoBodiesAndNoRecords() {
    queue.send(numbered("m", 100));
    queue.deleteAll(queue.receive(10, 60));
    queue.receive(10, 60);
    queue.call(new Call.Drop());
    simulation.runFor(PAST_RETIREMENT_MILLIS);

    assertThat(queue.heldBytes()).isZero();
    assertThat(queue.recordKeys()).isEmpty();
  }

  /** A restart in the midst of the cleanup leaves markers as 0.1.0 did: listed, with no leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startListsNoDroppedQueueAndLateCallsReviveNone(boolean restartsAtOnce) {
    var dropped = new ArrayList<TestQueue>();
    for (int i = 0; i < 50; i++) {
      var temporary = shards.queue(STANDARD);
      if (i % 2 == 0) temporary.send("held", "waiting");
      if (i % 2 == 0) temporary.receiveOne(60);
      dropped.add(temporary);
    }
    dropped.forEach(temporary -> temporary.call(new Call.Drop()));
    if (restartsAtOnce) shards.restartAll();
    simulation.runFor(20_000);
    shards.restartAll();
    simulation.runFor(5_000);
    assertOnlyTheLiveQueueIsListed();

    var stale = new Reply.Refused(Refusal.STALE_ROUTE);
    for (var temporary : dropped) {
      assertThat(temporary.reply(new Call.Configure(STANDARD))).isEqualTo(stale);
      assertThat(temporary.reply(new Call.Send(List.of(temporary.outgoing("late", 0, 0)))))
          .isEqualTo(stale);
      assertThat(temporary.reply(new Call.Count())).isEqualTo(stale);
      temporary.call(new Call.Drop());
      assertThat(temporary.heldBytes()).isZero();
    }
    simulation.runFor(5_000);
    assertOnlyTheLiveQueueIsListed();
  }

  private void assertOnlyTheLiveQueueIsListed() {
    for (int node : shards.nodes.ids()) {
      assertThat(shards.local(node, 0).state().spacesFrom(0, 1_000).toLongArray())
          .containsExactly(Spaces.profile(queue.part.subject()));
    }
  }

  @Test
  void sweptShardWritesNothingMore() {
    queue.send("done", "waiting");
    queue.delete(queue.receiveOne(30));
    simulation.runFor(PAST_RETIREMENT_MILLIS);
    var leader = shards.local(shards.leader(0), 0);
    long streamIndex = leader.stream().replica().appliedIndex();
    long stateIndex = leader.state().replica().appliedIndex();

    simulation.runFor(PAST_RETIREMENT_MILLIS);
    assertThat(leader.stream().replica().appliedIndex()).isEqualTo(streamIndex);
    assertThat(leader.state().replica().appliedIndex()).isEqualTo(stateIndex);
  }

  @Test
  void replicaRebuiltFromSnapshotsLeadsWithExactCounts() {
    queue.send(numbered("m", 100));
    var messages = queue.receiveAll(3600);
    queue.deleteAll(messages.subList(10, 90));
    queue.send("waiting");
    queue.sendDelayed("delayed", 900);
    simulation.runFor(PAST_RETIREMENT_MILLIS);
    int rebuilt = shards.nodes.followers(SimulatedShards.stateGroup(0)).getFirst();
    shards.nodes.wipe(rebuilt);
    shards.nodes.restart(rebuilt);
    simulation.runFor(20_000);
    shards.steer(SimulatedShards.stateGroup(0), rebuilt);

    assertThat(queue.tally()).isEqualTo(new Tally(1, 20, 1));
    assertThat(queue.drain()).containsExactly("waiting");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void recordIsRetiredOnTimeThoughOlderMessagesWereDeletedLately(int count) {
    queue.send(numbered("slow", count));
    var slow = queue.receiveAll(3600);
    queue.send("quick");
    var quick = queue.receiveOne(3600);
    queue.delete(quick);
    simulation.runFor(280_000);
    queue.deleteAll(slow);

    simulation.runFor(85_000);

    assertThat(queue.recordKeys()).hasSize(count).doesNotContain(quick.sequence());
  }
}
