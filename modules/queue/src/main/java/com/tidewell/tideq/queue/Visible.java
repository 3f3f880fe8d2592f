package com.tidewell.tideq.queue;

/**
 * A queue's visible messages. They are the whole tail of the stream past the newest message that
 * anything has happened to, which costs no memory, and some stragglers before it.
 *
 * <p>It does not follow the stream, so it does not matter which of the two replicas is ahead.
 */
final class Visible {
  private final SequenceSet stragglers = new SequenceSet();
  private long tailAfter;

  /** Nothing has happened to any message after this one. */
  long tailAfter() {
    return tailAfter;
  }

  long heapBytes() {
    return stragglers.heapBytes();
  }

  boolean contains(long sequence) {
    return sequence > tailAfter || stragglers.contains(sequence);
  }

  long count(long lastSequence) {
    return stragglers.size() + Math.max(0, lastSequence - tailAfter);
  }

  long countThrough(long last) {
    return stragglers.countThrough(last) + Math.max(0, last - tailAfter);
  }

  /** The lowest that is not below {@code from}. It may be one that has not been sent yet. */
  long next(long from) {
    return Math.min(stragglers.next(from), Math.max(from, tailAfter + 1));
  }

  void add(long sequence) {
    if (sequence <= tailAfter) stragglers.add(sequence);
  }

  void remove(long sequence) {
    if (sequence <= tailAfter) stragglers.remove(sequence);
    else removeFromTail(sequence, sequence);
  }

  void removeFromTail(long first, long last) {
    stragglers.addRange(tailAfter + 1, first - 1);
    tailAfter = Math.max(tailAfter, last);
  }

  void removeThrough(long last) {
    stragglers.removeThrough(last);
    tailAfter = Math.max(tailAfter, last);
  }
}
