package com.tidewell.tideq.simulator.clients;

import com.google.common.collect.ImmutableMultiset;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.restore.QueueReader;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads single queues from a cut, as a tenant would, and compares them with the history. */
record SavedQueues(World site, Archive archive, List<Event> events) {
  /** Those are the keys that the restored cluster has delivered, in order. */
  void checkCut(TestQueue queue, List<Long> delivered) {
    var saved = read(queue, /* isBeforePurge= */ false);
    if (!ImmutableMultiset.copyOf(saved).equals(ImmutableMultiset.copyOf(delivered)))
      throw new AssertionError(
          "backups: %s has %s when it is read alone, but %s in its cut"
              .formatted(queue.name(), saved, delivered));
    site.trace.count("messages read from cuts alone", saved.size());
  }

  /** It must be just what the queue held before one of its purges. */
  void checkPurge(TestQueue queue) {
    List<Long> saved;
    try {
      saved = read(queue, /* isBeforePurge= */ true);
    } catch (RejectedException _) {
      return;
    }
    var own = events.stream().filter(event -> event.queue() == queue.id()).toList();
    var keys = Set.copyOf(saved);
    if (keys.size() != saved.size()
        || of(own, Event.Purge.class).noneMatch(purge -> tookJust(own, purge, keys)))
      throw new AssertionError(
          "backups: no purge of %s took just %s".formatted(queue.name(), saved));
    site.trace.count("messages read from before a purge", saved.size());
  }

  private static boolean tookJust(List<Event> events, Event.Purge purge, Set<Long> keys) {
    long startNanos = purge.call().startNanos();
    long endNanos = latestEffectOf(purge);
    var others = of(events, Event.Purge.class).filter(each -> !each.equals(purge)).toList();
    var mayHave = new HashSet<Long>();
    var mustHave = new HashSet<Long>();
    var gone = new HashSet<Long>();
    var mayBeGone = new HashSet<Long>();
    for (var event : events) {
      if (!(event instanceof Event.Request request) || request.call().startNanos() > endNanos)
        continue;
      boolean isOver = latestEffectOf(request) < startNanos;
      if (request instanceof Event.Send send) {
        mayHave.add(send.key());
        if (isOver) mustHave.add(send.key());
        for (var other : others) {
          if (other.call().startNanos() <= endNanos
              && latestEffectOf(other) >= send.call().startNanos()) mayBeGone.add(send.key());
          if (latestEffectOf(send) < other.call().startNanos()
              && latestEffectOf(other) < startNanos) gone.add(send.key());
        }
      }
      var ended =
          request instanceof Event.Delete delete
              ? List.of(delete.key())
              : request instanceof Event.Removal removal ? List.of(removal.key()) : List.<Long>of();
      mayBeGone.addAll(ended);
      if (isOver) gone.addAll(ended);
    }
    mustHave.removeAll(mayBeGone);
    return mayHave.containsAll(keys)
        && keys.containsAll(mustHave)
        && Collections.disjoint(keys, gone);
  }

  private static long latestEffectOf(Event.Request request) {
    return request.call().outcome() == Outcome.OK ? request.call().endNanos() : Long.MAX_VALUE;
  }

  /** Some pages come from a node that has not read the one before. */
  private List<Long> read(TestQueue queue, boolean isBeforePurge) {
    var wanted = new SavedQueue("", Wire.ACCOUNT, queue.name(), isBeforePurge, Long.MAX_VALUE);
    var keys = new ArrayList<Long>();
    QueueReader reader = null;
    for (var token = SavedQueue.firstToken(-1); token.length() > 0; ) {
      if (reader == null || site.dice.oneIn(3))
        reader = new QueueReader(archive, wanted, List::of, site.dice.powerOfTwo(10, 14));
      try {
        var page = reader.read(token);
        if (page.lost() > 0)
          throw new AssertionError("backups: a cut lacks bodies of " + queue.name());
        page.payloads().forEach(payload -> keys.add(Letter.keyIn(payload)));
        token = page.next();
      } catch (IOException e) {
        throw new AssertionError("backups: " + e.getMessage(), e);
      }
    }
    return keys;
  }

  private static <E extends Event> Stream<E> of(List<Event> events, Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast);
  }
}
