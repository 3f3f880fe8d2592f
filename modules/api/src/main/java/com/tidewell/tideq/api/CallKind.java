package com.tidewell.tideq.api;

/** A call's first byte. Each has a record of the same name in {@link Call}. */
public enum CallKind {
  SEND(Effect.SENDS, Date.NONE, Need.ORDER),
  RECEIVE(Effect.WRITES, Date.SHARED_TIME, Need.NO_STALE_MESSAGE),
  DELETE(Effect.ENDS_MESSAGES, Date.NONE, Need.NO_STALE_MESSAGE),
  CHANGE_VISIBILITY(Effect.WRITES, Date.SHARED_TIME, Need.NO_STALE_MESSAGE),
  COUNT(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  LIST_MESSAGES(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  GET(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  PURGE(Effect.WRITES, Date.LOG_TIME, Need.EVERY_MESSAGE),
  CHECK(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  CONFIGURE(Effect.WRITES, Date.NONE, Need.SUBJECT),
  DROP(Effect.WRITES, Date.NONE, Need.STORES),
  START_REDRIVE(Effect.WRITES, Date.NONE, Need.EVERY_MESSAGE),
  CANCEL_REDRIVE(Effect.WRITES, Date.NONE, Need.FIRST_ROUND),
  LIST_REDRIVES(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  ADMIT(Effect.MOVES, Date.NONE, Need.VIEWS),
  FIND_DEAD_LETTER(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  FIND_SENDS(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  FIND_PURGE(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  FIND_CLAIM(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  CROWDED(Effect.WRITES, Date.NONE, Need.FIRST_ROUND),
  FIND_ARRIVALS(Effect.WRITES, Date.NONE, Need.STORES),
  /** From version 7, the two with a key by name. */
  RECORDED_PURGE(Effect.WRITES, Date.LOG_TIME, Need.EVERY_MESSAGE),
  FIND_RECORDED_PURGE(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  MEASURE(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  START_TASK(Effect.WRITES, Date.NONE, Need.EVERY_MESSAGE),
  MOVE_STEP(Effect.WRITES, Date.NONE, Need.EVERY_MESSAGE),
  /** From version 7. */
  LIST_SUBJECTS(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  MOVE(Effect.MOVES, Date.NONE, Need.VIEWS),
  FIND_MOVES(Effect.READS, Date.NONE, Need.VIEWS),
  LIST_MOVES(Effect.READS, Date.NONE, Need.VIEWS),
  FIND_MOVE_FLOOR(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  REPEAT_MOVES(Effect.WRITES, Date.NONE, Need.VIEWS),
  LIST_BACKLOGS(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  SEARCH(Effect.READS, Date.NONE, Need.EVERY_MESSAGE),
  REMOVE(Effect.ENDS_MESSAGES, Date.NONE, Need.EVERY_MESSAGE),
  CHECK_LEVEL(Effect.READS, Date.NONE, Need.VIEWS),
  READ_FIGURES(Effect.READS, Date.NONE, Need.EVERY_QUEUE),
  READ_HISTORY(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  /** From version 8. */
  CONFIRM_MOVES(Effect.READS, Date.NONE, Need.VIEWS),
  LIST_OWED(Effect.READS, Date.NONE, Need.VIEWS),
  LIST_TAILS(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  /** From version 10. */
  READ_KEYS(Effect.READS, Date.NONE, Need.FIRST_ROUND),
  CONFIRM_KEYS(Effect.READS, Date.NONE, Need.FIRST_ROUND);

  public enum Effect {
    READS,
    WRITES,
    /** It deletes messages one by one. */
    ENDS_MESSAGES,
    /** It carries messages to be stored. */
    SENDS,
    /** It carries messages from another queue. */
    MOVES
  }

  /** The clock of its {@link CallHead#arrivedMillis}, if every such call has that. */
  private enum Date {
    NONE,
    SHARED_TIME,
    LOG_TIME
  }

  /** What must be in place after an accepted loss before a shard takes it. */
  public enum Need {
    /** It is taken even for a subject that an earlier release's loss has closed. */
    STORES,
    /** A recovery itself makes such calls. */
    SUBJECT,
    /** The stores agree. It cannot wait for more, or two shards would wait for each other. */
    VIEWS,
    /** The other shards have been asked about their moves. */
    FIRST_ROUND,
    /** The same, and it would overtake no message that a FIFO queue is owed. */
    ORDER,
    /** No other shard may have taken one of the queue's messages. */
    NO_STALE_MESSAGE,
    /** The same, and none may owe it any. */
    EVERY_MESSAGE,
    /** No queue of the shard has stale messages, since it reads many through any one of them. */
    EVERY_QUEUE
  }

  static final CallKind[] ALL = values();

  private final Effect effect;
  private final Date date;
  private final Need need;

  CallKind(Effect effect, Date date, Need need) {
    this.effect = effect;
    this.date = date;
    this.need = need;
  }

  public Effect effect() {
    return effect;
  }

  public Need need() {
    return need;
  }

  /** Whether its shard must know when its request arrived. See {@link CallHead#arrivedMillis}. */
  public boolean isDated() {
    return date != Date.NONE;
  }

  public boolean isDatedInLogTime() {
    return date == Date.LOG_TIME;
  }

  /** Whether it carries messages to be stored. */
  public boolean hasPayload() {
    return effect == Effect.SENDS || isMove();
  }

  public boolean isMove() {
    return effect == Effect.MOVES;
  }
}
