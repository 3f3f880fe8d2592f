package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.storage.Storage;
import java.util.List;

/** Consensus on one node: what its groups share, and where each gets its host. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class RaftNode {
  /** Call it on the housekeeping loop, before any peer is heard. It attaches storage group -1. */
  public RaftNode(int self, Storage storage, Loop housekeepingLoop, RaftSettings settings) {}

  /** What the transport must show every greeting and stamp to. */
  public Greeter greeter() {
    throw new UnsupportedOperationException();
  }

  /**
   * Attaches a group. Call it on the loop that is to own the group.
   *
   * @param founders the first voters, used only if the group has no data here; empty for a replica
   *     that joins later as a learner
   */
  public GroupHost host(int group, Loop loop, Peers peers, List<Integer> founders) {
    throw new UnsupportedOperationException();
  }
}
