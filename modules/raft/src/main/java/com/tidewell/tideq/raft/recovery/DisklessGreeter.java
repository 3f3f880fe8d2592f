package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.raft.replica.Group;
import java.util.List;

/**
 * Greets for a run that has no storage and no replica. It promises nothing, so no peer keeps a
 * sighting of it, and the node's disk can return as if that run had never been.
 */
public final class DisklessGreeter implements Greeter {
  private final Bytes greeting;

  public DisklessGreeter(Loop loop) {
    greeting = new Greeting(Group.randomId(loop), 0, List.of(), List.of()).toBytes();
  }

  @Override
  public Bytes greeting(int peer) {
    return greeting;
  }

  @Override
  public void greeted(int peer, Bytes heard, Runnable proceed) {
    proceed.run();
  }

  @Override
  public long stamp() {
    return 0;
  }

  @Override
  public Meeting meet(int peer, Bytes said, Bytes heard) {
    return new Meeting() {
      @Override
      public void stamped(long stamp) {}

      @Override
      public boolean isStale() {
        return false;
      }
    };
  }
}
