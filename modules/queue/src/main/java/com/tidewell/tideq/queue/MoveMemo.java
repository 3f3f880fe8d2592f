package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What a move's target keeps for its source: the tag that the message had there, and the move that
 * had brought it. A source that has lost all trace of the message knows it by this if it comes
 * again.
 */
record MoveMemo(long tag, MoveId broughtBy) {
  /** A message's first move needs none. */
  static Bytes encode(long tag, @Nullable MoveId broughtBy) {
    return broughtBy == null ? Bytes.EMPTY : new Encoder(40).number(tag).value(broughtBy).toBytes();
  }

  static @Nullable MoveMemo decode(Bytes memo) {
    if (memo.length() == 0) return null;
    var in = new Decoder(memo);
    return new MoveMemo(in.number(), MoveId.decode(in));
  }
}
