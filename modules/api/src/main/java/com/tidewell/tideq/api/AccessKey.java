package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** A tenant's credentials. */
public record AccessKey(String id, String secret, long account) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.text(id).text(secret).number(account);
  }

  public static AccessKey decode(Decoder in) {
    return new AccessKey(in.text(), in.text(), in.number());
  }

  @Override
  public String toString() {
    return id;
  }
}
