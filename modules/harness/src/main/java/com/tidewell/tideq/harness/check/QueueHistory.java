package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The events of one queue, sorted by the message that they concern. */
final class QueueHistory {
  private final Map<Class<?>, List<Event>> eventsByKind = new LinkedHashMap<>();
  private final Long2ObjectMap<Message> byKey = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<Message> byId = new Long2ObjectOpenHashMap<>();
  private final Verdict verdict;
  private Event.Queue settings;

  QueueHistory(int queue, Verdict verdict) {
    this.verdict = verdict;
    settings = Event.Queue.standard(queue, "#" + queue);
  }

  void add(Event event) {
    if (event instanceof Event.Queue declared) {
      settings = declared;
    }
    eventsByKind.computeIfAbsent(event.getClass(), _ -> new ArrayList<>()).add(event);
  }

  Event.Queue settings() {
    return settings;
  }

  @SuppressWarnings("unchecked") // each list holds the class that is its key
  <E extends Event> List<E> all(Class<E> kind) {
    return (List<E>) eventsByKind.getOrDefault(kind, List.of());
  }

  Stream<Call> calls() {
    return eventsByKind.values().stream().flatMap(List::stream).flatMap(QueueHistory::callsOf);
  }

  private static Stream<Call> callsOf(Event event) {
    return switch (event) {
      case Event.Request request -> Stream.of(request.call());
      case Event.Listing listing -> listing.pages().stream().map(Event.Page::call);
      case Event.Recreation recreation -> Stream.of(recreation.delete());
      case Event.Queue _,
          Event.Subscriber _,
          Event.NoMajority _,
          Event.Healthy _,
          Event.Drained _ ->
          Stream.empty();
    };
  }

  boolean drained() {
    return !all(Event.Drained.class).isEmpty();
  }

  Collection<Message> messages() {
    return byKey.values();
  }

  Message message(long key) {
    return byKey.computeIfAbsent(key, Message::new);
  }

  @Nullable Message withKey(long key) {
    return byKey.get(key);
  }

  @Nullable Message withId(long messageId) {
    return byId.get(messageId);
  }

  void report(Promise promise, Supplier<String> what) {
    verdict.report(promise, () -> "queue " + settings.name() + ": " + what.get());
  }

  void report(Promise promise, Message message, String what) {
    report(promise, () -> what + ": " + message);
  }

  /** Files the events that name a message by its key. */
  void gatherMessages() {
    for (Event.Send send : all(Event.Send.class)) {
      message(send.key()).sent(send);
      identify(message(send.key()), send.messageId());
    }
    for (Event.Receive receive : all(Event.Receive.class)) {
      for (Event.Delivery delivery : receive.deliveries()) {
        message(delivery.key()).delivered(new Claim(receive, delivery));
        identify(message(delivery.key()), delivery.messageId());
      }
    }
    for (Event.Recreation recreation : all(Event.Recreation.class)) {
      messages().forEach(message -> message.met(recreation));
    }
    all(Event.Removal.class).forEach(removal -> message(removal.key()).removed(removal));
    all(Event.Delete.class).forEach(this::gatherUse);
    all(Event.ChangeVisibility.class).forEach(this::gatherUse);
  }

  private void gatherUse(Event.ReceiptUse use) {
    Message message = byKey.get(use.key());
    Claim claim = message == null ? null : message.claimWith(use.receipt());
    if (claim != null) {
      claim.used(use);
    } else if (use.call().ok()) {
      report(Promise.STALE_RECEIPT_REFUSED, () -> "accepted a receipt from elsewhere: " + use);
    }
  }

  void identify(Message message, long messageId) {
    if (messageId == Fingerprint.NONE) {
      return;
    }
    message.identifiedAs(messageId);
    Message other = byId.putIfAbsent(messageId, message);
    if (other != null && other.key() != message.key()) {
      report(Promise.ONE_ID_PER_SEND, message, "has the same ID as message " + other.key());
    }
  }

  /** Files the events that name a message by its ID, once all IDs are known. */
  void gatherSightings() {
    var strangers = new LongOpenHashSet();
    for (Event.Read read : all(Event.Read.class)) {
      Message message = withId(read.messageId());
      if (message != null && read.call().ok()) {
        message.read(read);
      } else if (read.body() != Fingerprint.NONE) {
        strangers.add(read.messageId());
      }
    }
    for (Event.Listing listing : all(Event.Listing.class)) {
      for (Event.Page page : listing.pages()) {
        for (long id : page.messageIds()) {
          Message message = withId(id);
          if (message != null) {
            message.seen(page.call());
          } else {
            strangers.add(id);
          }
        }
      }
    }
    // An ID that no client knows can only belong to a send whose reply was lost.
    long nameless = messages().stream().mapToLong(Message::namelessCopies).sum();
    if (strangers.size() > nameless) {
      report(
          Promise.NOTHING_INVENTED,
          () ->
              "showed %d strange IDs, with %d sends unanswered"
                  .formatted(strangers.size(), nameless));
    }
  }

  void tallyEvidence() {
    eventsByKind.forEach((kind, events) ->
        events.stream()
            .flatMap(QueueHistory::callsOf)
            .collect(Collectors.groupingBy(Call::outcome, Collectors.counting()))
            .forEach((outcome, n) -> verdict.weighed(kind.getSimpleName() + " " + outcome, n)));
    verdict.weighed("deliveries", messages().stream().mapToLong(m -> m.claims().size()).sum());
    verdict.weighed(
        "messages skipped, as resent too late or to a new queue",
        messages().stream().filter(Message::mayHaveCopies).count());
  }

  void tally(String what) {
    verdict.weighed(what, 1);
  }
}
