package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that users of other queues and stores have reported, tried on this engine. */
class FieldReportsTest {
  /** Several clients won one revision-guarded lock (nats-server 3375). */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoHundredReceiversGetOneReceiptForEachTimeout(long seed) {
    var shards = new SimulatedShards(seed);
    var queue = shards.queue(STANDARD);
    queue.send("job");
    var deliveries = new ArrayList<Message>();
    for (int round = 1; round <= 5; round++) {
      var replies = new ArrayList<Reply.Messages>();
      for (int i = 0; i < 200; i++) {
        queue.start(queue.receiveCall(1, 30, 0), reply -> replies.add((Reply.Messages) reply));
      }
      shards.simulation.runFor(shards.simulation.random().nextInt(4));
      shards.failOver(0);
      shards.simulation.runUntil(() -> replies.size() == 200);
      replies.forEach(reply -> deliveries.addAll(reply.messages()));
      assertThat(deliveries).hasSize(round);
      shards.simulation.runFor(31_000);
    }

    assertThat(deliveries.stream().map(queue::delete))
        .containsExactly(
            Verdict.STALE_RECEIPT,
            Verdict.STALE_RECEIPT,
            Verdict.STALE_RECEIPT,
            Verdict.STALE_RECEIPT,
            Verdict.OK);
  }

  /** Lock timers raced acknowledgements (Kafka pull request 20286). */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deleteAtTheMomentOfExpiryIsFinalOrElseRedelivered(long seed) {
    var shards = new SimulatedShards(seed);
    var queue = shards.queue(STANDARD);
    var verdicts = new ArrayList<Verdict>();
    for (int offsetMillis = -20; offsetMillis <= 10; offsetMillis++) {
      queue.send("job");
      var first = queue.receiveOne(1);
      var rival = new ArrayList<Reply.Messages>();
      queue.start(queue.receiveCall(1, 30, 2000), reply -> rival.add((Reply.Messages) reply));
      shards.simulation.runFor(1000 + offsetMillis);
      var verdict = queue.delete(first);
      shards.simulation.runUntil(() -> !rival.isEmpty());

      assertThat(rival.getFirst().messages()).hasSize(verdict == Verdict.OK ? 0 : 1);
      queue.deleteAll(rival.getFirst().messages());
      verdicts.add(verdict);
    }
    assertThat(verdicts).contains(Verdict.OK, Verdict.STALE_RECEIPT);
  }

  @Test
  void neitherFailoverNorOutageEndsALeaseEarly() {
    var shards = new SimulatedShards(4);
    var queue = shards.queue(STANDARD);
    queue.send("job");
    queue.receiveOne(60);
    shards.failOver(0);
    shards.nodes.ids().forEach(shards.nodes::powerCut);
    shards.simulation.runFor(600_000);
    shards.nodes.ids().forEach(shards.nodes::restart);
    shards.simulation.runFor(40_000);

    assertThat(queue.receive(1, 30)).isEmpty();
    shards.simulation.runFor(30_000);
    assertThat(queue.drain()).containsExactly("job");
  }

  /** Purging one subject moved the consumers of others (nats-server 2607). */
  @Test
  void purgesLeaveTwoThousandNeighboursTheirMessagesAndReceipts() {
    var shards = new SimulatedShards(5);
    var queues = IntStream.range(0, 2001).mapToObj(_ -> shards.queue(STANDARD)).toList();
    var purged = queues.get(1000);
    var held = new LinkedHashMap<TestQueue, Message>();
    for (var queue : queues) {
      queue.send("held", "waiting");
      held.put(queue, queue.receiveOne(3600));
      if (held.size() % 50 != 1) continue;
      purged.send(numbered("doomed", 20));
      purged.purge();
    }

    assertThat(purged.tally()).isEqualTo(Tally.EMPTY);
    assertThat(purged.delete(held.remove(purged))).isEqualTo(Verdict.STALE_RECEIPT);
    held.forEach((queue, message) -> {
      assertThat(queue.tally()).isEqualTo(new Tally(1, 1, 0));
      assertThat(queue.delete(message)).isEqualTo(Verdict.OK);
      assertThat(bodies(queue.receive(10, 30))).containsExactly("waiting");
    });
  }

  /** A purge left 63 of 8,192 messages (nats-server 3528). */
  @Test
  void purgeTakesEveryOlderMessageAndNoNewerOne() {
    var shards = new SimulatedShards(6);
    var queue = shards.queue(STANDARD);
    queue.sendAll(
        IntStream.range(0, 8192).mapToObj(i -> queue.outgoing("old", i % 3 * 20, 0)).toList());
    for (int i = 0; i < 30; i++) queue.receive(10, 30);
    queue.purge();
    queue.send(numbered("new", 100));
    shards.restartAll();
    shards.simulation.runFor(60_000);

    assertThat(queue.tally()).isEqualTo(new Tally(100, 0, 0));
    assertThat(queue.list()).hasSize(100);
    assertThat(queue.drain()).isEqualTo(numbered("new", 100));
  }

  /** Key listings missed live keys, or repeated them (nats.py pull request 995). */
  @Test
  void listingUnderChurnAndFailoverShowsEachLiveMessageOnce() {
    var shards = new SimulatedShards(7);
    var queue = shards.queue(STANDARD);
    queue.send(numbered("m", 4000));
    var messages = queue.receiveAll(3600);
    var live = messages.stream().filter(message -> message.sequence() % 2 == 0).toList();
    queue.deleteAll(messages.stream().filter(message -> message.sequence() % 2 == 1).toList());
    var random = shards.simulation.random();

    var listed =
        queue.list(
            100,
            () -> {
              for (int i = 0; i < 100; i++)
                queue.changeVisibility(live.get(random.nextInt(live.size())), random.nextInt(3));
              if (random.nextInt(5) == 0) shards.failOver(0);
              var tally = queue.tally();
              assertThat(tally.visible() + tally.inFlight()).isEqualTo(live.size());
            });

    assertThat(listed.stream().map(Reply.Listed::sequence))
        .containsExactlyElementsOf(live.stream().map(Message::sequence).toList());
  }
}
