package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.store.MoveId;
import org.jspecify.annotations.Nullable;

/**
 * What a move's target keeps for its source: the tag that the message had there, the move that had
 * brought it, and what this one {@linkplain MoveId#skipped skipped}. A source that has lost all
 * trace of the message knows it by this if it comes again.
 */
public record MoveMemo(long tag, @Nullable MoveId broughtBy, int skipped) {
  /** A message's first move needs none. */
  Bytes toBytes() {
    if (broughtBy == null && skipped == 0) return Bytes.EMPTY;
    var out = new Encoder(40).number(tag).number(skipped);
    return (broughtBy == null ? out : out.value(broughtBy)).toBytes();
  }

  public static MoveMemo decode(Bytes memo) {
    if (memo.length() == 0) return new MoveMemo(0, null, 0);
    var in = new Decoder(memo);
    long tag = in.number();
    int skipped = in.smallNumber();
    return new MoveMemo(tag, in.remaining() == 0 ? null : MoveId.decode(in), skipped);
  }
}
