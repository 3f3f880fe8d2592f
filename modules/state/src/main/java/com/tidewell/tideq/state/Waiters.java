package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Waiter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The listeners of one log entry's writes, in order. It goes back to its pool once they know. */
final class Waiters implements Waiter {
  /** A longer list is left to the collector, so that a burst pins no memory. */
  private static final int MOST_KEPT = 1024;

  private static final int MOST_PREFETCHED = 64;

  private final List<WriteListener> listeners = new ArrayList<>();
  private final LongArrayList outcomes = new LongArrayList();
  private final Pool<Waiters> pool;

  Waiters(Pool<Waiters> pool) {
    this.pool = pool;
  }

  void add(WriteListener listener) {
    listeners.add(listener);
  }

  @Override
  public long prefetch() {
    long sum = outcomes.elements().length;
    for (int i = 0; i < Math.min(listeners.size(), MOST_PREFETCHED); i++)
      sum += listeners.get(i).prefetch();
    return sum;
  }

  /** For the next write. Nobody is told until the whole entry is applied. */
  void noteOutcome(long outcome) {
    outcomes.add(outcome);
  }

  void tellOutcomes() {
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
    outcomes.clear();
    pool.giveBack(this);
  }
}
