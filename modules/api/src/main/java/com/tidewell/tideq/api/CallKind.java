package com.tidewell.tideq.api;

/** A call's first byte. Each has a record of the same name in {@link Call}. */
public enum CallKind {
  SEND,
  RECEIVE,
  DELETE,
  CHANGE_VISIBILITY,
  COUNT,
  LIST_MESSAGES,
  GET,
  PURGE,
  CHECK,
  CONFIGURE,
  DROP,
  START_REDRIVE,
  CANCEL_REDRIVE,
  LIST_REDRIVES,
  ADMIT,
  FIND_DEAD_LETTER,
  FIND_SENDS,
  FIND_PURGE,
  FIND_CLAIM,
  CROWDED,
  FIND_ARRIVALS,
  /** From version 7, the two with a key by name. */
  RECORDED_PURGE,
  FIND_RECORDED_PURGE,
  MEASURE,
  START_TASK,
  MOVE_STEP,
  /** From version 7. */
  LIST_SUBJECTS,
  MOVE,
  FIND_MOVES,
  LIST_MOVES,
  FIND_MOVE_FLOOR,
  REPEAT_MOVES,
  LIST_BACKLOGS,
  SEARCH,
  REMOVE,
  CHECK_LEVEL,
  READ_FIGURES,
  READ_HISTORY,
  /** From version 8. */
  CONFIRM_MOVES,
  LIST_OWED,
  LIST_TAILS;

  static final CallKind[] ALL = values();

  /** Whether its shard must know when its request arrived. See {@link CallHead#arrivedMillis}. */
  public boolean isDated() {
    return this == CHANGE_VISIBILITY || isPurge() || this == RECEIVE;
  }

  public boolean isPurge() {
    return this == PURGE || this == RECORDED_PURGE;
  }

  /** Whether it carries messages to be stored. */
  public boolean hasPayload() {
    return this == SEND || isMove();
  }

  /** Whether it carries messages from another queue. */
  public boolean isMove() {
    return this == ADMIT || this == MOVE;
  }
}
