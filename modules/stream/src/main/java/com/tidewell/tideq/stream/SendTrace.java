package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The append that brought a message into its stream. By this the survivor of a loss finds another
 * attempt at the same send. See {@link SendTraces}.
 *
 * @param losses how many its stream had accepted by then
 */
public record SendTrace(long subject, long serial, long losses, Stream.Key key, long timeMillis)
    implements Encodable {
  public static SendTrace decode(Decoder in) {
    return new SendTrace(in.number(), in.number(), in.number(), Stream.Key.decode(in), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(subject).number(serial).number(losses).value(key).number(timeMillis);
  }
}
