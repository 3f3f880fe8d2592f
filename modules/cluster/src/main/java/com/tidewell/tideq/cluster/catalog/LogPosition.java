package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Terms;

/** A place in the catalog's log. Places are ordered as an election orders the ends of logs. */
record LogPosition(long term, long index) implements Encodable {
  static final LogPosition UNKNOWN = new LogPosition(0, 0);

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  boolean isAtOrAfter(LogPosition other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  /** How many losses had been accepted by then. */
  long losses() {
    return Terms.lossesAccepted(term);
  }

  @Override
  public void encode(Encoder out) {
    out.number(term).number(index);
  }

  static LogPosition decode(Decoder in) {
    return new LogPosition(in.number(), in.number());
  }
}
