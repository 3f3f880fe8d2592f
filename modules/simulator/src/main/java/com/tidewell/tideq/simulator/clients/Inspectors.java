package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Counts, lists, reads and purges. */
final class Inspectors {
  private static final int MOST_PAGES = 12;

  private final Client client;
  private final Dice dice;

  /** The highest sequence number that a listing has shown, by queue. */
  private final Map<Integer, Integer> highest = new HashMap<>();

  Inspectors(Client client) {
    this.client = client;
    dice = client.dice();
  }

  void count(TestQueue queue, Runnable ifEmpty) {
    client
        .wire()
        .onRoute(
            queue.name(),
            WideCalls::count,
            answer -> {
              client.history().counted(queue, answer);
              var counts = answer.value();
              if (counts != null && counts.visible() + counts.inFlight() + counts.delayed() == 0)
                ifEmpty.run();
            });
  }

  void list(TestQueue queue) {
    list(queue, 0, 1 + dice.anyScale(200), new ArrayList<>());
  }

  /** Reads near the end of the queue, where messages come and go. */
  void read(TestQueue queue) {
    int end = highest.getOrDefault(queue.id(), 0) + 5;
    long sequence = 1L + end - dice.anyScale(end);
    client
        .wire()
        .call(
            queue,
            new Call.Get(sequence),
            answer -> client.history().read(queue, sequence, answer));
  }

  void purge(TestQueue queue) {
    purge(queue, Letter.newDedupKey(dice), client.world().nowNanos());
  }

  private void list(TestQueue queue, long after, int pageSize, List<Event.Page> pages) {
    client
        .wire()
        .call(
            queue.name(),
            new Call.ListMessages(after, pageSize),
            answer -> {
              pages.add(History.page(queue, answer));
              long next = answer.ok() ? answer.get().resumeAfter() : after;
              boolean complete = answer.ok() && next == 0;
              if (answer.ok()) {
                answer
                    .get()
                    .messages()
                    .forEach(
                        listed -> highest.merge(queue.id(), (int) listed.sequence(), Math::max));
              }
              if (complete || pages.size() == MOST_PAGES) {
                client.history().add(new Event.Listing(queue.id(), pages, complete));
              } else {
                list(queue, next, pageSize, pages);
              }
            });
  }

  /** Retries until it is answered, since an unanswered purge would excuse any later loss. */
  private void purge(TestQueue queue, DedupKey key, long firstNanos) {
    BiFunction<Queues, Queue, CompletableFuture<List<Reply.Done>>> step =
        (via, route) -> WideCalls.purge(via, route, key);
    client
        .wire()
        .onRoute(
            queue.name(),
            step,
            answer -> {
              if (!answer.ok()) {
                client.within(500, () -> purge(queue, key, firstNanos));
                return;
              }
              client.history().purged(queue, answer.since(firstNanos));
              // A copy that was held up on its way. It must take nothing that has been sent since.
              if (dice.oneIn(2))
                client.within(3_000, () -> client.wire().onRoute(queue.name(), step, _ -> {}));
            });
  }
}
