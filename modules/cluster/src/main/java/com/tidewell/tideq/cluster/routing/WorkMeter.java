package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallHead;

/** Counts what a replica has done for clients as its shard's leader. It belongs to their loop. */
public final class WorkMeter {
  private long total;

  /** Messages sent or deleted, and other calls, since the replica started. */
  public long total() {
    return total;
  }

  void count(CallHead call) {
    total +=
        switch (call.kind()) {
          case SEND, DELETE -> call.count();
          // The cluster's own calls come in waves that say nothing of the traffic to come.
          case CONFIGURE, CHECK, DROP, LIST_SUBJECTS, CROWDED -> 0;
          default -> 1;
        };
  }
}
