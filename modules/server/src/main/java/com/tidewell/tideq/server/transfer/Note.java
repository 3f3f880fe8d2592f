package com.tidewell.tideq.server.transfer;

import java.time.Duration;

/**
 * How far one message has come.
 *
 * @param name its ID in a queue, or its line's number in a file
 * @param sinceMillis when it reached its stage, by the wall clock
 * @param receipt what deletes it at its source, or empty if nothing is left to delete
 * @param isLastReceive whether its source will dead-letter it, and not deliver it again
 */
record Note(
    String dedupId,
    String name,
    Stage stage,
    long sinceMillis,
    String receipt,
    boolean isLastReceive) {
  /**
   * A queue knows a repeated send or delete for 5 minutes. The rest is for the repeat's way there.
   */
  static final Duration REMEMBERED = Duration.ofSeconds(270);

  enum Stage {
    /** No queue has it but its source. */
    UNSENT,
    /** A send may have reached the target. */
    IN_DOUBT,
    /** In doubt, and not sent since the user was asked about it. */
    ASKED,
    STORED
  }

  static Note unsent(Parcel parcel) {
    return new Note(parcel.dedupId(), parcel.name(), Stage.UNSENT, 0, "", false);
  }

  Note at(Stage next, long millis) {
    boolean goesOn = next == stage || (stage == Stage.ASKED && next == Stage.IN_DOUBT);
    return new Note(dedupId, name, next, goesOn ? sinceMillis : millis, receipt, isLastReceive);
  }

  Note named(String newName) {
    return new Note(dedupId, newName, stage, sinceMillis, receipt, isLastReceive);
  }

  Note withReceipt(String newReceipt, boolean isLast) {
    return new Note(dedupId, name, stage, sinceMillis, newReceipt, isLast);
  }

  boolean isStored() {
    return stage == Stage.STORED;
  }

  boolean isInDoubt() {
    return stage == Stage.IN_DOUBT || stage == Stage.ASKED;
  }

  /** A clock that was set back by more than a correction tells nothing of the note's age. */
  boolean isRememberedAt(long millis) {
    return millis > sinceMillis - 1_000 && millis < sinceMillis + REMEMBERED.toMillis();
  }
}
