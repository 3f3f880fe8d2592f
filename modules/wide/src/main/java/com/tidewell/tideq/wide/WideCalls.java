package com.tidewell.tideq.wide;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ContiguousSet;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Places;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Purged.Standing;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The calls that concern more than one part of a queue. On a narrow queue each is one plain call.
 *
 * <p>A part gets calls under a route only once it refuses older ones. So whatever was done at a
 * former width is final by the time that it is looked for.
 */
public final class WideCalls {
  /** Where a message is stored. */
  public record Place(Part part, long sequence) {}

  private record Scattered(Map<Integer, Place> byIndex) implements Places {
    @Override
    public Part part(int index, Part asked) {
      return place(index).part();
    }

    @Override
    public long sequence(int index) {
      return place(index).sequence();
    }

    private Place place(int index) {
      return Invariant.present(byIndex.get(index), "a message's place");
    }
  }

  private WideCalls() {}

  /** Sends messages whose keys all pick this part. */
  public static CompletableFuture<? extends Places> send(
      Queues via, Queue queue, Part part, List<Call.Outgoing> messages) {
    if (queue.formerWidths().isEmpty()) return via.call(queue, part, new Call.Send(messages));
    var keys = messages.stream().map(Call.Outgoing::key).toList();
    var asked = formerParts(via, queue, keys);
    // The present part's keys could expire while a slow look-up held the send back.
    if (!asked.isEmpty()) asked.put(part, ContiguousSet.closedOpen(0, keys.size()));
    return find(via, queue, asked, keys)
        .thenCompose(places -> sendTheRest(via, queue, part, messages, places));
  }

  /** The earlier sends of keys that all pick this part, by the keys' indexes. It stores nothing. */
  public static CompletableFuture<Map<Integer, Place>> findSends(
      Queues via, Queue queue, Part part, List<DedupKey> keys) {
    var asked = formerParts(via, queue, keys);
    asked.put(part, ContiguousSet.closedOpen(0, keys.size()));
    return find(via, queue, asked, keys);
  }

  /**
   * Sends messages to a narrow queue, unless their originals were sent under other keys.
   *
   * @param formerKeys one for each message. Calls that use them must be refused by now.
   * @param formerGoFirst whether those name the original if both keys are found
   */
  public static CompletableFuture<Places> sendUnlessFound(
      Queues via,
      Queue queue,
      List<Call.Outgoing> messages,
      List<DedupKey> formerKeys,
      boolean formerGoFirst) {
    var part = queue.parts().getFirst();
    var keys = Stream.concat(formerKeys.stream(), messages.stream().map(Call.Outgoing::key));
    return via.call(queue, part, new Call.FindSends(keys.toList()))
        .thenCompose(found -> {
          var places = new HashMap<Integer, Place>();
          for (int i = 0; i < found.sequences().size(); i++) {
            int index = i % messages.size();
            if (found.has(i) && !(formerGoFirst && places.containsKey(index)))
              places.put(index, new Place(part, found.sequences().get(i)));
          }
          return sendTheRest(via, queue, part, messages, places);
        });
  }

  /**
   * Runs the step of one batch for each of its parts, all at once. Parts that share a node can
   * overload it between them, and would at every retry. So those refused for that get a second
   * turn, alone.
   */
  public static CompletableFuture<Void> forEach(
      Collection<Part> parts, Function<Part, CompletableFuture<Void>> step) {
    if (parts.size() == 1) return step.apply(parts.iterator().next());
    var crowdedOut = new ArrayList<Part>();
    var firstTurns =
        parts.stream()
            .map(part ->
                step.apply(part)
                    .exceptionallyCompose(failure -> {
                      if (!isOverload(failure)) return CompletableFuture.failedFuture(failure);
                      crowdedOut.add(part);
                      return CompletableFuture.allOf();
                    }))
            .toList();
    return all(firstTurns)
        .thenCompose(_ -> {
          var turns = CompletableFuture.allOf();
          for (var part : crowdedOut) turns = turns.thenCompose(_ -> step.apply(part));
          return turns;
        });
  }

  public static CompletableFuture<Reply.Counts> count(Queues via, Queue queue) {
    return onEveryPart(via, queue, new Call.Count())
        .thenApply(parts -> parts.stream().reduce(Reply.Counts.NONE, Reply.Counts::plus));
  }

