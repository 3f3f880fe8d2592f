package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A keyed 128-bit hash that is the same for every attempt at one call.
 *
 * @param firstAttempt 0, or the second at which an SDK signed a first attempt. Two first attempts
 *     signed at different times are different calls, even if their hashes are equal.
 */
public record DedupKey(long high, long low, int firstAttempt) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.fixed64(high).fixed64(low).fixed32(firstAttempt);
  }

  public static DedupKey decode(Decoder in) {
    return new DedupKey(in.fixed64(), in.fixed64(), in.fixed32());
  }
}
