package com.tidewell.tideq.simulator.clients;

import com.google.common.collect.Range;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages round between a queue and its dead-letter queue. A redrive gives a message a new
 * ID, which a history cannot follow, so this keeps its own account: each is deleted exactly once.
 */
public final class Redrives {
  private record Place(Part part, long sequence) {}

  private record Received(Part part, List<Message> messages) {}

  private final Client client;
  private final Dice dice;
  private final Set<Long> owed = new TreeSet<>();
  private final Map<Long, Place> deleted = new HashMap<>();
  private final String source;
  private final String dead;
  private final TestQueue sourcePart;
  private final TestQueue deadPart;

  // By key, when each of these first happened.
  private final Map<Long, Long> sentNanos = new TreeMap<>();
  private final Map<Long, Long> deletingNanos = new HashMap<>();
  private final Map<Long, Long> deletedNanos = new HashMap<>();

  private final boolean fifo;

  /** An accepted loss may have taken or brought back the messages up to this one. */
  private long lastUndone;

  private boolean namesDestinations;
  private boolean undoing;
  private long lastKey;

  Redrives(Client client, Tenant tenant, String name, boolean fifo) {
    this.client = client;
    dice = client.dice();
    this.fifo = fifo;
    source = name;
    dead = "dead-" + name;
    var target = tenant.create(dead, Tenant.rules(fifo, null));
    deadPart = new TestQueue(Event.Queue.standard(Event.Queue.NONE, dead), target);
    var part = tenant.create(source, Tenant.rules(fifo, new Rules.DeadLetter(target, 1)));
    sourcePart = new TestQueue(Event.Queue.standard(Event.Queue.NONE, source), part);
  }

  List<TestQueue> queues() {
    return List.of(sourcePart, deadPart);
  }

  /** Judges the keys that both queues had in a cut which was taken in that time. */
  void checkCut(Set<Long> kept, Range<Long> nanos, long deletedBeforeNanos) {
    sentNanos.forEach((key, sent) -> {
      boolean isOwed =
          sent < nanos.lowerEndpoint()
              && deletingNanos.getOrDefault(key, Long.MAX_VALUE) > nanos.upperEndpoint();
      boolean isGone = deletedNanos.getOrDefault(key, Long.MAX_VALUE) < deletedBeforeNanos;
      if (kept.contains(key) ? isGone : isOwed)
        throw new AssertionError(
            "backups: redriven message %d is %s in the cut of %s"
                .formatted(key, isGone ? "back" : "lost", nanos));
    });
  }

  /** Otherwise each message goes back to where it came from. */
  void nameDestinations() {
    namesDestinations = true;
  }

  /** Has moves begin in both directions within the next milliseconds. */
  public void stir() {
    redrive();
    for (int i = 0; i < 3; i++) receive(source, 4);
  }

  /** The coming loss may undo sends, deletes and moves. */
  public void expectUndoing() {
    undoing = true;
  }

  public void disksAreLost() {
    if (undoing) lastUndone = lastKey;
  }

  void act() {
    if (Workload.hasRemovals(client.world()) && dice.oneIn(3)) {
      redriveOne();
      return;
    }
    switch (dice.between(0, 9)) {
      case 0, 1, 2 -> send();
      case 3 -> redrive();
      case 4 -> receive(dead, 4);
      default -> receive(source, 4);
    }
  }

  public void drain() {
    var world = client.world();
    world.demand(
        "redrives lose no message",
        Workload.PATIENCE_MILLIS,
        () -> {
          receive(source, 1);
          receive(dead, 1);
          owed.removeIf(key -> key <= lastUndone);
          return deleted.keySet().containsAll(owed) && isEmpty(source) && isEmpty(dead);
        });
    if (namesDestinations) demandNoFailedTask();
  }

  private void demandNoFailedTask() {
    Answer<Reply.Redrives> listed =
        client
            .world()
            .simulation
            .await(done -> client.wire().call(dead, new Call.ListRedrives(), done));
    for (var task : listed.get().tasks()) {
      if (task.status() == Redrive.Status.FAILED_DESTINATION_GONE)
        throw new AssertionError("redrives: a task lost a destination that exists: " + task);
    }
  }

