package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.wide.Readings;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Counts, lists, reads and purges. */
final class Inspectors {
  private static final int MOST_PAGES = 12;
  private static final long SCRAPE_MILLIS = 10_000;

  private final Client client;
  private final Dice dice;
  private int counts;

  /**
   * For each queue, the highest sequence number that a listing has shown in each epoch, by what
   * that epoch adds to make a serial number.
   */
  private final Map<Integer, NavigableMap<Long, Integer>> highest = new HashMap<>();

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

  /**
   * Every third count is read as a tenant's scrape reads it, which promises the same where no
   * message moves.
   */
  void countOrScrape(TestQueue queue) {
    if (++counts % 3 != 0) {
      count(queue, () -> {});
      return;
    }
    client
        .wire()
        .ask(
            backend -> scrape(backend, queue.name()),
            answer -> client.history().counted(queue, answer));
  }

  private CompletableFuture<Reply.Counts> scrape(Backend backend, String name) {
    return backend
        .directory()
        .list(Wire.ACCOUNT, name, "", 1)
        .thenCompose(listed -> {
          if (listed.isEmpty() || !listed.getFirst().name().equals(name))
            throw new RefusedException(Refusal.NO_SUCH_QUEUE);
          var queue = listed.getFirst();
          if (queue.settings().rules().deadLetter() != null)
            return client.wire().onListedRoute(backend, queue, WideCalls::count);
          return new Readings(listed)
              .take(backend.loop(), backend.queues(), SCRAPE_MILLIS)
              .thenApply(parts -> {
                if (parts.size() < queue.parts().size())
                  throw new RefusedException(Refusal.UNAVAILABLE);
                var sum = parts.values().stream().reduce(Figures::plus).orElseThrow();
                return new Reply.Counts(
                    sum.visible(),
                    sum.inFlight(),
                    sum.delayed(),
                    sum.oldestAgeMillis(),
                    sum.storedBytes());
              });
        });
  }

  void list(TestQueue queue) {
    list(queue, 0, 1 + dice.anyScale(200), new ArrayList<>());
  }

  /** Reads near the end of the queue, where messages come and go. */
  void read(TestQueue queue) {
    var epoch = client.anyRecent(List.copyOf(highestOf(queue).entrySet()));
    int end = epoch.getValue() + 5;
    long serial = epoch.getKey() + 1 + end - dice.anyScale(end);
    client
        .wire()
        .call(queue, new Call.Get(serial), answer -> client.history().read(queue, serial, answer));
  }

  void purge(TestQueue queue) {
    purge(queue, Letter.newDedupKey(dice), client.world().nowNanos());
  }

  private NavigableMap<Long, Integer> highestOf(TestQueue queue) {
    return highest.computeIfAbsent(queue.id(), _ -> new TreeMap<>(Map.of(0L, 0)));
  }

  private void list(TestQueue queue, long after, int pageSize, List<Event.Page> pages) {
    client
        .wire()
        .onRoute(
            queue.name(),
            page(after, pageSize),
            answer -> {
              pages.add(History.page(queue, answer));
              long next = answer.ok() ? answer.get().resumeAfter() : after;
              boolean complete = answer.ok() && next == 0;
              if (answer.ok()) {
                answer
                    .get()
                    .messages()
                    .forEach(listed ->
                        highestOf(queue)
                            .merge(
                                listed.serial() - listed.sequence(),
                                (int) listed.sequence(),
                                Math::max));
              }
              if (complete || pages.size() == MOST_PAGES) {
                client.history().add(new Event.Listing(queue.id(), pages, complete));
              } else {
                list(queue, next, pageSize, pages);
              }
            });
  }

  /** A search that every message matches is a listing too. */
  private BiFunction<Queues, Queue, CompletableFuture<Reply.Listing>> page(long after, int size) {
    if (!Workload.hasRemovals(client.world()) || dice.oneIn(4))
      return (via, route) ->
          via.call(route, route.parts().getFirst(), new Call.ListMessages(after, size));
    var search = new Call.Search(after, 0, size, Removers.IN_EVERY_LETTER);
    return (via, route) ->
        via.call(route, route.parts().getFirst(), search).thenApply(Reply.Matches::page);
  }

  /** Retries until it is answered, since an unanswered purge would excuse any later loss. */
  private void purge(TestQueue queue, DedupKey key, long firstNanos) {
    BiFunction<Queues, Queue, CompletableFuture<Reply.Done>> step =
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
