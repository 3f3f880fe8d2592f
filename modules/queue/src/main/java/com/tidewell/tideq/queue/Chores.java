package com.tidewell.tideq.queue;

/**
 * The cleanup that one queue has coming. All of it can be worked out again from the stores, so it
 * is only a reminder, and nothing is lost with it in a crash.
 */
final class Chores {
  /** How long a finished record is kept, so that a repeated delete still succeeds. */
  static final long KEEP_FINISHED_MILLIS = 300_000;

  static final long NEVER = Long.MAX_VALUE;

  /** Finished messages whose bodies may not be released yet. */
  final SequenceSet finished = new SequenceSet();

  /** Whether the queue is in the agenda's line of those that have just changed. */
  boolean inLine;

  /** The queue's appointment in the agenda, on the loop's clock. */
  long appointmentMillis = NEVER;

  /** No message outlives its retention before this time of the stream's. */
  long expiryMillis;

  /** When to look for records to retire, in the state group's time. */
  long retireMillis;

  /** Where a search for records to retire goes on, or 0 if none is under way. */
  long retireAfter;

  /** Records above this key were made lately, so a search can end at the first young one there. */
  long settledThrough;

  /** The next value of {@link #settledThrough}, and the time from which it holds. */
  long nextSettledThrough;

  long nextSettledMillis;

  void finished(long sequence, long finishedMillis) {
    finished.add(sequence);
    retireBy(finishedMillis + KEEP_FINISHED_MILLIS);
  }

  void closed(long nowMillis) {
    retireBy(nowMillis + KEEP_FINISHED_MILLIS);
  }

  void retireBy(long millis) {
    retireMillis = Math.min(retireMillis, millis);
  }
}
