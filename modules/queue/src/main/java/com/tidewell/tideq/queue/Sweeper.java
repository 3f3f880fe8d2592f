package com.tidewell.tideq.queue;

import com.google.common.math.LongMath;
import com.tidewell.tideq.base.Loop;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Visits the queues that have cleanup coming, in paced rounds. The leader releases bodies, enforces
 * retention and retires records; a follower only keeps its views trim. A queue with nothing coming
 * is not on the agenda, and an empty agenda has no timer.
 *
 * <p>Every step is idempotent and worked out from committed state, so a crash costs only time.
 */
final class Sweeper {
  /** How long after a change a queue is visited. The wait lets releases form ranges. */
  private static final long GATHER_MILLIS = 1000;

  private static final long PAUSE_MILLIS = 200;
  private static final long BEHIND_PAUSE_MILLIS = 10;
  private static final int QUEUES_PER_ROUND = 512;
  private static final int MESSAGES_PER_ROUND = 4096;
  private static final long DROPPED_REVISIT_MILLIS = 60_000;

  private final Stores stores;
  private final Loop loop;
  private final Views views;
  private final Retention retention;
  private final Retirement retirement;
  private final TreeSet<QueueView> agenda =
      new TreeSet<>(
          Comparator.<QueueView>comparingLong(view -> view.chores().visitMillis)
              .thenComparingLong(QueueView::subject));

  private Loop.@Nullable Timer timer;
  private long timerMillis = Chores.NEVER;
  private long pausedUntilMillis;

  /** The round's writes that have no outcome yet. The next round waits for them. */
  private int unfinished;

  Sweeper(Stores stores, Views views, Retention retention) {
    this.stores = stores;
    this.loop = stores.loop();
    this.views = views;
    this.retention = retention;
    this.retirement = new Retirement(stores);
  }

  void notice(QueueView view) {
    visitWithin(view, GATHER_MILLIS);
  }

  void forget(QueueView view) {
    agenda.remove(view);
  }

  private void visitWithin(QueueView view, long delayMillis) {
    long dueMillis = LongMath.saturatedAdd(loop.nowMillis(), delayMillis);
    var chores = view.chores();
    if (dueMillis >= chores.visitMillis) return;
    if (chores.visitMillis != Chores.NEVER) forget(view);
    chores.visitMillis = dueMillis;
    agenda.add(view);
    setTimer();
  }

  private void setTimer() {
    if (unfinished > 0 || agenda.isEmpty()) return;
    long dueMillis = Math.max(pausedUntilMillis, agenda.first().chores().visitMillis);
    if (dueMillis >= timerMillis) return;
    if (timer != null) timer.cancel();
    timerMillis = dueMillis;
    timer = loop.schedule(Math.max(0, dueMillis - loop.nowMillis()), this::round);
  }

  private void round() {
    timerMillis = Chores.NEVER;
    var ended = begin();
    var budget = new Quota(MESSAGES_PER_ROUND);
    var releases = new Releases(stores.stream(), budget);
    for (int i = 0; i < QUEUES_PER_ROUND && !budget.isSpent() && isAnyDue(); i++) {
      var view = agenda.removeFirst();
      view.chores().visitMillis = Chores.NEVER;
      visit(view, releases, budget);
    }
    if (!releases.ranges().isEmpty()) {
      var released = begin();
      stores.release(releases.ranges(), _ -> released.run());
    }
    pausedUntilMillis = loop.nowMillis() + (isAnyDue() ? BEHIND_PAUSE_MILLIS : PAUSE_MILLIS);
    ended.run();
  }

  private boolean isAnyDue() {
    return !agenda.isEmpty() && agenda.first().chores().visitMillis <= loop.nowMillis();
  }

  private void visit(QueueView view, Releases releases, Quota budget) {
    view.catchUpWithTime();
    if (view.profile().dropped() && hasLeftNothing(view)) {
      views.forget(view);
      return;
    }
    boolean leads = stores.isLeader();
    boolean progress = releases.addFinished(view, leads);
    long nextMillis = view.profile().dropped() ? DROPPED_REVISIT_MILLIS : Chores.NEVER;
    if (leads) nextMillis = Math.min(nextMillis, lead(view, releases, budget));
    if (!view.chores().finished.isEmpty()) nextMillis = Math.min(nextMillis, GATHER_MILLIS);
    // What is cut short goes to the back of the queues that are due.
    boolean cutShort = budget.isSpent() && (progress || leads);
    visitWithin(view, cutShort ? 0 : nextMillis);
  }

  /** Returns how long the queue can be left alone. */
  private long lead(QueueView view, Releases releases, Quota budget) {
    if (retention.isDue(view)) {
      var enforced = begin();
      retention.enforce(view, _ -> enforced.run());
    }
    boolean wrote = releases.addClosed(view);
    wrote |= retirement.step(view, budget, this::begin);
    long expiry = QueueView.millisUntil(retention.nextExpiryMillis(view), stores.streamMillis());
    long retire = QueueView.millisUntil(view.chores().retireMillis, stores.stateMillis());
    // Leases are lapsed as they end, so that no later call has to do millions at once.
    long idleMillis = Math.min(Math.min(expiry, retire), view.millisUntilTimed());
    return wrote ? GATHER_MILLIS : Math.max(GATHER_MILLIS, idleMillis);
  }

  private boolean hasLeftNothing(QueueView view) {
    return stores.entryAfter(view.subject(), 0) == null
        && stores.recordAfter(view.subject(), 0) == SequenceSet.NONE;
  }

  /** Returns what to run once the work is over. */
  private Runnable begin() {
    unfinished++;
    return () -> {
      unfinished--;
      setTimer();
    };
  }
}
