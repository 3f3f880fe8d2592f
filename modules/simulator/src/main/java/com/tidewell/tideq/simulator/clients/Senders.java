package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends messages, retries them, races two copies, and resends old ones. */
final class Senders {
  private static final int GROUPS = 4;

  /** So that even a slow resend ends inside the five minutes of its dedup key. */
  private static final long RESEND_NANOS = 295_000_000_000L;

  /** Some of a queue's messages that go in one call. */
  record Batch(TestQueue queue, List<Letter> letters, long firstNanos) {}

  private final Client client;
  private final Dice dice;
  private final List<Batch> sent = new ArrayList<>();
  private final List<Batch> acknowledged = new ArrayList<>();
  private long lastKey;

  Senders(Client client) {
    this.client = client;
    dice = client.dice();
  }

  void send(TestQueue queue) {
    int count = dice.oneIn(5) ? dice.between(2, 10) : 1;
    var letters = IntStream.range(0, count).mapToObj(_ -> write(queue, newKey())).toList();
    var batch = new Batch(queue, letters, client.world().nowNanos());
    sent.add(batch);
    attempt(batch);
    if (dice.oneIn(15)) attempt(batch);
  }

  void resend() {
    if (!sent.isEmpty()) attempt(client.anyRecent(sent));
  }

  List<Batch> acknowledged() {
    return List.copyOf(acknowledged);
  }

  /** Sends a new message under the dedup key of one whose window is over. */
  void reuseKey(Batch expired) {
    var letter = write(expired.queue(), expired.letters().getFirst().outgoing().key());
    attempt(new Batch(expired.queue(), List.of(letter), client.world().nowNanos()));
  }

  /** A first attempt is dated by its client's clock, and a proxy's repeat has the same date. */
  private DedupKey newKey() {
    var key = Letter.newDedupKey(dice);
    if (!Workload.hasLateCalls(client.world()) || dice.oneIn(3)) return key;
    long millis = SimProcess.START_WALL_MILLIS + client.world().simulation.nowMillis();
    long seconds = millis / 1000 + dice.between(-900, 900);
    return new DedupKey(key.high(), key.low(), AttemptTag.first(seconds));
  }

  private Letter write(TestQueue queue, DedupKey dedupKey) {
    boolean fifo = queue.declared().fifo();
    int delaySeconds = !fifo && dice.oneIn(8) ? dice.between(1, 4) : 0;
    boolean grouped = fifo || (Workload.hasGroups(client.world()) && !dice.oneIn(3));
    var letter =
        Letter.write(
            ++lastKey, dedupKey, grouped ? dice.between(1, GROUPS) : 0, delaySeconds, dice);
    if (fifo || !Workload.hasGroups(client.world()) || !dice.oneIn(3)) return letter;
    client.world().trace.count("long delays", 1);
    return letter.asleepFor(dice.between(1, 12));
  }

  private void attempt(Batch batch) {
    if (client.world().nowNanos() - batch.firstNanos > RESEND_NANOS) return;
    client
        .wire()
        .<List<Long>>sendOnRoute(
            batch.queue.name(),
            (via, route) -> send(via, route, batch),
            answer -> {
              client.history().sent(batch.queue, batch.letters, answer);
              if (answer.ok()) acknowledged.add(batch);
              else if (client.wire().flaky && !dice.oneIn(4))
                client.within(1_000, () -> attempt(batch));
            });
  }

  /** Gives each letter's message ID. */
  private static CompletableFuture<List<Long>> send(Queues via, Queue route, Batch batch) {
    var byPart = new LinkedHashMap<Part, List<Letter>>();
    for (var letter : batch.letters)
      byPart
          .computeIfAbsent(route.partFor(letter.outgoing().key()), _ -> new ArrayList<>())
          .add(letter);
    var ids = new HashMap<Long, Long>();
    return WideCalls.forEach(
            byPart.keySet(),
            part -> {
              var letters = Invariant.present(byPart.get(part), "its letters");
              return WideCalls.send(
                      via, route, part, letters.stream().map(Letter::outgoing).toList())
                  .thenAccept(places -> {
                    for (int i = 0; i < letters.size(); i++)
                      ids.put(
                          letters.get(i).key(),
                          batch.queue.at(places.part(i, part)).messageId(places.sequence(i)));
                  });
            })
        .thenApply(_ ->
            batch.letters.stream()
                .map(letter -> Invariant.present(ids.get(letter.key()), "an ID"))
                .toList());
  }
}
