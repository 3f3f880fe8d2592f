package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Names one move, however often it is sent.
 *
 * @param trail a hash of the message's first move, and of how many have followed. It stays the same
 *     if a loss undoes several in a row, so that the later ones are made under new numbers.
 */
record MoveId(Part source, long number, long trail) implements Encodable {
  private static final long TRAIL_STEP = 0x9E3779B97F4A7C15L;

  /** Neighbours get neighbouring trails, so that keys which are made of them share pages. */
  static MoveId after(@Nullable MoveId last, Part source, long number) {
    long trail =
        last == null ? HashCommon.murmurHash3(source.subject()) + number : last.trail + TRAIL_STEP;
    return new MoveId(source, number, trail);
  }

  static MoveId decode(Decoder in) {
    return new MoveId(Part.decode(in), in.number(), in.fixed64());
  }

  @Override
  public void encode(Encoder out) {
    out.value(source).number(number).fixed64(trail);
  }

  /** The sequence number that it got in that subject, or 0 if the inbox has no row of it. */
  long arrivalIn(Stream stream, long subject) {
    var row =
        stream.inbox().find(new Inbox.Channel(source.shard(), source.subject(), subject), number);
    return row == null ? 0 : row.sequence();
  }
}
