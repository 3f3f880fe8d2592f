package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What could go wrong because operations are reused, and their calls borrowed. */
class OperationsTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(STANDARD);
  private final List<String> answers = new ArrayList<>();

  @CanIgnoreReturnValue
  private Runnable start(String name, Call<?> call) {
    return shards.attempt(
        shards.leader(0),
        queue.part,
        queue.version,
        call,
        reply ->
            answers.add(
                reply instanceof Reply.Messages found
                    ? name + TestQueue.bodies(found.messages())
                    : name));
  }

  private Runnable poll(String name) {
    return start(name, queue.receiveCall(1, 300, 20_000));
  }

  @Test
  void pollsAreServedInOrderAndBeforeWatchesWhicheverOfThemLeave() {
    start("watch", Call.Receive.watch(20_000));
    var head = poll("head");
    var _ = poll("second");
    var middle = poll("middle");
    var _ = poll("fourth");
    var tail = poll("tail");
    List.of(head, middle, tail).forEach(Runnable::run);
    var _ = poll("late");

    for (var body : List.of("a", "b", "c", "d")) queue.send(body);
    shards.simulation.runFor(25_000);

    assertThat(answers).containsExactly("second[a]", "fourth[b]", "late[c]", "watch[]");
  }

  @Test
  void lapseWakesAPollThatCameAfterOneWithAShorterWait() {
    queue.send("job");
    queue.receiveOne(5);
    start("short", queue.receiveCall(1, 30, 1_000));
    var _ = poll("long");
    shards.simulation.runFor(5_100);

    assertThat(answers).containsExactly("short[]", "long[job]");
  }

  @Test
  void callThatIsCancelledWhileItsWriteIsUnderWayAnswersNoOtherCall() {
    queue.send("first", "second", "third");
    var held = queue.receiveOne(300);
    var change = new Call.Change(TestQueue.receipt(held), 600);

    poll("cancelled").run();
    start("cancelled change", new Call.ChangeVisibility(List.of(change))).run();
    var _ = poll("next");
    start("delete", new Call.Delete(List.of(TestQueue.receipt(held))));
    shards.simulation.runFor(1_000);

    assertThat(answers).containsExactly("next[third]", "delete");
    assertThat(queue.tally()).isEqualTo(new Tally(0, 2, 0));
  }

  @Test
  void batchGetsItsVerdictsInOrderThoughTheyAreDecidedInDifferentRounds() {
    queue.send("first", "second");
    var first = TestQueue.receipt(queue.receiveOne(300));
    var second = TestQueue.receipt(queue.receiveOne(300));
    var stale = new Receipt(second.sequence(), second.claim() - 1);

    var reply = queue.call(new Call.Delete(List.of(stale, first, new Receipt(9, 9), first)));

    assertThat(reply.verdicts())
        .containsExactly(Verdict.STALE_RECEIPT, Verdict.OK, Verdict.FORGOTTEN, Verdict.OK);
    assertThat(queue.tally()).isEqualTo(new Tally(0, 1, 0));
  }

  @Test
  void callThatIsCutShortThrowsAndHasDoneNothing() {
    queue.send("held", "waiting");
    var receipt = TestQueue.receipt(queue.receiveOne(300));
    var engine = shards.local(shards.leader(0), 0).engine();
    long never = Replica.NO_DEADLINE;
    for (var call :
        List.<Call<?>>of(
            new Call.Send(List.of(queue.outgoing("a", 0, 0), queue.outgoing("b", 0, 0))),
            new Call.Delete(List.of(receipt, receipt)),
            queue.receiveCall(1, 30, 0))) {
      var whole = call.toBytes();
      for (int length = 0; length < whole.length(); length++) {
        var cut = new Decoder(whole.slice(0, length));
        assertThatThrownBy(() ->
                engine.handle(
                    queue.part.subject(), queue.version, never, never, cut, _ -> answers.add("")))
            .isInstanceOf(MalformedException.class);
      }
    }

    assertThat(queue.tally()).isEqualTo(new Tally(1, 1, 0));
    assertThat(answers).isEmpty();
  }
}
