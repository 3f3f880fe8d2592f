package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Follows messages from a queue into its dead-letter queue. No client sees a move, so to the target
 * it is a send with an unknown outcome. The other checks then apply to each queue as usual.
 */
final class DeadLetterCheck {
  private DeadLetterCheck() {}

  static void link(QueueHistory source, @Nullable QueueHistory target) {
    var sourcePurges = new Purges(source.all(Event.Purge.class));
    for (Message message : source.messages()) {
      if (message.sends().isEmpty()) {
        continue;
      }
      // Lost replies may have used up its deliveries unseen, so it can move at any later time.
      Call lastSeen = message.lastSeen();
      long movableFrom = lastSeen == null ? message.firstSentNanos() : lastSeen.startNanos();
      boolean deleted = message.deletedByNanos() != Call.NEVER;
      message.deduceLifetime(sourcePurges);
      boolean mustSurface = message.lifetime().neverEnds();
      message.mayBeMovedFrom(deleted ? Call.NEVER : movableFrom);
      int allowed = source.settings().maxReceiveCount();
      if (!message.claims().isEmpty() && message.claims().getLast().receiveCount() > allowed) {
        source.report(Promise.DEAD_LETTERED_ONCE, message, "delivered too often");
      }
      if (target == null) {
        continue;
      }
      Message moved = target.message(message.key());
      if (!deleted || !moved.claims().isEmpty()) {
        arrive(target, message, moved, movableFrom);
      }
      if (moved.claims().isEmpty()) {
        if (mustSurface && source.drained() && target.drained() && neverPurged(target)) {
          source.report(Promise.NOTHING_LOST, message, "is in neither queue");
        }
      } else if (deleted && !message.outlivedDedupWindow()) {
        source.report(Promise.DEAD_LETTERED_ONCE, message, "both deleted and moved");
      } else if (moved.claims().getFirst().receiveCount() <= allowed) {
        source.report(Promise.DEAD_LETTERED_ONCE, message, "moved too soon, to be " + moved);
      }
    }
  }

  private static void arrive(QueueHistory target, Message message, Message moved, long fromNanos) {
    for (Event.Send send : message.sends()) {
      // Sends too far apart keep their times, so that the target excuses their copies as well.
      long start = message.outlivedDedupWindow() ? send.call().startNanos() : fromNanos;
      var move = new Call(target.settings().queue(), 0, start, start, Outcome.UNKNOWN);
      moved.sent(new Event.Send(move, send.key(), send.body(), send.group(), 0, Fingerprint.NONE));
    }
    target.identify(moved, message.id());
  }

  private static boolean neverPurged(QueueHistory queue) {
    return queue.all(Event.Purge.class).isEmpty();
  }
}
