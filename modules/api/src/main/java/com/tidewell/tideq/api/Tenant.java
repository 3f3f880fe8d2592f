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

  @Override
  public void encode(Encoder out) {
    out.text(name).number(account).choice(state).value(quotas).bool(full);
  }

  public static Tenant decode(Decoder in) {
    return new Tenant(
        in.text(), in.number(), in.choice(State.values()), Quotas.decode(in), in.bool());
  }
}
