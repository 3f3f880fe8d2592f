package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.support.SequenceSet.NONE;

import com.tidewell.tideq.queue.support.TimedSet;
import org.jspecify.annotations.Nullable;

/**
 * Which of a queue's messages are visible, in flight or finished.
 *
 * <p>The tail, past the newest message that anything has happened to, is all visible and costs
 * nothing. The 64 messages before it are the window, and take a bit in each of three words. Only
 * what is still alive when it slides out of the window goes to the {@link Overflow}, which most
 * queues never have. A view extends this so that a queue is one object.
 *
 * <p>It does not follow the stream, so it does not matter which of the two replicas is ahead.
 */
abstract class MessageWindow {
  private final byte windowSize;

  /** Bit n of each word stands for the message n before this one. */
  private long tailAfter;

  private long visibleBits;
  private long inFlightBits;

  /** Their bodies may not be released yet. */
  private long finishedBits;

  /** No lease in the window ends before this. */
  private long windowDueMillis = TimedSet.NEVER;

  private @Nullable Overflow overflow;

  MessageWindow(int windowSize) {
    this.windowSize = (byte) windowSize;
  }

  abstract Overflow newOverflow();

  /** Adds a live message that slides out of the window. Only its record knows the details. */
  abstract void spill(long sequence, boolean inFlight, Overflow into);

  /** Nothing has happened to any message after this one. */
  public final long tailAfter() {
    return tailAfter;
  }

  /** Whether the message is sure to have no record. */
  public final boolean isUntouched(long sequence) {
    return sequence > tailAfter;
  }

  final boolean isVisible(long sequence) {
    if (sequence > tailAfter) return true;
    if (isInWindow(sequence)) return (visibleBits & bitOf(sequence)) != 0;
    return overflow != null && overflow.visible.contains(sequence);
  }

  public final boolean isInFlight(long sequence) {
    if (isInWindow(sequence)) return (inFlightBits & bitOf(sequence)) != 0;
    return overflow != null && overflow.inFlight.contains(sequence);
  }

  /** The lowest that is not below {@code from}. It may be one that has not been sent yet. */
  public final long nextVisible(long from) {
    if (from > tailAfter) return from;
    long older = overflow == null || isInWindow(from) ? NONE : overflow.visible.next(from);
    return older != NONE ? older : Math.min(next(visibleBits, from), tailAfter + 1);
  }

  /** The oldest message that is not gone. It may be one that has not been sent yet. */
  public final long oldest() {
    long oldest = Math.min(next(visibleBits | inFlightBits, 0), tailAfter + 1);
    return overflow == null ? oldest : Math.min(oldest, overflow.oldest());
  }

  /** The same from that one on, without the {@link Sleepers}. */
  public final long nextAwake(long from) {
    long next = Math.min(nextLiveInWindow(from), Math.max(from, tailAfter + 1));
    return overflow == null ? next : Math.min(next, overflow.nextAwake(from));
  }

  final long visibleCount(long lastSequence) {
    long older = overflow == null ? 0 : overflow.visible.size();
    return older + Long.bitCount(visibleBits) + Math.max(0, lastSequence - tailAfter);
  }

  public final long inFlightCount() {
    return Long.bitCount(inFlightBits) + (overflow == null ? 0 : overflow.inFlight.count());
  }

  /** The lowest that is not below {@code from}. */
  public final long nextInFlight(long from) {
    return Math.min(
        next(inFlightBits, from), overflow == null ? NONE : overflow.inFlight.next(from));
  }

  /** How many messages up to that one are visible or in flight. */
  public final long undelayedThrough(long last) {
    long count =
        Long.bitCount((visibleBits | inFlightBits) & ~bitsAfter(last))
            + Math.max(0, last - tailAfter);
    if (overflow == null) return count;
    return count + overflow.visible.countThrough(last) + overflow.inFlight.countThrough(last);
  }

  /**
   * The lowest finished message, not below {@code from}, whose body may not be released yet. Those
   * below {@link #oldest} can be left out: all of them are to be released anyway.
   */
  public final long nextFinished(long from) {
    return Math.min(
        next(finishedBits, from), overflow == null ? NONE : overflow.finished.next(from));
  }

  public final void forgetFinishedThrough(long last) {
    finishedBits &= bitsAfter(last);
    if (overflow != null) overflow.finished.removeThrough(last);
  }

  public final @Nullable Overflow overflow() {
    return overflow;
  }

  public final Overflow ensureOverflow() {
    if (overflow == null) overflow = newOverflow();
    return overflow;
  }

  /** Left to the sweeper, so that a busy queue does not make a new one again and again. */
  public final void dropOverflowIfEmpty() {
    if (overflow != null && overflow.isEmpty()) overflow = null;
  }