  /** The queue's last day. It needs every part, and the current version. */
  public static CompletableFuture<History> history(Queues via, Queue queue) {
    return onEveryPart(via, queue, new Call.ReadHistory()).thenApply(History::of);
  }

  /** Purges every part, for a call that leaves no record by name. */
  public static CompletableFuture<Reply.Done> purge(Queues via, Queue queue, DedupKey key) {
    return purge(via, queue, new Call.Purge(key));
  }

  /**
   * Purges every part. A repeat of a purge that began before a widening keeps to the parts that
   * there were then, or a late copy of it would take newer sends from the others. One that may not
   * begin, and has not on this queue, is refused as MAY_BE_RETRY, and so are its other attempts.
   */
  public static CompletableFuture<Reply.Done> purge(Queues via, Queue queue, Call.Purge call) {
    return tryToPurge(via, queue, call)
        .thenApply(standing -> {
          if (standing == Standing.OWN) return new Reply.Done();
          throw new RefusedException(Refusal.MAY_BE_RETRY);
        });
  }

  /** Whether a purge with that key, or that record by name, may have begun. It purges nothing. */
  public static CompletableFuture<Boolean> findPurge(
      Queues via, Queue queue, DedupKey key, DedupKey byName) {
    return all(Stream.concat(queue.formerWidths().stream(), Stream.of(queue.parts().size()))
            .map(width ->
                via.call(
                    queue,
                    queue.parts().getFirst(),
                    new Call.FindPurge(atWidth(key, width), byName)))
            .toList())
        .thenApply(found -> found.stream().anyMatch(each -> each.has(0)));
  }

  /** The same, but it gives whose purge has been made, in place of a refusal. */
  public static CompletableFuture<Standing> tryToPurge(Queues via, Queue queue, Call.Purge call) {
    var key = call.key();
    var first = queue.parts().getFirst();
    var widths = queue.formerWidths();
    return all(widths.stream()
            .map(width -> via.call(queue, first, new Call.FindPurge(atWidth(key, width))))
            .toList())
        .thenCompose(found -> {
          int width =
              IntStream.range(0, widths.size())
                  .filter(i -> found.get(i).has(0))
                  .map(widths::get)
                  .max()
                  .orElse(queue.parts().size());
          return purge(
              via,
              queue,
              width,
              new Call.Purge(atWidth(key, width), call.byName(), call.mayBegin()));
        });
  }

  /**
   * The first part alone judges a purge. Whoever may be its retry finishes it in the others before
   * it answers, under the key of the request that began it, so that this request can take no more.
   */
  private static CompletableFuture<Standing> purge(
      Queues via, Queue queue, int width, Call.Purge call) {
    return via.call(queue, queue.parts().getFirst(), call)
        .thenCompose(
            first -> purgeOthers(via, queue, width, call, first).thenApply(_ -> first.standing()));
  }

  /**
   * Each part forgets a key by its own log time, and would then purge anew. So a purge that locks
   * others out is noted as whole in the first part before it is answered, and is then left alone.
   * The note is a bar on a key of its own.
   */
  private static CompletableFuture<?> purgeOthers(
      Queues via, Queue queue, int width, Call.Purge call, Reply.Purged first) {
    if (width == 1 || first.standing() == Standing.BARRED) return CompletableFuture.allOf();
    if (!AttemptTag.isDoubtful(first.attempt())) {
      return all(
          IntStream.range(1, width)
              .mapToObj(index -> via.call(queue, queue.parts().get(index), inPart(call, index)))
              .toList());
    }
    var others = queue.parts().subList(1, width);
    var key = call.key();
    var admitted = new DedupKey(key.high() ^ first.attempt(), key.low(), AttemptTag.ANY);
    var whole = new DedupKey(admitted.high(), ~admitted.low(), AttemptTag.ANY);
    var judge = queue.parts().getFirst();
    var isWhole =
        first.standing() == Standing.OWN
            ? completedFuture(false)
            : via.call(queue, judge, new Call.FindPurge(whole)).thenApply(found -> found.has(0));
    return isWhole.thenCompose(done -> {
      if (done) return CompletableFuture.allOf();
      // Its lock-out is about to end, and the next attempt is then a purge of its own.
      if (first.standing() == Standing.POSSIBLY_OWN_LONG_AGO)
        throw new RefusedException(Refusal.UNAVAILABLE);
      return onEach(via, queue, others, new Call.Purge(admitted))
          .thenCompose(
              _ -> via.call(queue, judge, new Call.Purge(whole, null, /* mayBegin= */ false)))
          .thenAccept(_ -> {});
    });
  }