  private boolean isEmpty(String queue) {
    Answer<Reply.Counts> answer =
        client.world().simulation.await(done -> client.wire().call(queue, new Call.Count(), done));
    return answer.ok() && answer.get().visible() + answer.get().inFlight() == 0;
  }

  private void send() {
    long key = ++lastKey;
    var letter = Letter.write(key, Letter.newDedupKey(dice), fifo ? (int) key % 8 + 1 : 0, 0, dice);
    client
        .wire()
        .call(
            source,
            letter.alone(),
            answer -> {
              say("send", key, source, answer);
              if (!answer.ok()) return;
              owed.add(key);
              sentNanos.put(key, answer.endNanos());
            });
  }

  private void redriveOne() {
    new Removers(client)
        .removeOne(
            deadPart,
            message -> Call.Remove.redriving(message, null),
            (_, answer) ->
                client.world().trace.count("redrives by ID: " + answer.get().outcome(), 1));
  }

  private void redrive() {
    if (!namesDestinations) {
      redrive(null);
      return;
    }
    client
        .wire()
        .ask(
            backend -> backend.directory().queue(Wire.ACCOUNT, source),
            found -> {
              if (found.ok()) redrive(found.get().parts().getFirst());
            });
  }

  private void redrive(@Nullable Part destination) {
    long id = dice.random().nextLong();
    client
        .wire()
        .call(
            dead,
            new Call.StartTask(id, destination, dice.anyScale(100)),
            _ -> {
              if (dice.oneIn(3))
                client.within(
                    500, () -> client.wire().call(dead, new Call.CancelRedrive(id), _ -> {}));
            });
  }

  private void receive(String queue, int deleteOneIn) {
    var call = new Call.Receive(10, dice.between(0, 1), 0, dice.random().nextLong() | 1, false);
    BiFunction<Queues, Queue, CompletableFuture<Received>> step =
        (via, route) -> {
          var part = route.parts().getFirst();
          return via.call(route, part, call).thenApply(got -> new Received(part, got.messages()));
        };
    client
        .wire()
        .onRoute(
            queue,
            step,
            answer -> {
              if (!answer.ok()) return;
              for (var message : answer.get().messages()) {
                say(
                    "delivery",
                    Letter.keyIn(message.payload()),
                    queue,
                    List.of(
                        answer.get().part(), message.sequence(), String.valueOf(message.origin())));
                if (message.redrivenWallMillis() != 0)
                  client.world().trace.count("redriven deliveries", 1);
                if (dice.oneIn(deleteOneIn)) delete(queue, answer.get().part(), message);
              }
            });
  }

  private void delete(String queue, Part part, Message message) {
    var call = new Call.Delete(List.of(new Receipt(message.sequence(), message.claim())));
    long key = Letter.keyIn(message.payload());
    deletingNanos.putIfAbsent(key, client.world().nowNanos());
    BiFunction<Queues, Queue, CompletableFuture<Boolean>> step =
        (via, route) ->
            via.call(route, part, call)
                .thenApply(got -> got.verdicts().getFirst() == Reply.Verdict.OK);
    client
        .wire()
        .onRoute(
            queue,
            step,
            answer -> {
              if (!answer.ok()) client.within(1_000, () -> delete(queue, part, message));
              else if (answer.get()) noteDeleted(key, new Place(part, message.sequence()));
            });
  }

  private void say(String what, long key, String queue, Object details) {
    client.world().trace.say("client", "%s of key=%d, in %s: %s", what, key, queue, details);
  }

  private void noteDeleted(long key, Place place) {
    say("delete", key, source, place);
    deletedNanos.putIfAbsent(key, client.world().nowNanos());
    var first = deleted.computeIfAbsent(key, _ -> place);
    if (!first.equals(place) && key > lastUndone)
      throw new AssertionError(
          "redrives: message %d was deleted as %s and as %s".formatted(key, first, place));
  }
}
