package com.tidewell.tideq.queue.lease;

import static com.tidewell.tideq.queue.MarkedPayloads.ALTERED;
import static com.tidewell.tideq.queue.MarkedPayloads.KEY_NO_LEADER_HAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Recipient;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.MarkedPayloads;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard claims nothing that its receive's gateway could neither show nor hand back unharmed. */
class UnreadableMessageTest {
  private static final int OLD = 1;
  private static final int NEW = 2;
  private static final Reply NO_KEY = new Reply.Refused(Refusal.KEY_MISSING);
  private static final Reply CHANGED = new Reply.Refused(Refusal.PAYLOAD_ALTERED);

  private final SimulatedShards shards = new SimulatedShards(3);
  private TestQueue queue = shards.queue(SimulatedShards.STANDARD);

  @Test
  void aGatewayWithoutTheKeyLeavesTheLastWorkersReceiptValid() {
    send(OLD, "a", 0);
    var last = queue.receiveOne(0);

    assertThat(queue.reply(receive(600, NEW))).isEqualTo(NO_KEY);

    assertThat(queue.delete(last)).isEqualTo(Verdict.OK);
  }

  @Test
  void soDoesAPayloadThatWasAlteredSince() {
    send(OLD, ALTERED, 0);
    var last = queue.receiveOne(0);

    assertThat(queue.reply(receive(600, OLD))).isEqualTo(CHANGED);

    assertThat(queue.delete(last)).isEqualTo(Verdict.OK);
  }

  @Test
  void itGetsWhatItCanReadAndOthersGetTheRestAtOnce() {
    for (int i = 0; i < 200; i++) send(OLD, "old", 0);
    send(NEW, "new", 0);

    assertThat(texts(receive(600, NEW))).containsExactly("new");

    assertThat(queue.call(receive(600, OLD, NEW)).messages())
        .hasSize(10)
        .allMatch(message -> message.receiveCount() == 1 && message.sequence() <= 10);
  }

  @Test
  void receivesGetBehindAnyNumberOfMessagesThatNobodyCanRead() {
    var lost = MarkedPayloads.under(KEY_NO_LEADER_HAS, "lost");
    queue.sendAll(
        Stream.generate(() -> new Call.Outgoing(queue.freshKey(), 0, 0, lost))
            .limit(1_500)
            .toList());
    send(NEW, "new", 0);

    assertThat(queue.reply(receive(600, NEW))).isEqualTo(NO_KEY);
    assertThat(texts(receive(600, NEW))).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 1"})
  void anAlteredMessageNeverBecomesADeadLetter(int visibilitySeconds, int maxReceiveCount) {
    var dead = shards.queue(SimulatedShards.STANDARD);
    queue.deadLetterTo(dead.part, maxReceiveCount);
    send(OLD, ALTERED, 0);

    for (int i = 0; i < 4; i++) {
      assertThat(queue.reply(receive(visibilitySeconds, OLD))).isEqualTo(CHANGED);
      shards.simulation.runFor(6_000);
    }

    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));
    assertThat(dead.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void anOrdinaryFirstDeliveryIsLeftToItsGatewayUnlessThatIsWary() {
    send(OLD, ALTERED, 0);
    assertThat(texts(receive(600, OLD))).containsExactly(ALTERED);

    send(OLD, ALTERED, 0);
    send(OLD, "sound", 0);
    var wary = new Recipient(0, ids(OLD), /* isWary= */ true);
    assertThat(texts(queue.receiveCall(1, 600, 0).to(wary))).containsExactly("sound");
  }

  @Test
  void aLeaderWithoutTheKeyMakesOnlyClaimsThatCanBeTakenBack() {
    send(KEY_NO_LEADER_HAS, "a", 0);
    var first = queue.call(receive(1, KEY_NO_LEADER_HAS)).messages().getFirst();
    shards.simulation.runFor(2_000);

    assertThat(queue.reply(receive(1, KEY_NO_LEADER_HAS))).isEqualTo(NO_KEY);

    assertThat(queue.delete(first)).isEqualTo(Verdict.OK);
  }

  @Test
  void aReceiveThatHasHandedAnAlteredMessageBackMayAskAgain() {
    send(OLD, ALTERED, 0);
    send(OLD, "sound", 0);
    var call = queue.receiveCall(1, 600, 0);
    var altered = queue.call(call.to(new Recipient(0, ids(OLD), false))).messages().getFirst();
    var receipt = new Receipt(altered.sequence(), altered.claim());
    var _ =
        queue.reply(
            new Call.ChangeVisibility(List.of(new Call.Change(receipt, Call.Change.UNREADABLE))));

    var wary = new Recipient(0, ids(OLD), /* isWary= */ true);
    assertThat(texts(call.to(wary))).containsExactly("sound");
    assertThat(texts(call.again(0, true).to(wary))).containsExactly("sound");
  }

  @Test
  void aRedeliveryThatItCannotMakeHoldsBackNoFirstDeliveryBesideIt() {
    send(KEY_NO_LEADER_HAS, "lapsed", 0);
    assertThat(texts(receive(1, KEY_NO_LEADER_HAS))).containsExactly("lapsed");
    shards.simulation.runFor(2_000);
    send(KEY_NO_LEADER_HAS, "waiting", 0);

    var reply = queue.reply(receive(600, KEY_NO_LEADER_HAS));

    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Messages.class,
            found -> assertThat(found.messages()).map(Message::sequence).containsExactly(2L));
  }

