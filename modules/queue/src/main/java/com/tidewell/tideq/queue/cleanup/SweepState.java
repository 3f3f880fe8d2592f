package com.tidewell.tideq.queue.cleanup;

import org.jspecify.annotations.Nullable;

/**
 * What the sweeper remembers of one queue between its visits. All of it can be worked out again
 * from the stores, so nothing is lost with it in a crash. The reminders that each message touches
 * are in the {@code QueueView} itself.
 */
public final class SweepState {
  /** How long a finished record is kept, so that a repeated delete still succeeds. */
  public static final long KEEP_FINISHED_MILLIS = 300_000;

  public static final long NEVER = Long.MAX_VALUE;

  /** The queue's appointment in the schedule, on the loop's clock. */
  long appointmentMillis = NEVER;

  /** Where a search for records to retire goes on, or 0 if none is under way. */
  long retireAfter;

  /**
   * While moves keep bodies: every other body up to here has been released. A kept one is released
   * as a finished message, whose reminder is then never dropped.
   */
  public long sweptThrough;

  /** Null unless the queue has too many records to look at all in every search. */
  @Nullable RecentTails recentTails;

  @Nullable ExpiryPass expiryPass;

  /** The cut-off of the last such pass. What is older and still held is gone, or on the move. */
  long expiredBeforeMillis;

  /** The cold halves of the view's counters: what it counted in the periods that have closed. */
  public long receivedEarlier;

  public long deletedEarlier;
}
