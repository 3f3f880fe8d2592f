package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * Random marks of the last time that this node's disk was found to be a copy, and to have lost
 * data. A replica keeps the marks under which it was last trusted, so one synced write of a new
 * mark makes every group on the node suspect, attached or not.
 */
record Doubts(long copied, long lost) implements Encodable {
  /** A freshly formatted node's. */
  static final Doubts NONE = new Doubts(0, 0);

  /** No node's, since marks are never negative. */
  static final Doubts NEVER_TRUSTED = new Doubts(-1, -1);

  Trust trustOf(Doubts cleared) {
    if (lost != cleared.lost) return Trust.LOST;
    return copied == cleared.copied ? Trust.TRUSTED : Trust.COPIED;
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(copied).fixed64(lost);
  }

  static Doubts decode(Decoder in) {
    return new Doubts(in.fixed64(), in.fixed64());
  }
}
