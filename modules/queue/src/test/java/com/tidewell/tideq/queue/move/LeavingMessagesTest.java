package com.tidewell.tideq.queue.move;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts, listings and reads of a queue that has yet to hear how one of its moves has ended. */
class LeavingMessagesTest {
  private static final Reply UNAVAILABLE = new Reply.Refused(Refusal.UNAVAILABLE);

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue first = shards.queueOn(0, STANDARD);
  private final TestQueue second = shards.queueOn(1, STANDARD);

  private void beginAMove(String body) {
    first.deadLetterTo(second.part, 1);
    first.send(body);
    for (int i = 0; i < 2; i++) first.receive(1, 0);
  }

  private void beginAMoveWhoseReplyIsLost() {
    shards.losesRepliesToMoves = true;
    beginAMove("round");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letterThatItsTargetHasDeletedIsNotShown(boolean failsOver) {
    beginAMoveWhoseReplyIsLost();
    assertThat(second.drain()).containsExactly("round");
    if (failsOver) shards.failOver(0);

    assertThat(first.tally()).isEqualTo(Tally.EMPTY);
    assertThat(first.list()).isEmpty();
    assertThat(first.call(new Call.Get(1)).messages()).isEmpty();
    assertThat(first.ownTally()).as("its move has not ended").isEqualTo(new Tally(0, 1, 0));
  }

  @Test
  void onlyWhatWouldShowItIsRefusedWhileItsTargetIsSilent() {
    beginAMoveWhoseReplyIsLost();
    first.send("stays");
    shards.courierLosesReplies = true;

    for (var call : List.of(new Call.Count(), new Call.ListMessages(0, 10), new Call.Get(1)))
      assertThat(first.reply(call)).isEqualTo(UNAVAILABLE);
    assertThat(first.call(new Call.ListMessages(1, 10)).messages()).hasSize(1);
    assertThat(first.call(new Call.Get(2)).messages()).hasSize(1);
    assertThat(first.drain()).containsExactly("stays");
  }

  @Test
  void letterThatItsTargetHasDeletedIsInNoMetric() {
    first.configure(new Rules(false, 100, 1_000, null));
    beginAMoveWhoseReplyIsLost();
    assertThat(second.drain()).containsExactly("round");
    shards.simulation.runFor(85_000);

    assertThat(figuresOf(first))
        .singleElement()
        .returns(0L, Figures::inFlight)
        .returns(0L, Figures::oldestAgeMillis)
        .returns(0L, Figures::nearingRetention);
    assertThat(first.call(new Call.Count()).oldestAgeMillis()).isZero();
  }

  @Test
  void silentTargetCostsOnlyItsSourceItsMetrics() {
    var neighbour = shards.queueOn(0, STANDARD);
    beginAMoveWhoseReplyIsLost();
    shards.silentShards.add(1);
    long beganMillis = shards.simulation.nowMillis();

    assertThat(figuresOf(first, neighbour))
        .extracting(Figures::subject)
        .containsExactly(neighbour.part.subject());
    assertThat(shards.simulation.nowMillis() - beganMillis).isLessThan(1_500);
  }

  private List<Figures> figuresOf(TestQueue... queues) {
    var parts =
        Stream.of(queues).map(each -> new Call.Identified(each.part.subject(), Queue.NO_ID));
    return first.call(new Call.ReadFigures(parts.toList())).parts();
  }

  /** The source sees the same in both histories, and their counts differ. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countIsRefusedWhileItsTargetIsSilentAmidAMoveAndIsExactAfterwards(boolean hasArrived) {
    shards.losesRepliesToMoves = true;
    if (!hasArrived) shards.silentShards.add(1);
    beginAMove("round");
    assertThat(second.tally().visible()).isEqualTo(hasArrived ? 1 : 0);
    shards.courierIsCut = true;

    assertThat(first.reply(new Call.Count())).isEqualTo(UNAVAILABLE);

    shards.courierIsCut = false;
    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    assertThat(first.tally()).isEqualTo(Tally.EMPTY);
    assertThat(second.drain()).containsExactly("round");
  }

  @Test
  void newLeaderThatCannotReachTheTargetDoubtsItsPredecessorsMoves() {
    beginAMoveWhoseReplyIsLost();
    assertThat(second.drain()).containsExactly("round");
    shards.courierIsCut = true;

    shards.failOver(0);

    assertThat(first.reply(new Call.Count())).isEqualTo(UNAVAILABLE);
  }

  @Test
  void letterThatNeverLeftIsShownThoughItsTargetIsAway() {
    shards.courierIsCut = true;
    beginAMove("waits");

    assertThat(first.tally()).isEqualTo(new Tally(0, 1, 0));
    assertThat(first.list()).hasSize(1);
    assertThat(first.call(new Call.Get(1)).messages()).hasSize(1);
  }

  @Test
  void newLeadersShowALetterThatNeverLeft() {
    shards.courierIsCut = true;
    beginAMove("waits");
    shards.simulation.runFor(2_000);

    for (int i = 0; i < 2; i++) {
      shards.failOver(0);
      assertThat(first.reply(new Call.Count())).isInstanceOf(Reply.Counts.class);
      assertThat(first.tally()).isEqualTo(new Tally(0, 1, 0));
    }
  }

  @Test
  void newLeaderDoubtsALetterThatLeftOnceItsTargetWasBack() {
    shards.courierIsCut = true;
    beginAMoveWhoseReplyIsLost();
    shards.simulation.runFor(2_000);
    shards.courierIsCut = false;
    shards.simulation.runFor(2_000);
    assertThat(second.drain()).containsExactly("round");
    shards.courierIsCut = true;

    for (int i = 0; i < 2; i++) {
      shards.failOver(0);
      assertThat(first.reply(new Call.Count())).isEqualTo(UNAVAILABLE);
      shards.simulation.runFor(5_000);
    }
  }

  @Test
  void messageThatComesRoundACycleBeforeItsMoveHasEndedIsListedOnce() {
    second.deadLetterTo(first.part, 1);
    beginAMoveWhoseReplyIsLost();

    for (int i = 0; i < 2; i++) second.receive(1, 0);

    assertThat(first.list()).map(Reply.Listed::sequence).containsExactly(2L);
  }

  @Test
  void copyFarBehindIsListedOnceAndAMessageThatHasNotArrivedStaysListed() {
    second.deadLetterTo(first.part, 1);
    beginAMoveWhoseReplyIsLost();
    shards.largestBatch = 1;
    first.send("stuck");
    for (int i = 0; i < 2; i++) first.receive(1, 0);
    first.send(TestQueue.numbered("filler", 60_000));
    second.receive(1, 0);
    second.receive(1, 600);
    shards.simulation.runFor(100);

    var listed = first.list();

    assertThat(listed).hasSize(60_002);
    assertThat(listed.getFirst())
        .returns(2L, Reply.Listed::sequence)
        .returns(Message.State.IN_FLIGHT, Reply.Listed::state);
    assertThat(listed.getLast().origin()).isNotNull();
  }
}
