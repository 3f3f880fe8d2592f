package com.tidewell.tideq.queue.lease;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final int BODY_BYTES = 10_000;
  private static final int FOR_ONE = Allowance.bytesFor(BODY_BYTES);
  private static final Allowance TINY = new Allowance(2_000, false);

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(STANDARD);

  @Test
  void aReceiveWithoutRoomClaimsNothingAndLearnsWhatItNeeds() {
    queue.send(Collections.nCopies(3, "x".repeat(BODY_BYTES)));
    var receive = queue.receiveCall(10, 30, 0);

    assertThat(queue.call(receive.within(new Allowance(2 * FOR_ONE, false))))
        .isEqualTo(Reply.Messages.needing(3 * FOR_ONE));
    assertThat(queue.tally()).isEqualTo(new Tally(3, 0, 0));

    assertThat(queue.call(receive.within(new Allowance(3 * FOR_ONE, false))).messages())
        .hasSize(3)
        .allMatch(message -> message.receiveCount() == 1);
  }

  @Test
  void aCompressedBodyCountsAtItsFullSize() {
    sendCompressed(3);
    var receive = queue.receiveCall(10, 30, 0);
    var forTwo = new Allowance(2 * FOR_ONE + 200, true);

    assertThat(queue.call(new Call.Get(1).within(TINY)).neededBytes()).isGreaterThan(FOR_ONE);
    assertThat(queue.call(receive.within(new Allowance(FOR_ONE, true))).neededBytes())
        .isGreaterThan(FOR_ONE);
    assertThat(queue.call(receive.within(forTwo)).messages()).hasSize(2);
    assertThat(queue.tally()).isEqualTo(new Tally(1, 2, 0));
    assertThat(queue.receiveOne(30).receiveCount()).isEqualTo(1);
  }

  @Test
  void aReplayWithTheSameRoomLeavesNoMessageHiddenForNobody() {
    sendCompressed(3);
    var receive = queue.receiveCall(10, 30, 0);
    var forTwo = new Allowance(2 * FOR_ONE + 200, true);
    queue.call(receive.within(forTwo));

    assertThat(queue.call(receive.again(0, true).within(forTwo)).messages()).hasSize(2);
    assertThat(queue.tally()).isEqualTo(new Tally(1, 2, 0));
  }

  @Test
  @KnownBug(
      "A receive that is retried just as a smaller node joins can get only some of its large messages")
  void norDoesOneWithLessRoom() {
    sendCompressed(3);
    var receive = queue.receiveCall(10, 30, 0);
    queue.call(receive);

    var again = queue.call(receive.again(0, true).within(new Allowance(2 * FOR_ONE + 200, true)));

    assertThat(queue.tally().inFlight()).isEqualTo(again.messages().size());
  }

  @Test
  void aLargeMessageSendsOnePollForRoomAndTheNextOnlyIfThatStaysAway() {
    var replies = new ArrayList<Reply>();
    var polls = new ArrayList<Call.Receive>();
    for (int i = 0; i < 5; i++) {
      var poll = queue.receiveCall(1, 30, 20_000);
      queue.start(
          poll.within(TINY),
          reply -> {
            replies.add(reply);
            polls.add(poll);
          });
    }
    queue.send("x".repeat(BODY_BYTES));

    shards.simulation.runUntil(() -> !replies.isEmpty());
    assertThat(replies).containsExactly(Reply.Messages.needing(FOR_ONE));
    shards.simulation.runUntil(() -> replies.size() > 1);
    assertThat(replies).hasSize(2);

    var again = polls.getLast().again(1, false).within(new Allowance(FOR_ONE, false));
    assertThat(queue.call(again).messages()).hasSize(1);
  }

  @Test
  void aCrowdThatReadsOneQueuesLargeMessageIsRefusedAndItsNeighbourIsNot() {
    var neighbour = shards.queue(STANDARD);
    queue.send("x".repeat(1 << 20));
    neighbour.send("y".repeat(1 << 20));
    var replies = new ArrayList<Reply>();
    for (int i = 0; i < 100; i++) queue.start(new Call.Get(1), replies::add);

    assertThat(neighbour.call(new Call.Get(1)).messages()).hasSize(1);
    shards.simulation.runUntil(() -> replies.size() == 100);
    assertThat(replies).contains(new Reply.Refused(Refusal.OVERLOADED));
    assertThat(queue.call(new Call.Get(1)).messages()).hasSize(1);
  }

  private void sendCompressed(int count) {
    var out = new Encoder(64).u8(Payloads.COMPRESSED).fixed64(0).fixed64(0).number(1).number(1);
    var payload = out.text("").text("").text("").number(0).number(BODY_BYTES).toBytes();
    for (int i = 0; i < count; i++)
      queue.sendAll(List.of(new Call.Outgoing(queue.freshKey(), 0, 0, payload)));
  }
}
