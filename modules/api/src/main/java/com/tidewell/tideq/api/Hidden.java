package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What tells the messages that were in flight or delayed in a part as a move task began. It needs
 * version 8.
 *
 * @param inFlight the lowest sequence numbers of those in flight, in rising order
 * @param stateMillis that moment in the time of the part's state store
 * @param streamMillis and in that of its stream
 */
public record Hidden(List<Long> inFlight, long stateMillis, long streamMillis)
    implements Encodable {
  /** Added to a byte that it follows. */
  public static final int FLAG = 64;

  @Override
  public void encode(Encoder out) {
    out.number(inFlight.size());
    long last = 0;
    for (long sequence : inFlight) {
      out.number(sequence - last);
      last = sequence;
    }
    out.number(stateMillis).number(streamMillis);
  }

  /** Writes that byte, which then says whether one follows. */
  public static void encodeAfter(Encoder out, int first, @Nullable Hidden hidden) {
    if (hidden == null) out.u8(first);
    else out.u8(first | FLAG).value(hidden);
  }

  public static @Nullable Hidden decodeAfter(Decoder in, int first) {
    if ((first & FLAG) == 0) return null;
    long[] last = {0};
    return new Hidden(in.list(gaps -> last[0] += gaps.number()), in.number(), in.number());
  }
}
