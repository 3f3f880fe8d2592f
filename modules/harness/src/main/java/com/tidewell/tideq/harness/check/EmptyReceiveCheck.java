package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.List;

/**
 * Finds receives that were empty while a message of a standard queue waited. A message waited from
 * its acknowledgement, if it had no delay, until the start of the call that got its first delivery.
 * The promise excepts one that cannot be read.
 */
final class EmptyReceiveCheck {
  private EmptyReceiveCheck() {}

  static void check(QueueHistory queue, Reach reach) {
    if (queue.settings().fifo()) {
      return;
    }
    List<Message> waiting =
        queue.messages().stream()
            .filter(
                message -> hasWaited(message) && reach.handedBack().apply(message.key()).isEmpty())
            .toList();
    List<Call> empties =
        queue.all(Event.Receive.class).stream()
            .filter(receive -> receive.call().ok() && receive.deliveries().isEmpty())
            .map(Event.Receive::call)
            .filter(reach.asksOnePart().negate())
            .toList();
    var waits = new Intervals();
    waiting.forEach(message -> waits.add(message.acknowledgedNanos(), askedForNanos(message)));
    var spans = new Intervals();
    empties.forEach(call -> spans.add(call.startNanos(), call.endNanos()));
    int[] missed = waits.enclosing(spans);
    for (int i = 0; i < missed.length; i++) {
      Call empty = empties.get(i);
      queue.tally("empty receives judged");
      if (missed[i] > 0) {
        waiting.stream()
            .filter(message -> message.acknowledgedNanos() < empty.startNanos())
            .filter(message -> empty.endNanos() < askedForNanos(message))
            .filter(message -> !reach.mayBeDamaged().test(message.firstSentNanos(), empty))
            .findFirst()
            .ifPresent(message ->
                queue.report(
                    Promise.EMPTY_MEANS_EMPTY,
                    message,
                    "receive " + empty + " was empty beside it"));
      }
    }
  }

  private static boolean hasWaited(Message message) {
    return !message.mayHaveCopies()
        && !message.claims().isEmpty()
        && message.claims().getFirst().receiveCount() == 1
        && message.sends().stream().allMatch(send -> send.delayMillis() == 0);
  }

  private static long askedForNanos(Message message) {
    return message.claims().stream()
        .mapToLong(claim -> claim.call().startNanos())
        .min()
        .orElseThrow();
  }
}
