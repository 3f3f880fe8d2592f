package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;

/** Counts what a replica has done for clients as its shard's leader. It belongs to their loop. */
public final class WorkMeter {
  private long total;

  /** Messages sent or deleted, and other calls, since the replica started. */
  public long total() {
    return total;
  }

  void count(Call<?> call) {
    total +=
        switch (call) {
          case Call.Send send -> send.messages().size();
          case Call.Delete delete -> delete.receipts().size();
          // The cluster's own calls come in waves that say nothing of the traffic to come.
          case Call.Configure _, Call.Check _, Call.Drop _, Call.Crowded _ -> 0;
          default -> 1;
        };
  }
}
