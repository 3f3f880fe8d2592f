package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The queue that a subject belongs to, as its shard records that.
 *
 * @param id tells the queue from every other, whatever the catalog has forgotten. Never 0.
 */
public record Owner(long id, long account, String name) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.fixed64(id).number(account).text(name);
  }

  public static Owner decode(Decoder in) {
    return new Owner(in.fixed64(), in.number(), in.text());
  }
}
