package com.tidewell.tideq.queue.lease;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What other calls can do while a receive or a move reads its bodies from disk. */
class ColdReadRacesTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(FIFO);
  private final TestQueue other = shards.queueOn(1, FIFO);

  private void makeBodiesCold() {
    shards.coldReadMillis = 100;
    shards.restartAll();
    queue.tally();
    other.tally();
  }

  /** Gives the first message of a group of three, whose lease has lapsed. */
  private Message lapsedHead(int received) {
    queue.sendToGroup(1, List.of("create", "pay", "ship"));
    var head = queue.receive(received, 1).getFirst();
    makeBodiesCold();
    shards.simulation.runFor(2_000);
    return head;
  }

  @Test
  void refusedDeleteLeavesNoMessageClaimedForNobody() {
    var head = lapsedHead(1);
    var replies = new ArrayList<Reply>();
    queue.start(queue.receiveCall(10, 3_600, 0), replies::add);
    shards.simulation.runUntil(() -> shards.coldReads > 0);

    assertThat(queue.delete(head)).isEqualTo(Verdict.LAPSED);

    shards.simulation.runUntil(() -> !replies.isEmpty());
    var messages = ((Reply.Messages) replies.getFirst()).messages();
    assertThat(bodies(messages)).containsExactly("create", "pay", "ship");
    assertThat(messages).extracting(Message::receiveCount).containsExactly(2, 1, 1);
  }

  @Test
  void refusedDeleteLetsNoRedrivenMessageOvertakeItsGroupsFirst() {
    var head = lapsedHead(1);
    queue.start(new Call.StartTask(7, other.part, 0), _ -> {});
    shards.simulation.runUntil(() -> shards.coldReads > 0);

    assertThat(queue.delete(head)).isEqualTo(Verdict.LAPSED);

    shards.simulation.runFor(3_000);
    assertThat(other.drain()).containsExactly("create", "pay", "ship");
    assertThat(queue.newestRedrive().moved()).isEqualTo(3);
  }

  @Test
  void deadLetterThatCameBackStaysAheadOfItsGroup() {
    var deleted = shards.queueOn(1, FIFO);
    deleted.call(new Call.Drop());
    queue.deadLetterTo(deleted.part, 1);
    lapsedHead(3);
    // The receive ends before the message is back, and so does not claim it.
    shards.courierDelayMillis = 2_000;
    queue.receive(1, 30);
    shards.simulation.runFor(3_000);
    shards.courierDelayMillis = 0;
    queue.deadLetterTo(other.part, 1);

    assertThat(queue.receive(10, 30)).isEmpty();

    shards.simulation.runFor(3_000);
    assertThat(other.drain()).containsExactly("create", "pay", "ship");
  }

  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "2500, false"})
  void receiveIsNotEmptyBecauseAnAbandonedOneHadPickedTheMessage(long readMillis, boolean hurried) {
    var jobs = shards.queue(STANDARD);
    jobs.send("job");
    makeBodiesCold();
    shards.coldReadMillis = readMillis;
    int leader = shards.leader(0);
    var loop = shards.local(leader, 0).loop();
    loop.execute(() ->
        loop.schedule(
            50,
            shards.attempt(leader, jobs.part, jobs.version, jobs.receiveCall(1, 30, 0), _ -> {})));
    shards.simulation.runUntil(() -> shards.coldReads > 0);

    var receive = new Call.Receive(1, 30, 0, 77, false, Allowance.ANY, hurried, 1);
    assertThat(bodies(jobs.call(receive).messages())).containsExactly("job");
  }

  @Test
  void redrivesThatBeginTogetherReadNoMoreThanTheirBudget() {
    var destination = shards.queueOn(1, STANDARD);
    var parked = Stream.generate(() -> shards.queue(STANDARD)).limit(40).toList();
    parked.forEach(each -> each.send("x".repeat(1 << 20)));
    makeBodiesCold();

    parked.forEach(each -> each.start(new Call.StartTask(7, destination.part, 0), _ -> {}));
    shards.simulation.runFor(20_000);

    assertThat(destination.tally().visible()).isEqualTo(40);
    assertThat(shards.mostColdReads)
        .as("bodies of 1 MB, in a budget of 16")
        .isLessThanOrEqualTo(17);
  }
}
