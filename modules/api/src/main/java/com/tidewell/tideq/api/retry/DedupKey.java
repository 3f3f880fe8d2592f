package com.tidewell.tideq.api.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A keyed 128-bit hash that is the same for every attempt at one call.
 *
 * @param attempt an {@link AttemptTag}
 */
public record DedupKey(long high, long low, long attempt) implements Encodable {
  public boolean isNamed() {
    return attempt == AttemptTag.NAMED;
  }

  @Override
  public void encode(Encoder out) {
    AttemptTag.encode(out.fixed64(high).fixed64(low), attempt);
  }

  public static DedupKey decode(Decoder in) {
    return new DedupKey(in.fixed64(), in.fixed64(), AttemptTag.decode(in));
  }
}
