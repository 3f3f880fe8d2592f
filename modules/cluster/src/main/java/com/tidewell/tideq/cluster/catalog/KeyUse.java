package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * The key that a gateway has accepted for a call, so that a node which knows better can refuse it.
 *
 * @param owner the account of the queue, which is not the key's under a grant
 * @param asOf the gateway's copy of the catalog showed nothing newer
 */
public record KeyUse(String keyId, long owner, long asOf) {
  /** For the cluster's own calls. No copy is new enough to judge them. */
  static final long NEVER = Long.MAX_VALUE;

  /** Character by character, since every call has one and a conversion would allocate. */
  static void write(Encoder out, String keyId, long owner, long asOf) {
    out.fixed64(asOf).number(owner);
    for (int i = 0; i < keyId.length(); i++) out.number(keyId.charAt(i));
  }

  /** Leaves the decoder where it was. */
  static long peekAsOf(Decoder use) {
    int start = use.position();
    int length = use.remaining();
    long asOf = use.fixed64();
    use.borrow(use.array(), start, length);
    return asOf;
  }

  /** Takes all that is left. */
  public static KeyUse decode(Decoder in) {
    long asOf = in.fixed64();
    long owner = in.number();
    var keyId = new StringBuilder();
    while (in.remaining() > 0) keyId.append((char) in.number());
    return new KeyUse(keyId.toString(), owner, asOf);
  }
}
