package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.raft.log.HardState;
import com.tidewell.tideq.raft.log.LogClock;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.recovery.Doubts;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Pages;

/** Makes a replica out of a {@link Tap.Still}, in the storage of a node that has never run. */
public record Seed(GroupStorage storage) {
  /** Where the still's pages go. */
  public Pages pages() {
    return new Tables(storage, new Quota(0)).live();
  }

  /** The last step. The replica starts as if all members had stopped with just these entries. */
  public void finish(SnapshotPoint point, long reachedMillis) {
    var time = new LogClock.Reading(point.term(), reachedMillis);
    Checkpointer.seed(storage, new HardState(point.term(), 0, Doubts.NONE, time), point);
  }

  public boolean isFinished() {
    return Checkpointer.isSaved(storage);
  }
}
