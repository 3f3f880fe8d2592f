package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What tells the messages that were in flight or delayed in a part as a move task began. It needs
 * version 8.
 *
 * @param revision the last that the part's state store had given out
 * @param stateMillis that moment in the time of that store
 * @param streamMillis and in that of its stream
 */
public record Hidden(long revision, long stateMillis, long streamMillis) implements Encodable {
  /** Added to a byte that it follows. */
  public static final int FLAG = 64;

  @Override
  public void encode(Encoder out) {
    out.number(revision).number(stateMillis).number(streamMillis);
  }

  /** Writes that byte, which then says whether one follows. */
  public static void encodeAfter(Encoder out, int first, @Nullable Hidden hidden) {
    if (hidden == null) out.u8(first);
    else out.u8(first | FLAG).value(hidden);
  }

  public static @Nullable Hidden decodeAfter(Decoder in, int first) {
    if ((first & FLAG) == 0) return null;

    return new Hidden(in.number(), in.number(), in.number());
  }
}