  /** Each part has a record of its own, since two may share a shard. */
  private static Call.Purge inPart(Call.Purge call, int index) {
    var byName = call.byName();
    return new Call.Purge(
        call.key(),
        byName == null ? null : new DedupKey(byName.high(), byName.low() + index, byName.attempt()),
        /* mayBegin= */ true);
  }

  /** Succeeds on every part or fails. The replies are in the order of the parts. */
  public static <R extends Reply> CompletableFuture<List<R>> onEveryPart(
      Queues via, Queue queue, Call<R> call) {
    return onEach(via, queue, queue.parts(), call);
  }

  /** The same for some of the parts. */
  public static <R extends Reply> CompletableFuture<List<R>> onEach(
      Queues via, Queue queue, List<Part> parts, Call<R> call) {
    return all(parts.stream().map(part -> via.call(queue, part, call)).toList());
  }

  /** For each other part, the indexes of the keys that it may have from some former width. */
  private static Map<Part, Set<Integer>> formerParts(Queues via, Queue queue, List<DedupKey> keys) {
    var indexes = new LinkedHashMap<Part, Set<Integer>>();
    for (int i = 0; i < keys.size(); i++) {
      long holders = formerHolders(via, queue, keys.get(i).high(), keys.get(i).low());
      for (; holders != 0; holders &= holders - 1) {
        var former = queue.parts().get(Long.numberOfTrailingZeros(holders));
        indexes.computeIfAbsent(former, _ -> new TreeSet<>()).add(i);
      }
    }
    return indexes;
  }

  /**
   * A bit for each part that may have this key from a former width, and is not the key's own now.
   */
  public static long formerHolders(Queues via, Queue queue, long keyHigh, long keyLow) {
    long seen = 1L << Queue.partIndex(keyLow, queue.parts().size());
    long holders = 0;
    for (int i = 0; i < queue.formerWidths().size(); i++) {
      int part = Queue.partIndex(keyLow, queue.formerWidths().get(i));
      if ((seen & 1L << part) == 0 && via.mayRemember(queue, part, keyHigh)) holders |= 1L << part;
      seen |= 1L << part;
    }
    return holders;
  }

  private static CompletableFuture<Map<Integer, Place>> find(
      Queues via, Queue queue, Map<Part, Set<Integer>> asked, List<DedupKey> keys) {
    var places = new HashMap<Integer, Place>();
    return forEach(
            asked.keySet(),
            part -> {
              var indexes = List.copyOf(Invariant.present(asked.get(part), "a part's keys"));
              return via.call(
                      queue, part, new Call.FindSends(indexes.stream().map(keys::get).toList()))
                  .thenAccept(found -> {
                    for (int i = 0; i < indexes.size(); i++) {
                      if (found.has(i))
                        places.put(indexes.get(i), new Place(part, found.sequences().get(i)));
                    }
                  });
            })
        .thenApply(_ -> places);
  }

  private static CompletableFuture<Places> sendTheRest(
      Queues via,
      Queue queue,
      Part part,
      List<Call.Outgoing> messages,
      Map<Integer, Place> places) {
    var rest =
        IntStream.range(0, messages.size())
            .boxed()
            .filter(index -> !places.containsKey(index))
            .toList();
    if (rest.isEmpty()) return completedFuture(new Scattered(places));
    return via.call(queue, part, new Call.Send(rest.stream().map(messages::get).toList()))
        .thenApply(sent -> {
          for (int i = 0; i < rest.size(); i++)
            places.put(rest.get(i), new Place(part, sent.sequence(i)));
          return new Scattered(places);
        });
  }

  private static boolean isOverload(Throwable failure) {
    var cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused && refused.refusal().isOverload();
  }

  /** The key of a purge that began when its queue had that width. */
  public static DedupKey atWidth(DedupKey key, int width) {
    return new DedupKey(key.high(), key.low() + width - 1, key.attempt());
  }

  static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
