package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one worker at a time owns a message. Receive counts put its deliveries in order, even
 * when their calls overlap. A gap in the counts is a delivery whose reply was lost.
 */
final class ReceiptCheck {
  private final QueueHistory queue;
  private final Message message;
  private final Claim claim;
  private final @Nullable Claim next;
  private final List<Call> handedBack;

  private ReceiptCheck(
      QueueHistory queue,
      Message message,
      Claim claim,
      @Nullable Claim next,
      List<Call> handedBack) {
    this.handedBack = handedBack;
    this.queue = queue;
    this.message = message;
    this.claim = claim;
    this.next = next;
  }

  static void check(QueueHistory queue, Message message, List<Call> handedBack) {
    List<Claim> claims = message.claims();
    for (int i = 0; i < claims.size(); i++) {
      Claim next = i + 1 < claims.size() ? claims.get(i + 1) : null;
      new ReceiptCheck(queue, message, claims.get(i), next, handedBack).check();
    }
  }

  private void check() {
    if (next != null) {
      checkHandOver(next);
    }
    claim.deletes().forEach(this::checkDelete);
    claim.changes().stream().map(Event.ChangeVisibility::call).forEach(this::checkChange);
  }

  private void checkHandOver(Claim next) {
    long nextEnd = next.call().endNanos();
    if (next.receiveCount() == claim.receiveCount()
        || next.delivery().receipt() == claim.delivery().receipt()
        || nextEnd < claim.call().startNanos()) {
      report(Promise.ONE_RECEIPT, "two deliveries do not follow each other");
    } else if (nextEnd < claim.earliestExpiry(nextEnd)) {
      var broken =
          claim.hasRefusedChangeEndingBy(nextEnd)
              ? Promise.REFUSAL_DID_NOTHING
              : Promise.NO_EARLY_REDELIVERY;
      report(broken, "delivery " + next.receiveCount() + " came too soon");
    }
    // In either order this is wrong. MessageCheck reports it if the delete was clearly first.
    if (claim.deletedBy() != Call.NEVER && claim.deletedBy() >= next.call().startNanos()) {
      report(Promise.STALE_RECEIPT_REFUSED, "deleted with receipt " + claim.receiveCount());
    }
  }

  private void checkDelete(Call delete) {
    // A winner that a purge has made the queue forget cannot be accepted afterwards.
    if (delete.ok() && claim.mayBeDeletedFrom(Call.NEVER) > message.lifetime().purgedBy()) {
      report(Promise.STALE_RECEIPT_REFUSED, "deleted after its purge by " + delete);
    }
    if (!delete.outcome().isRefusal() || mayBePurged(delete)) {
      return;
    }
    boolean remembered = delete.endNanos() - mayBeDeletedFrom() < Timeouts.MEMORY_NANOS;
    boolean won = claim.deletedBy() != Call.NEVER;
    if (remembered && (won || !mayBeSuperseded(delete))) {
      report(Promise.VALID_RECEIPT_ACCEPTED, "refused delete " + delete);
    }
  }

  private void checkChange(Call change) {
    boolean superseded = next != null && next.call().endNanos() < change.startNanos();
    if (change.ok() && (superseded || message.lifetime().goneBy() < change.startNanos())) {
      report(Promise.STALE_RECEIPT_REFUSED, "accepted change " + change);
    }
    if (!change.outcome().isRefusal() || mayBeDeletedFrom() <= change.endNanos()) {
      return;
    }
    // A release in doubt may have ended the timeout itself, but a void receipt never works again.
    if (claim.isAcceptedAfter(change.endNanos())
        || !(mayBePurged(change) || mayBeSuperseded(change))) {
      report(Promise.VALID_RECEIPT_ACCEPTED, "refused change " + change);
    }
  }

  private long mayBeDeletedFrom() {
    return claim.mayBeDeletedFrom(message.lifetime().mayBePurgedFrom());
  }

  private boolean mayBePurged(Call use) {
    return message.lifetime().mayBePurgedFrom() <= use.endNanos();
  }

  /** On a standard queue a receipt outlives its timeout, until the next delivery. */
  private boolean mayBeSuperseded(Call use) {
    if (queue.settings().fifo()) {
      return use.endNanos() >= claim.hiddenUntil();
    }
    boolean nextCameLater =
        next != null
            && next.receiveCount() == claim.receiveCount() + 1
            && next.call().startNanos() > use.endNanos()
            && handedBack.stream()
                .noneMatch(undone ->
                    undone.endNanos() >= claim.call().startNanos()
                        && undone.startNanos() <= use.endNanos());
    return !nextCameLater && use.endNanos() >= claim.earliestExpiry(use.endNanos());
  }

  private void report(Promise promise, String what) {
    queue.report(promise, message, what);
  }
}
