package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The key that a gateway has accepted for a call, so that a node which knows better can refuse it.
 *
 * @param asOf the gateway's copy of the catalog showed nothing newer
 */
public record KeyUse(String keyId, long asOf) implements Encodable {
  /** For the cluster's own calls. No copy is new enough to judge it. */
  public static final KeyUse NONE = new KeyUse("", Long.MAX_VALUE);

  @Override
  public void encode(Encoder out) {
    out.text(keyId).number(asOf);
  }

  public static KeyUse decode(Decoder in) {
    return new KeyUse(in.text(), in.number());
  }
}
