package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Removes the records of released messages, five minutes after they finished.
 *
 * <p>Usually the oldest records all go together: the floor is raised over them, which makes them
 * unchangeable, and one write retires the range. Those behind a message that is still alive go one
 * by one, each at the revision seen.
 */
final class Retirement {
  /** The least time between two searches of one queue, so that each finds a good batch. */
  private static final long INTERVAL_MILLIS = 60_000;

  /** A search looks at all of so few records. */
  private static final long FEW_RECORDS = 32;

  /**
   * What a search is charged beside its records. However few they are, their page has long left
   * memory, and every replica reads it on its loop.
   */
  private static final int RECORDS_PER_SEARCH = 64;

  private final Stores stores;
  private final Supplier<Runnable> begin;

  /** See {@code Recall.followedMillis}. */
  private final LongSupplier followedMillis;

  private final MessageRecord record = new MessageRecord();

  /** {@code begin} gives what to run when a search's writes have their outcomes. */
  Retirement(Stores stores, Supplier<Runnable> begin, LongSupplier followedMillis) {
    this.stores = stores;
    this.begin = begin;
    this.followedMillis = followedMillis;
  }

  /** Searches on if it is time, and returns whether it did. */
  boolean step(QueueView view, Quota budget) {
    var sweepState = view.sweepState();
    long nowMillis = stores.stateMillis();
    boolean due = sweepState.retireAfter != 0 || nowMillis >= view.retireMillis;
    // An outbox can last for days, and each search would pass over all of it.
    boolean isUrgent = view.isDropped() && view.outbox() == null;
    if (budget.isSpent() || !(due || isUrgent)) return false;
    if (sweepState.retireAfter == 0) view.retireMillis = SweepState.NEVER;
    new Search(view, budget, nowMillis).run();
    budget.take(RECORDS_PER_SEARCH);
    return true;
  }

  /** The key past which a search can end at the first young record. */
  private static long youngAfter(QueueView view, long nowMillis) {
    var sweepState = view.sweepState();
    if (view.tailAfter() - view.floor() <= FEW_RECORDS) {
      sweepState.recentTails = null;
      return view.tailAfter();
    }
    if (sweepState.recentTails == null) sweepState.recentTails = new RecentTails();
    return sweepState.recentTails.youngAfter(view.tailAfter(), nowMillis);
  }

  /** It also waits for all of its writes. */
  private final class Search implements WriteListener {
    private final QueueView view;
    private final SweepState sweepState;
    private final Quota budget;
    private final long nowMillis;
    private final long releasedThrough;
    private final long youngAfter;
    private final Runnable ended = begin.get();
    private boolean inPrefix;
    private long prefixThrough;

    /** The writes without an outcome, and the search itself while it runs. */
    private int unfinished = 1;

    Search(QueueView view, Quota budget, long nowMillis) {
      this.view = view;
      this.sweepState = view.sweepState();
      this.budget = budget;
      this.nowMillis = nowMillis;
      this.releasedThrough = stores.stream().releasedThrough(view.subject());
      this.youngAfter = youngAfter(view, nowMillis);
      this.inPrefix = sweepState.retireAfter == 0;
    }

    void run() {
      long key = stores.recordAfter(view.subject(), sweepState.retireAfter);
      sweepState.retireAfter = 0;
      while (key != StateStore.NO_KEY && visit(key)) key = stores.recordAfter(view.subject(), key);
      if (prefixThrough == 0) finishOne();
      else stores.raiseFloor(view.subject(), prefixThrough, this::retirePrefix);
    }

    @Override
    public void written(long revision) {
      finishOne();
    }

    @Override
    public void refused(WriteOutcome.Refused why) {
      finishOne();
    }

    @Override
    public void failed(Proposal.Failure why) {
      view.retireBy(stores.stateMillis() + INTERVAL_MILLIS);
      finishOne();
    }

    /** Returns whether to go on. */
    private boolean visit(long key) {
      record.read(stores.state(), view.subject(), key);
      long dueMillis = dueMillis(key);
      boolean due =
          dueMillis <= nowMillis
              && (key <= releasedThrough || stores.stream().isReleased(view.subject(), key));
      inPrefix &= due && key <= releasedThrough;
      if (inPrefix) {
        prefixThrough = key;
      } else if (due) {
        unfinished++;
        stores.retire(view.subject(), key, record.revision(), this);
      } else if (dueMillis != SweepState.NEVER) {
        boolean ends = key > youngAfter;
        view.retireBy(Math.max(ends ? 0 : dueMillis, nowMillis + INTERVAL_MILLIS));
        if (ends) return false;
      }
      budget.take(1);
      if (!budget.isSpent()) return true;
      if (inPrefix) view.retireBy(nowMillis);
      else sweepState.retireAfter = key;
      return false;
    }

    private long dueMillis(long key) {
      if (!record.isFinished() && !(record.isLeased() && key <= view.floor()))
        return SweepState.NEVER;
      if (mayLoseItsArrival()) return nowMillis + INTERVAL_MILLIS;
      if (!record.isFinished()) return nowMillis;
      if (mayBeAskedFor(key))
        return Math.max(record.finishedMillis(), followedMillis.getAsLong())
            + SweepState.KEEP_FINISHED_MILLIS;
      // A deleted queue answers no repeated delete.
      if (view.isDropped()) return nowMillis;
      return record.finishedMillis() + SweepState.KEEP_FINISHED_MILLIS;
    }

    /** Its source could then send it again, and only the record says that it has ended. */
    private boolean mayLoseItsArrival() {
      var move = record.broughtBy();
      return move != null
          && !view.isDropped()
          && move.isMissingOnAReplica(stores.stream(), view.subject());
    }

    /** Only its record can tell the source of a lost arrival not to send it again. */
    private boolean mayBeAskedFor(long key) {
      return record.isForwarded()
          || (key >>> StateMachine.LEAP_BITS < stores.stream().losses()
              && view.takesMoves()
              && !view.isDropped());
    }

    private void retirePrefix(boolean floorRaised) {
      if (floorRaised) stores.retireClosed(view.subject(), prefixThrough, this);
      else failed(Proposal.Failure.UNKNOWN);
    }

    private void finishOne() {
      if (--unfinished == 0) ended.run();
    }
  }
}
