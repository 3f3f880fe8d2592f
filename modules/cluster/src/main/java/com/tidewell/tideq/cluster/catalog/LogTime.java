package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A moment of the catalog's log time. That stands still between two leaders, so it compares only
 * within its term. It also stands still while its leader is paused.
 */
record LogTime(long term, long millis) implements Encodable {
  LogTime plus(long moreMillis) {
    return new LogTime(term, millis + moreMillis);
  }

  @Override
  public void encode(Encoder out) {
    out.number(term).number(millis);
  }

  static LogTime decode(Decoder in) {
    return new LogTime(in.number(), in.number());
  }
}
