package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Checks one subscriber of a topic. Each message that it may get is filed as a send to its queue
 * whose outcome is unknown. So the queue's own checks find a copy that comes twice, or should not
 * have come, and this finds one that is missing or out of order.
 */
final class TopicCheck {
  private record Copy(Message published, Message delivered) {}

  private final QueueHistory topic;
  private final QueueHistory queue;
  private final List<Call> beginnings;
  private final List<Call> endings;
  private final List<Copy> copies = new ArrayList<>();

  /** Call it once both have gathered their messages. */
  TopicCheck(QueueHistory topic, QueueHistory queue, int modulus) {
    this.topic = topic;
    this.queue = queue;
    beginnings = changes(queue, true);
    endings = changes(queue, false);
    for (Message published : topic.messages()) {
      if (published.key() % modulus != 0 || published.sends().isEmpty() || !mayGet(published)) {
        continue;
      }
      Message delivered = queue.message(published.key());
      for (Event.Send send : published.sends()) {
        Call call = send.call().with(Outcome.UNKNOWN);
        delivered.sent(
            new Event.Send(call, send.key(), send.body(), send.group(), 0, Fingerprint.NONE));
      }
      copies.add(new Copy(published, delivered));
    }
  }

  private static List<Call> changes(QueueHistory queue, boolean begins) {
    return queue.all(Event.Subscription.class).stream()
        .filter(change -> change.begins() == begins && !change.call().outcome().didNothing())
        .map(Event.Subscription::call)
        .toList();
  }

  private boolean mayGet(Message published) {
    long from = published.firstSentNanos();
    long to = published.acknowledgedNanos();
    long endedFrom = latestStart(endings, from);
    return beginnings.stream()
        .anyMatch(call -> call.startNanos() <= to && call.settledNanos() >= endedFrom);
  }

  private boolean mustGet(Message published) {
    long to = published.acknowledgedNanos();
    long begunFrom = latestStart(beginnings, published.firstSentNanos());
    return to != Call.NEVER
        && begunFrom != Long.MIN_VALUE
        && endings.stream()
            .noneMatch(call -> call.startNanos() <= to && call.settledNanos() >= begunFrom);
  }

  /** Of the calls that were acknowledged by then. */
  private static long latestStart(List<Call> calls, long byNanos) {
    return calls.stream()
        .filter(call -> call.ok() && call.endNanos() < byNanos)
        .mapToLong(Call::startNanos)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Call it once lifetimes are known. */
  void check() {
    for (Copy copy : copies) {
      if (mustGet(copy.published)) {
        queue.tally("copies owed to subscribers");
        if (queue.drained() && copy.delivered.lifetime().mayBeGoneFrom() == Call.NEVER) {
          queue.report(Promise.EACH_SUBSCRIBER_GETS_IT, copy.published, "never got");
        }
      }
    }
    if (queue.settings().fifo()) {
      FifoCheck.checkBatches(queue, topic);
      copies.stream()
          .filter(copy -> !copy.delivered.claims().isEmpty() && !copy.published.mayHaveCopies())
          .collect(
              Collectors.groupingBy(
                  copy -> copy.published.sends().getFirst().group(),
                  TreeMap::new,
                  Collectors.toList()))
          .values()
          .forEach(this::checkOrder);
    }
  }

  /** Goes through one group as it was published, and keeps those ahead by when they may be gone. */
  private void checkOrder(List<Copy> group) {
    var unacknowledged = new ArrayDeque<>(sorted(group, Message::acknowledgedNanos));
    var ahead = new TreeMap<Long, List<Message>>();
    for (Copy copy : sorted(group, Message::firstSentNanos)) {
      while (!unacknowledged.isEmpty()
          && unacknowledged.getFirst().published.acknowledgedNanos()
              < copy.published.firstSentNanos()) {
        Message earlier = unacknowledged.removeFirst().delivered;
        ahead
            .computeIfAbsent(earlier.lifetime().mayBeGoneFrom(), _ -> new ArrayList<>())
            .add(earlier);
      }
      ahead.tailMap(copy.delivered.claims().getFirst().call().endNanos()).values().stream()
          .flatMap(List::stream)
          .filter(earlier -> FifoCheck.overtakes(copy.delivered, earlier))
          .findFirst()
          .ifPresent(earlier ->
              queue.report(Promise.FIFO_ORDER, copy.delivered, "overtook its topic's " + earlier));
    }
  }

  private static List<Copy> sorted(List<Copy> copies, Function<Message, Long> time) {
    return copies.stream()
        .sorted(Comparator.comparing(copy -> time.apply(copy.published)))
        .toList();
  }
}
