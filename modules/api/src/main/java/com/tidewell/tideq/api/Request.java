package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * One attempt at a call, as it reaches a shard.
 *
 * @param version that of the route which the caller used; a queue's first is at least 1
 * @param deadline past these log times, nothing that this attempt proposes takes effect
 */
public record Request(long subject, long version, ShardTime deadline, Call<?> call)
    implements Encodable {
  /** The version of a call from another shard's engine, which knows a part but no route. */
  public static final long ANY_VERSION = Long.MAX_VALUE;

  @Override
  public void encode(Encoder out) {
    out.number(subject).number(version).value(deadline);
    CallCodec.encode(out, call);
  }

  public static Request decode(Decoder in) {
    return new Request(in.number(), in.number(), ShardTime.decode(in), CallCodec.decode(in));
  }
}
