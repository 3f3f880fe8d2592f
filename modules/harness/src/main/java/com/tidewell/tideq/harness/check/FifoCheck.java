package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks order within message groups. One message is known to be ahead of another if it existed
 * before the other was first sent. When a message is delivered, each one ahead of it must be gone,
 * or stand before it in the same reply.
 */
final class FifoCheck {
  /** A delivery, and how many messages ahead of it the same reply accounts for. */
  private record Turn(Message message, Event.Receive receive, int aheadInReply) {}

  /** The messages of one group in one batch. */
  private record Lane(Call batch, int group) {}

  private static final class Group {
    final Intervals present = new Intervals();
    final List<Turn> turns = new ArrayList<>();
  }

  private FifoCheck() {}

  static void check(QueueHistory queue) {
    if (!queue.settings().fifo()) {
      return;
    }
    Map<Integer, Group> groups = new TreeMap<>();
    for (Message message : queue.messages()) {
      Group group = groups.computeIfAbsent(groupOf(message), _ -> new Group());
      group.present.add(message.lifetime().existsBy(), message.lifetime().mayBeGoneFrom());
    }
    for (Event.Receive receive : queue.all(Event.Receive.class)) {
      List<Message> earlier = new ArrayList<>();
      for (Event.Delivery delivery : receive.deliveries()) {
        Message message = queue.message(delivery.key());
        var turn = new Turn(message, receive, countAhead(earlier, message, receive));
        groups.computeIfAbsent(groupOf(message), _ -> new Group()).turns.add(turn);
        earlier.add(message);
      }
    }
    groups.values().forEach(group -> check(queue, group));
    checkBatches(queue, queue);
  }

  /**
   * The entries of a batch share a call, and are recorded in their order. They were sent to the
   * queue itself, or to its topic.
   */
  static void checkBatches(QueueHistory queue, QueueHistory sentTo) {
    Map<Lane, Message> latest = new HashMap<>();
    for (Event.Send send : sentTo.all(Event.Send.class)) {
      Message message = queue.withKey(send.key());
      // With several attempts, the entries may have been stored by different ones.
      if (message != null
          && send.call().ok()
          && sentTo.message(send.key()).sends().size() == 1
          && message.lifetime().existsBy() != Call.NEVER) {
        Message ahead = latest.put(new Lane(send.call(), send.group()), message);
        if (ahead != null && overtakes(message, ahead)) {
          queue.report(Promise.FIFO_ORDER, message, "overtook its batch's " + ahead);
        }
      }
    }
  }

  static boolean overtakes(Message message, Message ahead) {
    return message.claims().stream()
        .filter(claim -> claim.call().endNanos() < ahead.lifetime().mayBeGoneFrom())
        .anyMatch(claim -> claim.keysBeforeItInReply().noneMatch(key -> key == ahead.key()));
  }

  private static int countAhead(List<Message> others, Message message, Event.Receive receive) {
    long sent = message.lifetime().mayExistFrom();
    long end = receive.call().endNanos();
    return (int)
        others.stream()
            .filter(
                o -> groupOf(o) == groupOf(message) && o.lifetime().presentThroughout(sent, end))
            .count();
  }

  private static void check(QueueHistory queue, Group group) {
    var spans = new Intervals();
    for (Turn turn : group.turns) {
      spans.add(turn.message().lifetime().mayExistFrom(), turn.receive().call().endNanos());
    }
    int[] ahead = group.present.enclosing(spans);
    for (int i = 0; i < ahead.length; i++) {
      Turn turn = group.turns.get(i);
      int overtaken = ahead[i] - turn.aheadInReply();
      if (overtaken > 0) {
        String what = "overtook %d in receive %s".formatted(overtaken, turn.receive().call());
        queue.report(Promise.FIFO_ORDER, turn.message(), what);
      }
    }
  }

  private static int groupOf(Message message) {
    return message.sends().isEmpty() ? -1 : message.sends().getFirst().group();
  }
}
