package com.tidewell.tideq.raft.log;

import java.util.concurrent.Semaphore;

/**
 * How many entries a group's window may hold: its own share, plus what it has borrowed from the
 * node's spare entries while a follower catches up.
 */
public final class WindowLimit {
  private final int ownEntries;
  private final Semaphore spareEntries;
  private int borrowedEntries;

  public WindowLimit(int ownEntries, Semaphore spareEntries) {
    this.ownEntries = ownEntries;
    this.spareEntries = spareEntries;
  }

  /** Makes room for that many entries, if the node has it. It doubles, as the window's rings do. */
  boolean stretchTo(long entries) {
    while (entries >= ownEntries + borrowedEntries) {
      int more = ownEntries + borrowedEntries;
      if (!spareEntries.tryAcquire(more)) return false;
      borrowedEntries += more;
    }
    return true;
  }

  boolean isStretched() {
    return borrowedEntries > 0;
  }

  void giveBack() {
    spareEntries.release(borrowedEntries);
    borrowedEntries = 0;
  }
}
