package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter;

/** Lets every peer in at once, for hosts that store nothing. */
public final class TrustingGreeter implements Greeter, Greeter.Meeting {
  @Override
  public Bytes greeting(int peer) {
    return Bytes.EMPTY;
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    proceed.run();
  }

  @Override
  public long stamp() {
    return 0;
  }

  @Override
  public Meeting meet(int peer, Bytes said, Bytes heard) {
    return this;
  }

  @Override
  public void stamped(long stamp) {}

  @Override
  public boolean isStale() {
    return false;
  }
}
