package com.tidewell.tideq.queue.cleanup;

import com.google.common.math.LongMath;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.Views;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits the queues that have cleanup coming, in paced rounds. The leader releases bodies, enforces
 * retention and retires records; a follower only keeps its views trim. A queue with nothing coming
 * is not in the schedule, and an empty schedule has no timer.
 *
 * <p>Every step is idempotent and worked out from committed state, so a crash costs only time.
 */
public final class Sweeper {
  private static final long PAUSE_MILLIS = 200;
  private static final long BEHIND_PAUSE_MILLIS = 10;
  private static final int QUEUES_PER_ROUND = 512;
  private static final int MESSAGES_PER_ROUND = 4096;

  /** A deleted queue is in no tenant's quota, so it must not stay in memory for long. */
  private static final long DROPPED_REVISIT_MILLIS = 2_000;

  private final Stores stores;
  private final Loop loop;
  private final Views views;
  private final Retention retention;
  private final Retirement retirement;
  private final SweepSchedule sweepSchedule;

  /**
   * Whether a backup or a {@code FormerCopy} may yet need bodies that the subject's view has as
   * gone.
   */
  private final LongPredicate isSpared;

  private Loop.@Nullable Timer timer;
  private long timerMillis = SweepState.NEVER;
  private long pausedUntilMillis;

  /** The round's writes that have no outcome yet. The next round waits for them. */
  private int unfinished;

  private final Runnable endOne = this::endOne;
  private boolean closed;

  public Sweeper(
      Stores stores,
      Views views,
      Retention retention,
      LongPredicate isSpared,
      LongSupplier followedMillis) {
    this.isSpared = isSpared;
    this.stores = stores;
    this.loop = stores.loop();
    this.views = views;
    this.retention = retention;
    this.sweepSchedule = new SweepSchedule(views);
    this.retirement = new Retirement(stores, this::begin, followedMillis);
  }

  /** What is in a view's window takes no memory, and can wait for a promotion. */
  public static boolean followerShouldVisit(QueueView view) {
    return view.overflow() != null || view.isCharged() || view.isDropped();
  }

  public void notice(QueueView view) {
    if (view.inLine) return;
    sweepSchedule.addToLine(view, loop.nowMillis());
    setTimer();
  }

  /** Releases what has finished without the usual wait, so that a backup need not upload it. */
  public void hurry() {
    if (!stores.isLeader()) return;
    sweepSchedule.hurry(loop.nowMillis());
    pausedUntilMillis = 0;
    setTimer();
  }

  public void close() {
    closed = true;
    if (timer != null) timer.cancel();
  }

  private void setTimer() {
    if (closed || unfinished > 0) return;
    long dueMillis = Math.max(pausedUntilMillis, sweepSchedule.nextMillis());
    if (dueMillis >= timerMillis) return;
    if (timer != null) timer.cancel();
    timerMillis = dueMillis;
    timer = loop.schedule(Math.max(0, dueMillis - loop.nowMillis()), this::lineUp);
  }

  private void lineUp() {
    timerMillis = SweepState.NEVER;
    var ended = begin();
    loop.inBackground(() -> {
      if (!closed) round();
      ended.run();
    });
  }

  private void round() {
    var budget = new Quota(MESSAGES_PER_ROUND);
    var releases = new Releases(stores.stream(), budget);
    long nowMillis = loop.nowMillis();
    for (int i = 0;
        i < QUEUES_PER_ROUND && !budget.isSpent() && sweepSchedule.nextMillis() <= nowMillis;
        i++) {
      var view = sweepSchedule.removeNext();
      if (view != null)
        sweepSchedule.appoint(
            view, LongMath.saturatedAdd(nowMillis, visit(view, releases, budget)));
    }
    if (!releases.ranges().isEmpty()) {
      var released = begin();
      stores.release(
          releases.ranges(),
          outcome -> {
            if (!(outcome instanceof StreamOutcome.Done)) releases.putBack(this::notice);
            released.run();
          });
    }
    pausedUntilMillis =
        nowMillis + (sweepSchedule.nextMillis() <= nowMillis ? BEHIND_PAUSE_MILLIS : PAUSE_MILLIS);
  }

  /** Returns how long the queue can be left alone. With 0 it goes behind those that are due. */
  private long visit(QueueView view, Releases releases, Quota budget) {
    view.catchUpWithTime();
    if (views.forgetIfGone(view)) return SweepState.NEVER;
    long idleMillis =
        stores.isLeader() ? lead(view, releases, budget) : follow(view, releases, budget);
    idleMillis = Math.min(idleMillis, forgetOldAttempts(view));
    view.dropSleepersIfNone();
    view.dropOverflowIfEmpty();
    view.dropFairOrderIfIdle();
    view.recharge();
    if (view.isBehindTime()) return 0;
    return view.isDropped() ? Math.min(idleMillis, DROPPED_REVISIT_MILLIS) : idleMillis;
  }

  /** Returns how long until there are more. */
  private long forgetOldAttempts(QueueView view) {
    var overflow = view.overflow();
    if (overflow == null) return SweepState.NEVER;
    overflow.attempts.forgetOld(stores.stateMillis());
    return QueueView.millisUntil(overflow.attempts.forgetMillis(), stores.stateMillis());
  }

  private static long follow(QueueView view, Releases releases, Quota budget) {
    var overflow = view.overflow();
    if (overflow == null) return SweepState.NEVER;
    if (releases.forgetReleased(view, overflow.finished) && budget.isSpent()) return 0;
    return overflow.finished.isEmpty() ? SweepState.NEVER : SweepSchedule.GATHER_MILLIS;
  }

  private long lead(QueueView view, Releases releases, Quota budget) {
    if (isSpared.test(view.subject())) return SweepSchedule.GATHER_MILLIS;
    if (retention.isDue(view)) {
      var enforced = begin();
      retention.enforce(view, _ -> enforced.run());
    }
    releases.takeFinished(view);
    releases.addPrefix(view);
    boolean wrote = retirement.step(view, budget);
    if (budget.isSpent()) return 0;
    if (wrote) return SweepSchedule.GATHER_MILLIS;
    long expiry = QueueView.millisUntil(retention.nextExpiryMillis(view), stores.streamMillis());
    long retire = QueueView.millisUntil(view.retireMillis, stores.stateMillis());
    // Leases are lapsed as they end, so that no later call has to do millions at once.
    return Math.max(
        SweepSchedule.GATHER_MILLIS, Math.min(Math.min(expiry, retire), view.millisUntilTimed()));
  }

  /** Returns what to run once the work is over. */
  private Runnable begin() {
    unfinished++;
    return endOne;
  }

  private void endOne() {
    unfinished--;
    setTimer();
  }
}
