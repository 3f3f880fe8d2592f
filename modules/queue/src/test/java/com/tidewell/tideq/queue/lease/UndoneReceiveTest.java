package com.tidewell.tideq.queue.lease;

import static com.tidewell.tideq.queue.TestQueue.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Call.Change;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway does with a message that it cannot decrypt. */
class UndoneReceiveTest {
  private final SimulatedShards shards = new SimulatedShards(3);

  @Test
  void itNeverMakesADeadLetterEvenAcrossFailovers() {
    var queue = shards.queue(SimulatedShards.STANDARD);
    var dead = shards.queue(SimulatedShards.STANDARD);
    queue.deadLetterTo(dead.part, 1);
    queue.send("a");

    for (int i = 0; i < 3; i++) {
      assertThat(queue.changeVisibility(queue.receiveOne(600), Change.UNREADABLE))
          .isEqualTo(Verdict.OK);
      assertThat(queue.receive(10, 600)).isEmpty();
      shards.failOver(0);
      shards.simulation.runFor(6_000);
    }

    assertThat(queue.receiveOne(600).receiveCount()).isEqualTo(1);
    assertThat(dead.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void aRepeatUndoesNoOtherReceive() {
    var queue = shards.queue(SimulatedShards.STANDARD);
    queue.send("a");
    var _ = queue.receiveOne(0);
    var second = queue.receiveOne(600);

    assertThat(queue.changeVisibility(second, Change.UNSEEN)).isEqualTo(Verdict.OK);
    assertThat(queue.changeVisibility(second, Change.UNSEEN)).isEqualTo(Verdict.STALE_RECEIPT);

    shards.simulation.runFor(100);
    assertThat(queue.receiveOne(600).receiveCount()).isEqualTo(2);
  }

  @Test
  void aClaimThatWasReplayedKeepsItsLease() {
    var queue = shards.queue(SimulatedShards.FIFO);
    queue.sendToGroup(1, List.of("a"));
    var first = queue.call(new Call.Receive(1, 600, 0, 77, false)).messages().getFirst();
    var again = queue.call(new Call.Receive(1, 600, 0, 77, true)).messages().getFirst();

    assertThat(queue.changeVisibility(again, Change.UNREADABLE)).isEqualTo(Verdict.STALE_RECEIPT);

    shards.simulation.runFor(6_000);
    assertThat(queue.receive(10, 600)).isEmpty();
    assertThat(queue.delete(first)).isEqualTo(Verdict.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiveThatHasReleasedItsOwnClaimIsReplayedUntilItsWorkerChangesIt(boolean isFifo) {
    var queue = shards.queue(isFifo ? SimulatedShards.FIFO : SimulatedShards.STANDARD);
    queue.sendToGroup(isFifo ? 1 : 0, List.of("a"));
    var first = queue.call(new Call.Receive(1, 5, 0, 77, false)).messages().getFirst();
    var release =
        new Call.ChangeVisibility(
            List.of(new Change(TestQueue.receipt(first), 0)), AttemptStamp.OF_ITS_RECEIVE);

    for (int retry = 0; retry < 3; retry++) {
      assertThat(queue.call(release).verdicts()).containsExactly(Verdict.OK);
      assertThat(queue.tally().visible()).isOne();
      assertThat(queue.call(new Call.Receive(1, 5, 0, 77, true)).messages()).containsExactly(first);
    }

    assertThat(queue.changeVisibility(first, 600)).isEqualTo(Verdict.OK);
    assertThat(queue.call(release).verdicts()).containsExactly(Verdict.OVERTAKEN);
  }

  @Test
  void aFifoGroupWaitsForItsUnreadableMessage() {
    var queue = shards.queue(SimulatedShards.FIFO);
    queue.sendToGroup(1, List.of("a", "b"));
    var both = queue.receive(10, 600);

    assertThat(queue.changeVisibility(both.get(0), Change.UNREADABLE)).isEqualTo(Verdict.OK);
    assertThat(queue.changeVisibility(both.get(1), Change.UNSEEN)).isEqualTo(Verdict.OK);

    shards.simulation.runFor(1_000);
    assertThat(queue.receive(10, 600)).isEmpty();
    shards.simulation.runFor(5_000);
    assertThat(bodies(queue.receive(10, 600))).containsExactly("a", "b");
  }
}
