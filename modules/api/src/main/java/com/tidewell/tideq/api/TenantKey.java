package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A key as the catalog holds it.
 *
 * @param sealedSecret encrypted by the gateway, which alone can read it
 * @param expiresSeconds when a rotated key stops working, by the time of day; else {@link #NEVER}
 */
public record TenantKey(
    String id,
    Bytes sealedSecret,
    long account,
    Scope scope,
    long createdSeconds,
    long expiresSeconds)
    implements Encodable {
  public static final long NEVER = Long.MAX_VALUE;

  public boolean worksAt(long wallMillis) {
    return wallMillis / 1000 < expiresSeconds;
  }

  /** Never extends the key's life. */
  public TenantKey expiringBy(long seconds) {
    return new TenantKey(
        id, sealedSecret, account, scope, createdSeconds, Math.min(seconds, expiresSeconds));
  }

  @Override
  public void encode(Encoder out) {
    out.text(id).bytes(sealedSecret).number(account).value(scope);
    out.number(createdSeconds).number(expiresSeconds);
  }

  public static TenantKey decode(Decoder in) {
    return new TenantKey(
        in.text(), in.bytes(), in.number(), Scope.decode(in), in.number(), in.number());
  }
}
