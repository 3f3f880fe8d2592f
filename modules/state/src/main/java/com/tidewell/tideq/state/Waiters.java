package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Waiter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** The listeners of one log entry's writes, in order. It goes back to its pool once they know. */
final class Waiters implements Waiter {
  /** A longer list is left to the collector, so that a burst pins no memory. */
  private static final int MOST_KEPT = 1024;

  private final List<WriteListener> listeners = new ArrayList<>();
  private final Pool<Waiters> pool;

  Waiters(Pool<Waiters> pool) {
    this.pool = pool;
  }

  void add(WriteListener listener) {
    listeners.add(listener);
  }

  /** Takes what {@link WriteBatch#apply} gave. */
  void applied(LongList outcomes) {
    for (int i = 0; i < listeners.size(); i++) {
      var listener = listeners.get(i);
      long outcome = outcomes.getLong(i);
      if (outcome > 0) listener.written(outcome);
      else if (outcome == Records.CHANGED) listener.refused(WriteOutcome.Refused.CHANGED);
      else if (outcome == Records.CLOSED) listener.refused(WriteOutcome.Refused.CLOSED);
      else listener.failed(Proposal.Failure.EXPIRED);
    }
    release();
  }

  @Override
  public void failed(Proposal.Failure failure) {
    for (int i = 0; i < listeners.size(); i++) listeners.get(i).failed(failure);
    release();
  }

  private void release() {
    if (listeners.size() > MOST_KEPT) return;
    listeners.clear();
    pool.giveBack(this);
  }
}
