package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply.Stepped.Outcome;

/** What a batch's outcome means for a task's work on one part: its end, or a pause. */
public final class TaskPatience {
  public static final long BRIEF_MILLIS = 50;
  static final long HELD_UP_MILLIS = 500;

  /** A replica that is away may come back with the bodies that could not be read. */
  private static final int REREADS = 15;

  private static final long REREAD_MILLIS = 1_000;

  private int rereads;

  public Status statusAfter(Outcome outcome) {
    return switch (outcome) {
      case GOES_ON, HELD_UP -> Status.RUNNING;
      case DRAINED -> Status.COMPLETED;
      case NO_SOURCE -> Status.FAILED_NO_SOURCE;
      case DESTINATION_GONE -> Status.FAILED_DESTINATION_GONE;
      case UNREADABLE -> rereads++ < REREADS ? Status.RUNNING : Status.FAILED_UNREADABLE;
    };
  }

  /** After a batch that has moved nothing. */
  public static long pauseMillis(Outcome outcome) {
    return switch (outcome) {
      case HELD_UP -> HELD_UP_MILLIS;
      case UNREADABLE -> REREAD_MILLIS;
      default -> BRIEF_MILLIS;
    };
  }
}