  @Test
  void itHoldsUpItsOwnFifoGroupAndNoOther() {
    queue = shards.queue(SimulatedShards.FIFO);
    send(OLD, "first", 1);
    send(NEW, "second", 1);
    send(NEW, "other", 2);

    assertThat(texts(receive(600, NEW))).containsExactly("other");
    assertThat(queue.reply(receive(600, NEW))).isEqualTo(NO_KEY);
    assertThat(texts(receive(600, OLD, NEW))).containsExactly("first", "second");
  }

  @Test
  void aLongPollIsToldAtOnceAndTheNextOneGetsTheMessage() {
    var replies = new ArrayList<Reply>();
    for (int key : List.of(OLD, NEW)) {
      queue.start(
          queue.receiveCall(1, 600, 20_000).to(new Recipient(0, ids(key), false)), replies::add);
      shards.simulation.runFor(100);
    }

    send(NEW, "a", 0);
    shards.simulation.runFor(200);

    assertThat(replies).hasSize(2).startsWith(NO_KEY);
    assertThat(((Reply.Messages) replies.getLast()).messages()).hasSize(1);
  }

  @Test
  void aReplayThroughAGatewayWithoutTheKeyLeavesTheLeaseAlone() {
    send(OLD, "a", 0);
    var first = receive(600, OLD);
    var held = queue.call(first).messages();

    assertThat(queue.reply(first.again(0, true).to(new Recipient(0, ids(NEW), false))))
        .isEqualTo(NO_KEY);

    assertThat(queue.call(first.again(0, true)).messages()).isEqualTo(held);
  }

  @Test
  void aReceiveThatHasMovedADeadLetterIsNotEmptyBesideIt() {
    queue.deadLetterTo(shards.queue(SimulatedShards.STANDARD).part, 1);
    send(NEW, "spent", 0);
    queue.receiveOne(0);
    send(OLD, "a", 0);

    assertThat(queue.reply(receive(600, NEW))).isEqualTo(NO_KEY);
  }

  private void send(int key, String text, long group) {
    var payload = MarkedPayloads.under(key, text);
    queue.sendAll(List.of(new Call.Outgoing(queue.freshKey(), 0, group, payload)));
  }

  private Call.Receive receive(int visibilitySeconds, int... keys) {
    return queue.receiveCall(10, visibilitySeconds, 0).to(new Recipient(0, ids(keys), false));
  }

  private List<String> texts(Call.Receive call) {
    return queue.call(call).messages().stream()
        .map(Message::payload)
        .map(MarkedPayloads::textOf)
        .toList();
  }

  private static Bytes ids(int... keys) {
    var out = new Encoder(0);
    for (int key : keys) out.fixed32(key);
    return out.toBytes();
  }
}
