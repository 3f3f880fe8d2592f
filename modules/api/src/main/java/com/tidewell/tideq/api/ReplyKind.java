package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;

/** A reply's first byte. Each has a record of the same name in {@link Reply}. */
public enum ReplyKind {
  DONE,
  SENT,
  MESSAGES,
  VERDICTS,
  COUNTS,
  LISTING,
  REDRIVES,
  ADMITTED,
  REFUSED,
  RETRY,
  FOUND,
  PURGED,
  ARRIVALS,
  EXTENT,
  STARTED,
  STEPPED,
  SUBJECTS,
  MOVES,
  TAKEN_MOVES,
  MOVE_FLOOR,
  BACKLOGS,
  MATCHES,
  REMOVAL,
  PART_FIGURES,
  SAMPLES,
  /** From version 8. */
  OWED,
  /** From version 10. */
  KEYS;

  static final ReplyKind[] ALL = values();

  /** Leaves the decoder where it was. */
  public static ReplyKind peek(Decoder reply) {
    int ordinal = reply.remaining() == 0 ? ALL.length : reply.array()[reply.position()] & 0xFF;
    if (ordinal >= ALL.length) throw new MalformedException("not a reply");
    return ALL[ordinal];
  }

  /** Moves past the first byte of a reply that must be of this kind. */
  Decoder open(Decoder reply) {
    var found = reply.choice(ALL);
    if (found != this) throw new MalformedException("expected " + this + ", got " + found);
    return reply;
  }
}
