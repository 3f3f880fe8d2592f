package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.harness.support.Wait;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** What applications do: some of it orderly, and some of it meant to provoke races. */
public final class Jobs {
  public static final int BATCH = 10;
  public static final int SMALL_BODY = 64;

  /** Long enough for a worker to finish in, and short enough for a drain to outwait. */
  public static final int VISIBILITY_SECONDS = 10;

  private static final int RETRY_MILLIS = 100;

  private final AtomicLong lastKey = new AtomicLong();
  private final RecordedClient client;
  private final Wire wire;
  private final Executor background;

  Jobs(RecordedClient client, Wire wire, Executor background) {
    this.client = client;
    this.wire = wire;
    this.background = background;
  }

  public List<Outgoing> newMessages(int count, int bodyChars) {
    return Stream.generate(() -> new Outgoing(lastKey.incrementAndGet(), bodyChars, true, 0))
        .limit(count)
        .toList();
  }

  /** Sets aside keys for another process, and returns the first. */
  public long reserveKeys(int count) {
    return lastKey.getAndAdd(count) + 1;
  }

  /** Sends through the node named, and then through any, until all are acknowledged. */
  public void sendSurely(TestQueue queue, int node, List<Outgoing> messages) {
    var invocation = new AtomicReference<>(Invocation.first());
    if (!client.send(queue, node, messages, invocation.get())) {
      IntSupplier next = wire.retryNodes();
      Wait.millis(RETRY_MILLIS);
      Wait.until(
          "a send to be acknowledged",
          () ->
              client.send(
                  queue, next.getAsInt(), messages, invocation.updateAndGet(Invocation::next)));
    }
  }

  /** Deletes through the node named, and then through any, until each outcome is known. */
  public void deleteSurely(int node, List<Held> messages) {
    var unknown = new AtomicReference<>(client.delete(node, messages));
    IntSupplier next = wire.retryNodes();
    Wait.until(
        "a delete to be answered",
        () -> {
          unknown.set(client.delete(next.getAsInt(), unknown.get()));
          return unknown.get().isEmpty();
        });
  }

  /** Receives and deletes, and returns what it received. */
  public List<Held> consume(TestQueue queue, int node, int most) {
    List<Held> held = client.receive(queue, node, most, VISIBILITY_SECONDS);
    deleteSurely(wire.anyNode(), held);
    return held;
  }

  /** The main job: send, receive and delete, each through any node. */
  public List<Held> cycle(TestQueue queue, int node, int count, int bodyChars) {
    sendSurely(queue, node, newMessages(count, bodyChars));
    return consume(queue, wire.anyNode(), count);
  }

  /** Sends in every way that there is, at times twice at once, or again long after. */
  public void produceUnruly(TestQueue queue, int node) {
    var random = ThreadLocalRandom.current();
    int count = random.nextInt(5) == 0 ? random.nextInt(2, BATCH + 1) : 1;
    var messages = newMessages(count, random.nextInt(10) == 0 ? 4096 : random.nextInt(200));
    boolean fifo = queue.declared().fifo();
    switch (random.nextInt(10)) {
      case 0 -> later(0, () -> client.send(queue, wire.anyNode(), messages));
      case 1 -> later(random.nextInt(3000), () -> client.send(queue, wire.anyNode(), messages));
      case 2 -> {
        sendSurely(
            queue,
            node,
            fifo ? messages : messages.stream().map(Outgoing::withoutDedupId).toList());
        return;
      }
      case 3 -> {
        sendSurely(
            queue, node, fifo ? messages : messages.stream().map(m -> m.delayed(2)).toList());
        return;
      }
      default -> {}
    }
    sendSurely(queue, node, messages);
  }

  /** Receives with a short timeout, and treats each message in one of the ways that workers do. */
  public void consumeUnruly(TestQueue queue, int node) {
    var random = ThreadLocalRandom.current();
    int seconds = random.nextInt(1, 4);
    int waitSeconds = random.nextInt(10) == 0 ? 1 : 0;
    for (Held message :
        client.receive(queue, node, random.nextInt(1, BATCH + 1), seconds, waitSeconds)) {
      background.execute(() -> handle(message, seconds));
    }
  }

  private void handle(Held message, int visibilitySeconds) {
    // A FIFO group waits for its head, so there few workers dawdle.
    switch (ThreadLocalRandom.current().nextInt(message.queue().declared().fifo() ? 100 : 20)) {
      case 0 -> client.read(wire.anyNode(), message);
      case 1 -> raceExpiry(message, visibilitySeconds);
      case 2 -> {
        client.changeVisibility(wire.anyNode(), message, 0);
        Wait.millis(ThreadLocalRandom.current().nextInt(300));
        deleteAndLookAgain(message);
      }
      case 3 -> {
        client.changeVisibility(wire.anyNode(), message, visibilitySeconds + 2);
        raceExpiry(message, visibilitySeconds);
      }
      case 4, 5 -> deleteAndLookAgain(message);
      default -> deleteSurely(wire.anyNode(), List.of(message));
    }
  }

  /** Extends or deletes within a few milliseconds of the end of a timeout that has just begun. */
  public void raceExpiry(Held message, int visibilitySeconds) {
    var random = ThreadLocalRandom.current();
    Wait.millis(visibilitySeconds * 1000L + random.nextInt(-30, 30));
    if (random.nextBoolean()) {
      client.changeVisibility(wire.anyNode(), message, 1);
    }
    deleteAndLookAgain(message);
  }

  private void deleteAndLookAgain(Held message) {
    deleteSurely(wire.anyNode(), List.of(message));
    client.read(wire.anyNode(), message);
    client.delete(wire.anyNode(), List.of(message));
    client.changeVisibility(wire.anyNode(), message, 0);
  }

  /** Counts, or less often lists. */
  public void observe(TestQueue queue, int node) {
    var random = ThreadLocalRandom.current();
    if (random.nextInt(4) == 0) {
      client.list(queue, node, random.nextBoolean() ? 1000 : random.nextInt(1, 20), 20);
    } else {
      client.count(queue, node);
    }
  }

  private void later(int millis, Runnable action) {
    background.execute(() -> {
      Wait.millis(millis);
      action.run();
    });
  }
}
