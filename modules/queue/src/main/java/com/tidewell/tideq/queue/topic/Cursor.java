package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * How far a topic has come with one queue, in the topic's sequence numbers.
 *
 * <pre>
 * ──── settled ────┤──── taken by a majority ────┤──── waiting ────┤──── none for this queue ────
 *               settled                         sent              last
 * </pre>
 *
 * <p>Copies go in order, so the queue always has a prefix of them, and a word about one copy holds
 * for all before it. An older cursor is always safe: the queue knows a repeat by its number.
 */
final class Cursor implements Encodable {
  /**
   * The copies up to a point, which are settled once every replica has that much of the queue's
   * log.
   */
  record Prefix(long through, long copies, long logIndex) {}

  final Part queue;
  final long account;
  private long settled;
  private long sent;
  private long last;

  /** How many the queue's shard had accepted, by its latest answer. */
  private long losses;

  /** Counts of copies, for display. An expiry or a loss can leave them too high for a while. */
  private long waiting;

  private long unsettled;

  /** How much of the queue's log holds what was sent. It is 0 exactly if all that is settled. */
  private long logIndex;

  /** The queue had the copies up to here before a loss, so no hold keeps them from it. */
  private long undoneThrough;

  Cursor(Part queue, long account) {
    this.queue = queue;
    this.account = account;
  }

  long settled() {
    return settled;
  }

  long sent() {
    return sent;
  }

  long last() {
    return last;
  }

  long losses() {
    return losses;
  }

  long waiting() {
    return waiting;
  }

  boolean hasWaiting() {
    return sent < last;
  }

  long undoneThrough() {
    return undoneThrough;
  }

  boolean isRepeating() {
    return sent < undoneThrough;
  }

  boolean isDone() {
    return settled >= last;
  }

  /** No copy may overtake those that a loss has undone. */
  long lossesAllowed() {
    return logIndex == 0 ? Long.MAX_VALUE : losses;
  }

  @Nullable Prefix unsettled() {
    return logIndex == 0 ? null : new Prefix(sent, unsettled, logIndex);
  }

  void add(long sequence) {
    Invariant.check(sequence > last, "message %d is addressed after %d", sequence, last);
    if (!hasWaiting()) sent = sequence - 1;
    last = sequence;
    waiting++;
    tidy();
  }

  /** The queue has taken so many copies, which were all that it had coming up to that message. */
  void pass(long through, int copies, long appliedIndex) {
    if (through <= sent) return;
    sent = through;
    waiting -= copies;
    unsettled += copies;
    logIndex = Math.max(logIndex, appliedIndex);
    tidy();
  }

  /** The messages up to that one need never be sent again, whether or not they have been. */
  void settle(long through, long copies) {
    if (through <= settled) return;
    settled = Math.min(through, last);
    sent = Math.max(sent, settled);
    unsettled -= copies;
    if (settled == sent) logIndex = 0;
    tidy();
  }

  /** A cursor for the copies that wait, at the queue that takes this one's place. */
  Cursor handedTo(Part successor) {
    var next = new Cursor(successor, account);
    next.settled = sent;
    next.sent = sent;
    next.last = last;
    next.waiting = waiting;
    return next;
  }

  /** Goes back to what is settled, and returns how many copies must be sent again. */
  long rewind(long newLosses) {
    long repeated = unsettled;
    losses = newLosses;
    undoneThrough = Math.max(undoneThrough, sent);
    sent = settled;
    waiting += repeated;
    logIndex = 0;
    tidy();
    return repeated;
  }

  private void tidy() {
    if (logIndex == 0) settled = sent;
    Invariant.check(settled <= sent && sent <= last, "a cursor is out of order");
    waiting = Math.clamp(waiting, 0, last - sent);
    unsettled = Math.clamp(unsettled, 0, sent - settled);
  }

  /** What is saved amid a repeat. The next leader hears of the loss anew, and goes back as far. */
  private Cursor asBeforeTheLoss() {
    var before = new Cursor(queue, account);
    before.settled = settled;
    before.sent = undoneThrough;
    before.last = last;
    before.losses = losses - 1;
    before.waiting = waiting;
    before.unsettled = unsettled + waiting;
    before.logIndex = Long.MAX_VALUE;
    before.tidy();
    return before;
  }

  @Override
  public void encode(Encoder out) {
    if (isRepeating()) {
      asBeforeTheLoss().encode(out);
      return;
    }
    out.value(queue).number(account).number(settled).number(sent - settled).number(last - sent);
    out.number(losses).number(waiting).number(unsettled).number(logIndex);
  }

  static Cursor decode(Decoder in) {
    var cursor = new Cursor(Part.decode(in), in.number());
    cursor.settled = in.number();
    cursor.sent = cursor.settled + in.number();
    cursor.last = cursor.sent + in.number();
    cursor.losses = in.number();
    cursor.waiting = in.number();
    cursor.unsettled = in.number();
    cursor.logIndex = in.number();
    return cursor;
  }
}
