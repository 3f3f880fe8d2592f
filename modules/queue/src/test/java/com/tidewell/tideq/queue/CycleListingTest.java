package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two queues that are each other's dead-letter queue. */
class CycleListingTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue first = shards.queueOn(0, STANDARD);
  private final TestQueue second = shards.queueOn(1, STANDARD);

  private void beginAMoveWhoseReplyIsLost() {
    first.deadLetterTo(second.part, 1);
    first.send("round");
    shards.courierLosesReplies = true;
    for (int i = 0; i < 2; i++) first.receive(1, 0);
  }

  @Test
  void messageThatComesRoundBeforeItsMoveHasEndedIsListedOnce() {
    second.deadLetterTo(first.part, 1);
    beginAMoveWhoseReplyIsLost();

    for (int i = 0; i < 2; i++) second.receive(1, 0);

    assertThat(first.list()).hasSizeLessThan(2);
  }

  @Test
  void copyFarBehindIsFoundAndAMessageThatHasNotArrivedStaysListed() {
    second.deadLetterTo(first.part, 1);
    beginAMoveWhoseReplyIsLost();
    first.send("stuck");
    for (int i = 0; i < 2; i++) first.receive(1, 0);
    first.send(TestQueue.numbered("filler", 60_000));
    second.receive(1, 0);
    second.receive(1, 600);
    shards.simulation.runFor(100);
    shards.courierIsCut = true;

    var listed = first.list();

    assertThat(listed).hasSize(60_002);
    assertThat(listed.getFirst())
        .returns(2L, Reply.Listed::sequence)
        .returns(Message.State.IN_FLIGHT, Reply.Listed::state);
    assertThat(listed.getLast().origin()).isNotNull();
  }

  @Test
  void laterPartOfAWideQueueListsNoLeavingMessageWithoutItsTargetsWord() {
    beginAMoveWhoseReplyIsLost();
    var pages = new ArrayList<Reply>();

    first.start(new Call.ListMessages(0, 10, /* followsDeadLetters= */ true), pages::add);
    shards.simulation.runFor(300);
    assertThat(pages).isEmpty();
    shards.courierLosesReplies = false;
    shards.simulation.runFor(100);

    assertThat(first.list()).as("its move has not ended").hasSize(1);
    assertThat(pages).containsExactly(new Reply.Listing(List.of(), 0, 1));
  }
}
