package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Follows messages from a queue into its dead-letter queue, or to the destination of its move
 * tasks. No client sees a move, so to the target it is a send with an unknown outcome. The other
 * checks then apply to each queue as usual.
 */
final class MoveCheck {
  private final QueueHistory source;
  private final @Nullable QueueHistory target;
  private final Purges sourcePurges;
  private final boolean deadLetters;
  private final Promise promise;

  private MoveCheck(QueueHistory source, @Nullable QueueHistory target) {
    this.source = source;
    this.target = target;
    sourcePurges = new Purges(source);
    deadLetters = source.settings().hasDeadLetterQueue();
    promise = deadLetters ? Promise.DEAD_LETTERED_ONCE : Promise.REDRIVEN_ONCE;
  }

  static void link(QueueHistory source, @Nullable QueueHistory target) {
    var check = new MoveCheck(source, target);
    source.messages().stream().filter(m -> !m.sends().isEmpty()).forEach(check::follow);
  }

  private void follow(Message message) {
    // Lost replies may have used up its deliveries unseen, so it can move at any later time.
    Call lastSeen = message.lastSeen();
    long movableFrom = lastSeen == null ? message.firstSentNanos() : lastSeen.startNanos();
    boolean deleted = message.isDeleted();
    message.deduceLifetime(sourcePurges);
    boolean owed = message.isOwed();
    message.mayBeMovedFrom(deleted ? Call.NEVER : movableFrom);
    int allowed = source.settings().maxReceiveCount();
    if (deadLetters && message.claims().stream().anyMatch(c -> c.receiveCount() > allowed)) {
      source.report(promise, message, "delivered too often");
    }
    if (target == null) {
      return;
    }
    Message moved = target.message(message.key());
    if (!deleted || message.mayHaveCopies() || !moved.claims().isEmpty()) {
      arrive(target, message, moved, movableFrom);
    }
    if (moved.claims().isEmpty()) {
      if (owed && source.drained() && moved.removals().stream().allMatch(Event.Removal::redrives)) {
        demand(target, message, moved);
      }
      return;
    }
    source.tally(deadLetters ? "dead letters received" : "redriven messages received");
    if (deleted && !message.mayHaveCopies()) {
      source.report(promise, message, "both deleted and moved");
    } else if (moved.claims().getFirst().receiveCount() <= allowed) {
      source.report(promise, message, "moved too soon, to be " + moved);
    }
  }

  /** The message has left the source, and no worker got it in the target. */
  private void demand(QueueHistory target, Message message, Message moved) {
    if (target.settings().movesTo() != Event.Queue.NONE) {
      moved.surelyArrived();
    } else if (target.drained() && target.all(Event.Purge.class).isEmpty()) {
      source.report(Promise.NOTHING_LOST, message, "is in neither queue");
    }
  }

  private void arrive(QueueHistory target, Message message, Message moved, long fromNanos) {
    for (Event.Send send : message.sends()) {
      // Sends too far apart keep their times, so that the target excuses their copies as well.
      long start = message.mayHaveCopies() ? send.call().startNanos() : fromNanos;
      var move = new Call(target.settings().queue(), 0, start, start, Outcome.UNKNOWN);
      moved.sent(new Event.Send(move, send.key(), send.body(), send.group(), 0, Fingerprint.NONE));
    }
    // A redriven message gets a new ID.
    if (deadLetters) {
      target.identify(moved, message.id());
    }
  }
}
