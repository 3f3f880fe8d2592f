package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.store.MoveId;
import com.tidewell.tideq.stream.SendTrace;
import org.jspecify.annotations.Nullable;

/**
 * What a move's target keeps for its source: the tag that the message had there, the move that had
 * brought it, and what this one {@linkplain MoveId#skipped skipped}. A source that has lost all
 * trace of the message knows it by this if it comes again.
 *
 * @param trace for a source that has another attempt at its send instead. Only version 8 has any.
 */
public record MoveMemo(
    long tag, @Nullable MoveId broughtBy, int skipped, @Nullable SendTrace trace) {
  private static final int HAS_TRACE = 1 << 30;

  /** A message's first move usually needs none. */
  Bytes toBytes() {
    if (broughtBy == null && skipped == 0 && trace == null) return Bytes.EMPTY;
    var out = new Encoder(40).number(tag).number(trace == null ? skipped : skipped | HAS_TRACE);
    if (trace != null) out.value(trace);
    return (broughtBy == null ? out : out.value(broughtBy)).toBytes();
  }

  public static MoveMemo decode(Bytes memo) {
    if (memo.length() == 0) return new MoveMemo(0, null, 0, null);
    var in = new Decoder(memo);
    long tag = in.number();
    int skipped = in.smallNumber();
    var trace = (skipped & HAS_TRACE) == 0 ? null : SendTrace.decode(in);
    var broughtBy = in.remaining() == 0 ? null : MoveId.decode(in);
    return new MoveMemo(tag, broughtBy, skipped & ~HAS_TRACE, trace);
  }
}
