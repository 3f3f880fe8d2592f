package com.tidewell.tideq.simulator.clients;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Empties a cluster that was restored from a cut, and compares what it had with the history. */
final class RestoredSite {
  private static final int HIDDEN_SECONDS = 1_000;

  private record Found(TestQueue queue, long key, long id, Message message) {}

  private final World site;
  private final Wire wire;
  private final SavedQueues saved;
  private final Set<String> wide = new HashSet<>();
  private final List<Event> events;
  private final List<TestQueue> queues;

  /** The cut has all that was answered before this time, and nothing that was asked after it. */
  private final Range<Long> nanos;

  /** Of deletes, it need have only those that were answered before this time. */
  private final long deletedBeforeNanos;

  /** It also has every send that was answered before one of its deletes was asked for. */
  private long sentBeforeNanos;

  /** In the order of their delivery. */
  private final ListMultimap<String, Found> found = LinkedListMultimap.create();

  RestoredSite(
      World site,
      Archive archive,
      History history,
      List<TestQueue> queues,
      Range<Long> nanos,
      long readyNanos) {
    deletedBeforeNanos = Math.min(readyNanos, nanos.lowerEndpoint());
    this.site = site;
    this.queues = queues;
    this.nanos = nanos;
    events = history.events();
    wire = new Wire(site);
    saved = new SavedQueues(site, archive, events);
  }

  void check(@Nullable Redrives redrives) {
    var all = new ArrayList<>(queues);
    if (redrives != null) all.addAll(redrives.queues());
    // Messages move between queues meanwhile, so all must be empty twice over.
    site.demand(
        "a restored cluster is drained",
        Workload.PATIENCE_MILLIS,
        () -> IntStream.range(0, 2).allMatch(_ -> drain(all)));
    sentBeforeNanos = Math.max(nanos.lowerEndpoint(), lastDeleteNanos());
    for (var queue : queues) {
      if (Topics.isTopic(queue.name())) continue;
      if (queues.stream().noneMatch(other -> other.declared().movesTo() == queue.id()))
        check(queue);
      checkNewId(queue);
    }
    if (redrives != null) redrives.checkCut(keysIn(redrives.queues()), nanos, deletedBeforeNanos);
  }

  private boolean drain(List<TestQueue> all) {
    boolean isEmpty = true;
    for (var queue : all) {
      Answer<Queue> route =
          site.simulation.await(done ->
              wire.ask(backend -> backend.directory().queue(Wire.ACCOUNT, queue.name()), done));
      require(route.refusal() != Refusal.NO_SUCH_QUEUE, "a queue is kept", queue);
      if (!route.ok()) return false;
      if (route.get().parts().size() > 1) wide.add(queue.name());
      for (var part : route.get().parts()) isEmpty &= drain(queue.at(part));
    }
    return isEmpty;
  }

  private boolean drain(TestQueue queue) {
    int before = found.size();
    while (!Topics.isTopic(queue.name())) {
      long attempt = site.dice.random().nextLong() | 1;
      var messages =
          insist(queue, new Call.Receive(10, HIDDEN_SECONDS, 0, attempt, false)).messages();
      if (messages.isEmpty()) break;
      for (var message : messages) {
        long id = queue.messageId(message.serial(), message.origin());
        found.put(queue.name(), new Found(queue, Letter.keyIn(message.payload()), id, message));
      }
      insist(
          queue,
          new Call.Delete(messages.stream().map(each -> new Job(queue, each).receipt()).toList()));
    }
    var counts = insist(queue, new Call.Count());
    return found.size() == before && counts.visible() + counts.inFlight() + counts.delayed() == 0;
  }

  /**
   * When the last delete began that is sure to be in the cut, since nothing else took its message.
   */
  private long lastDeleteNanos() {
    long last = Long.MIN_VALUE;
    for (var queue : queues) {
      var own = events.stream().filter(event -> event.queue() == queue.id()).toList();
      if (queue.declared().movesTo() != Event.Queue.NONE
          || own.stream().anyMatch(Event.Purge.class::isInstance)) continue;
      var gone = new HashSet<Long>();
      var firstDeletes = new HashMap<Long, Long>();
      for (var event : own) {
        if (event instanceof Event.Send send && isInCut(send)) gone.add(send.key());
        if (event instanceof Event.Delete delete)
          firstDeletes.merge(delete.key(), delete.call().startNanos(), Math::min);
      }
      for (var event : own) {
        if (event instanceof Event.Removal removal) gone.remove(removal.key());
      }
      found.get(queue.name()).forEach(one -> gone.remove(one.key));
      for (long key : gone) last = Math.max(last, firstDeletes.getOrDefault(key, last));
    }
    return Math.min(last, nanos.upperEndpoint());
  }