  final boolean isInWindow(long sequence) {
    return sequence <= tailAfter && sequence > tailAfter - windowSize;
  }

  final int liveInWindow() {
    return Long.bitCount(visibleBits | inFlightBits);
  }

  /** How far the window can slide before a live message leaves it. */
  final int roomInWindow() {
    return Long.numberOfLeadingZeros(visibleBits | inFlightBits) - (Long.SIZE - windowSize);
  }

  /** The window's lowest message that is visible or in flight, and not below {@code from}. */
  final long nextLiveInWindow(long from) {
    return next(visibleBits | inFlightBits, from);
  }

  final long nextInFlightInWindow(long from) {
    return next(inFlightBits, from);
  }

  final long windowDueMillis() {
    return windowDueMillis;
  }

  final void setWindowDueMillis(long dueMillis) {
    windowDueMillis = dueMillis;
  }

  final void addVisible(long sequence) {
    if (isInWindow(sequence)) visibleBits |= bitOf(sequence);
    else if (sequence <= tailAfter) ensureOverflow().visible.add(sequence);
  }

  final void removeVisible(long sequence) {
    if (sequence > tailAfter) removeFromTail(sequence, sequence);
    else if (isInWindow(sequence)) visibleBits &= ~bitOf(sequence);
    else if (overflow != null) overflow.visible.remove(sequence);
  }

  /** It is not in the tail. Also for a message whose deadline has changed. */
  final void addInFlight(long sequence, long deadlineMillis) {
    if (!isInWindow(sequence)) {
      ensureOverflow().inFlight.add(sequence, deadlineMillis);
      return;
    }
    inFlightBits |= bitOf(sequence);
    boolean alone = inFlightBits == bitOf(sequence);
    windowDueMillis = alone ? deadlineMillis : Math.min(windowDueMillis, deadlineMillis);
  }

  final void removeInFlight(long sequence) {
    if (isInWindow(sequence)) keepInFlight(inFlightBits & ~bitOf(sequence));
    else if (overflow != null) overflow.inFlight.remove(sequence);
  }

  /** It is not in the tail. */
  final void addFinished(long sequence) {
    if (isInWindow(sequence)) finishedBits |= bitOf(sequence);
    else ensureOverflow().finished.add(sequence);
  }

  /**
   * Slides the window up to {@code last}. The tail's messages before {@code first} stay visible.
   */
  final void removeFromTail(long first, long last) {
    if (last <= tailAfter) return;
    long firstOfTail = tailAfter + 1;
    long lastOutside = last - windowSize;
    spillThrough(lastOutside);
    if (firstOfTail < first && firstOfTail <= lastOutside)
      ensureOverflow().visible.addRange(firstOfTail, Math.min(first - 1, lastOutside));
    long distance = last - tailAfter;
    tailAfter = last;
    visibleBits =
        slide(visibleBits, distance) | (bitsAfter(firstOfTail - 1) & ~bitsAfter(first - 1));
    keepInFlight(slide(inFlightBits, distance));
    finishedBits = slide(finishedBits, distance);
  }

  /** Takes out all live messages up to that one. */
  final void removeThrough(long last) {
    visibleBits &= bitsAfter(last);
    keepInFlight(inFlightBits & bitsAfter(last));
    if (overflow != null) overflow.removeThrough(last);
    removeFromTail(tailAfter + 1, last);
  }

  private void spillThrough(long last) {
    for (long live = nextLiveInWindow(0); live <= last; live = nextLiveInWindow(live + 1))
      spill(live, isInFlight(live), ensureOverflow());
    // With no overflow, nothing older is alive.
    if (overflow == null) return;
    for (long each = next(finishedBits, 0); each <= last; each = next(finishedBits, each + 1))
      overflow.finished.add(each);
  }

  private void keepInFlight(long bits) {
    inFlightBits = bits;
    if (bits == 0) windowDueMillis = TimedSet.NEVER;
  }

  /** The lowest message of the word that is not below {@code from}. */
  private long next(long bits, long from) {
    long left = bits & bitsAfter(from - 1);
    return left == 0 ? NONE : tailAfter - (Long.SIZE - 1 - Long.numberOfLeadingZeros(left));
  }

  private long bitOf(long sequence) {
    return 1L << (tailAfter - sequence);
  }

  private long bitsAfter(long sequence) {
    return sequence >= tailAfter ? 0 : allBits() & ~slide(-1, tailAfter - sequence);
  }

  private long allBits() {
    return -1L >>> (Long.SIZE - windowSize);
  }

  private long slide(long bits, long distance) {
    return distance >= windowSize ? 0 : (bits << distance) & allBits();
  }
}
