package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * An owner of queues and keys.
 *
 * @param full whether it was over its quota of stored bytes when last measured
 */
public record Tenant(String name, long account, State state, Quotas quotas, boolean full)
    implements Encodable {
  private static final int FULL = 1;

  /** From version 9. The quota follows the flags. */
  private static final int LIMITS_BYTES = 2;

  /** Whether its keys work. */
  public enum State {
    ACTIVE,
    SUSPENDED,
    /** The entry stays, so that even a queue that was created during the removal gets deleted. */
    REMOVED
  }

  public Tenant(String name, long account) {
    this(name, account, State.ACTIVE, Quotas.DEFAULT, false);
  }

  public Tenant with(State next) {
    return new Tenant(name, account, next, quotas, full);
  }

  /** A changed limit on storage needs a new measurement. */
  public Tenant with(Quotas next) {
    return new Tenant(name, account, state, next, full && next.storedMb() == quotas.storedMb());
  }

  public Tenant withFull(boolean next) {
    return new Tenant(name, account, state, quotas, next);
  }

  public boolean needsVersion9() {
    return quotas.bytesPerSecond() != 0;
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).number(account).choice(state).value(quotas);
    out.u8((full ? FULL : 0) | (needsVersion9() ? LIMITS_BYTES : 0));
    if (needsVersion9()) out.number(quotas.bytesPerSecond());
  }

  public static Tenant decode(Decoder in) {
    String name = in.text();
    long account = in.number();
    var state = in.choice(State.values());
    var quotas = Quotas.decode(in);
    int flags = in.u8();
    if ((flags & LIMITS_BYTES) != 0) quotas = quotas.withBytesPerSecond(in.smallNumber());
    return new Tenant(name, account, state, quotas, (flags & FULL) != 0);
  }
}