  /** A queue together with its dead-letter queue. */
  private void check(TestQueue queue) {
    var family = queues.stream().filter(each -> isOfFamily(queue, each.id())).toList();
    var keys = keysIn(family);
    var feed = of(Event.Subscriber.class).filter(each -> each.queue() == queue.id()).findAny();
    int source = feed.map(Event.Subscriber::topic).orElse(queue.id());
    var sends =
        Multimaps.index(
            of(Event.Send.class).filter(each -> each.queue() == source).iterator(),
            Event.Send::key);
    for (var each : family)
      found.get(each.name()).forEach(one -> checkKept(one, sends.get(one.key), feed.isEmpty()));
    if (queue.declared().fifo() && family.size() == 1 && feed.isEmpty()) checkOrder(queue, sends);

    if (family.size() == 1 && feed.isEmpty())
      saved.checkCut(queue, found.get(queue.name()).stream().map(Found::key).toList());
    // A purge of a wide queue may be under way.
    if (family.size() == 1 && feed.isEmpty() && !wide.contains(queue.name()))
      saved.checkPurge(queue);
    var mayBeGone = new HashSet<Long>();
    for (var event : events) {
      if (!(event instanceof Event.Request request) || !isOfFamily(queue, event.queue())) continue;
      if (request.call().startNanos() > nanos.upperEndpoint()) continue;
      boolean isDone = isInCut(request);
      switch (request) {
        case Event.Delete delete ->
            ended(
                delete.key(),
                isDone && delete.call().endNanos() < deletedBeforeNanos,
                keys,
                mayBeGone);
        case Event.Removal removal -> ended(removal.key(), isDone, keys, mayBeGone);
        case Event.Purge purge -> {
          checkPurge(purge, sends, mayBeGone);
        }
        default -> {}
      }
    }
    // The one that comes and goes is owed only some.
    if (of(Event.Subscription.class)
        .anyMatch(each -> each.queue() == queue.id() && !isOnlySubscription(each))) return;
    int modulus = feed.map(Event.Subscriber::modulus).orElse(1);
    if (feed.isPresent()
        && of(Event.Subscription.class).noneMatch(each -> each.queue() == queue.id())) return;
    for (var send : sends.values()) {
      boolean isDue =
          send.call().outcome() == Outcome.OK && send.call().endNanos() < sentBeforeNanos;
      if (!isDue || send.key() % modulus != 0 || mayBeGone.contains(send.key())) continue;
      require(keys.contains(send.key()), "no message is lost", send);
      site.trace.count(feed.isPresent() ? "copies found in cuts" : "messages found in cuts", 1);
    }
  }

  /** Whether it was made before the first publish. */
  private boolean isOnlySubscription(Event.Subscription change) {
    return change.begins()
        && of(Event.Send.class)
            .allMatch(send -> send.call().startNanos() >= change.call().endNanos());
  }

  private void ended(long key, boolean isDone, Set<Long> keys, Set<Long> mayBeGone) {
    mayBeGone.add(key);
    require(!isDone || !keys.contains(key), "a deleted message stays gone", key);
  }

  /** One that failed may take effect at any later time. */
  private void checkPurge(
      Event.Purge purge, ListMultimap<Long, Event.Send> sends, Set<Long> mayBeGone) {
    var call = purge.call();
    for (var send : sends.values()) {
      if (call.outcome() != Outcome.OK || send.call().startNanos() <= call.endNanos())
        mayBeGone.add(send.key());
    }
    if (!isInCut(purge)) return;
    for (var kept : found.get(queues.get(purge.queue()).name())) {
      boolean isOlder =
          sends.get(kept.key).stream()
              .anyMatch(send -> isInCut(send) && send.call().endNanos() < call.startNanos());
      require(!isOlder, "a purged message stays gone", kept.key);
    }
  }

  private void checkKept(Found one, List<Event.Send> attempts, boolean keepsId) {
    long body = Fingerprint.of(one.message.payload().toArray());
    require(!attempts.isEmpty() && attempts.getFirst().body() == body, "a body is kept", one.key);
    for (var send : attempts) {
      if (keepsId && send.call().outcome() == Outcome.OK)
        require(send.messageId() == one.id, "a message keeps its ID", send);
    }
    boolean isRepeated =
        of(Event.Receive.class)
            .filter(receive -> receive.queue() == one.queue.id())
            .flatMap(receive -> receive.deliveries().stream())
            .anyMatch(old -> old.messageId() == one.id && old.receipt() == one.message.claim());
    require(!isRepeated, "no receipt is given out twice", one.key);
  }

  private void checkOrder(TestQueue queue, ListMultimap<Long, Event.Send> sends) {
    var lastByGroup = new HashMap<Integer, Long>();
    for (var one : found.get(queue.name())) {
      var last = lastByGroup.put(sends.get(one.key).getFirst().group(), one.message.serial());
      require(last == null || last < one.message.serial(), "a group keeps its order", one.key);
    }
  }

  private void checkNewId(TestQueue queue) {
    var letter =
        Letter.write(
            0, Letter.newDedupKey(site.dice), queue.declared().fifo() ? 1 : 0, 0, site.dice);
    Answer<Reply.Sent> sent = site.simulation.await(done -> wire.call(queue, letter.alone(), done));
    if (!sent.ok()) return;
    long id = queue.messageId(sent.get().sequences().getFirst());
    require(
        of(Event.Send.class).noneMatch(old -> old.messageId() == id),
        "no ID is given out twice",
        id);
  }

  private Set<Long> keysIn(List<TestQueue> family) {
    var keys = new HashSet<Long>();
    for (var queue : family) {
      for (var one : found.get(queue.name()))
        require(
            keys.add(one.key), "a message is in one place, once", one.key + " in " + queue.name());
    }
    return keys;
  }

  private static boolean isOfFamily(TestQueue queue, int other) {
    return other == queue.id() || other == queue.declared().movesTo();
  }

  private boolean isInCut(Event.Request request) {
    var call = request.call();
    return call.outcome() == Outcome.OK && call.endNanos() < nanos.lowerEndpoint();
  }

  private <E extends Event> Stream<E> of(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast);
  }

  @CanIgnoreReturnValue
  private <R extends Reply> R insist(TestQueue queue, Call<R> call) {
    for (int tries = 0; ; tries++) {
      Answer<R> answer = site.simulation.await(done -> wire.call(queue, call, done));
      if (answer.ok()) return answer.get();
      require(tries < 100, "a restored cluster serves", answer);
      site.simulation.runFor(100);
    }
  }

  private void require(boolean holds, String promise, Object seen) {
    if (!holds)
      throw new AssertionError("backups: %s: %s, in the cut of %s".formatted(promise, seen, nanos));
  }
}
