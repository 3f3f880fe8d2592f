package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, has the stream wake the {@link Sleepers} that are due. Queues take turns, a few
 * commands at a time, so a million that are due together hold up no neighbour. With no sleepers it
 * has no timer.
 */
public final class Waker {
  /** A restart of all replicas loses the time since it was last kept. */
  private static final long KEEP_TIME_MILLIS = 500;

  /** Messages that are due closer together share a command. */
  private static final long LEAST_PAUSE_MILLIS = 100;

  private static final int MOST_UNDER_WAY = 4;

  private final Stores stores;
  private final Loop loop;
  private final Views views;
  private final BooleanSupplier leads;

  /** Subjects that may have sleepers. */
  private final LongLinkedOpenHashSet watched = new LongLinkedOpenHashSet(0);

  /** Those of them that wait for a command, in turn. */
  private final LongLinkedOpenHashSet due = new LongLinkedOpenHashSet(0);

  private int underWay;
  private boolean isKeepingTime;
  private long keepTimeMillis = Long.MIN_VALUE;
  private Loop.@Nullable Timer timer;

  public Waker(Stores stores, Views views, BooleanSupplier leads) {
    this.stores = stores;
    this.loop = stores.loop();
    this.views = views;
    this.leads = leads;
  }

  public void notice(QueueView view) {
    if (view.sleepers() == null) return;
    watched.add(view.subject());
    if (timer == null) timer = loop.schedule(0, this::tick);
  }

  /** Does not wait for the next tick. */
  public void hurry(QueueView view) {
    due.add(view.subject());
    propose();
  }

  private void tick() {
    timer = null;
    if (!leads.getAsBoolean()) watched.clear();
    if (watched.isEmpty()) return;
    if (loop.nowMillis() >= keepTimeMillis && !isKeepingTime) keepTime();
    long pauseMillis = Math.min(wakeDue(), keepTimeMillis - loop.nowMillis());
    timer = loop.schedule(Math.max(LEAST_PAUSE_MILLIS, pauseMillis + 1), this::tick);
  }

  private void keepTime() {
    isKeepingTime = true;
    keepTimeMillis = loop.nowMillis() + KEEP_TIME_MILLIS;
    stores.stream()
        .sleep()
        .keepTime(_ -> {
          isKeepingTime = false;
          if (!leads.getAsBoolean()) return;
          var _ = wakeDue();
        });
  }

  /** Returns how long until the next are due. */
  private long wakeDue() {
    long pauseMillis = Long.MAX_VALUE;
    for (var subjects = watched.iterator(); subjects.hasNext(); ) {
      long subject = subjects.nextLong();
      var sleepers = sleepersOf(subject);
      if (sleepers == null) {
        subjects.remove();
        continue;
      }
      long leftMillis = sleepers.millisUntilDue();
      if (leftMillis < 0) due.add(subject);
      pauseMillis = Math.min(pauseMillis, leftMillis);
    }
    propose();
    return pauseMillis;
  }

  private void propose() {
    while (underWay < MOST_UNDER_WAY && !due.isEmpty()) {
      long subject = due.removeFirstLong();
      var view = views.ifLoaded(subject);
      if (view == null) continue;
      underWay++;
      endSleep(view, outcome -> woke(subject, outcome));
    }
  }

  /** One that was deleted is released, so that a stream which alone survives does not show it. */
  private void endSleep(QueueView view, Consumer<StreamOutcome> done) {
    long subject = view.subject();
    var sleepers = view.sleepers();
    long taken = sleepers == null ? 0 : sleepers.taken();
    if (taken == 0) stores.stream().sleep().wakeDue(subject, view.floor(), done);
    else if (view.context.read(subject, taken).isFinished())
      stores.release(List.of(new Stream.Range(subject, taken, taken)), done);
    else stores.stream().sleep().wakeOne(subject, taken, done);
  }

  private void woke(long subject, StreamOutcome outcome) {
    underWay--;
    if (!(outcome instanceof StreamOutcome.Done) || !leads.getAsBoolean()) return;
    var sleepers = sleepersOf(subject);
    if (sleepers != null && sleepers.millisUntilDue() < -LEAST_PAUSE_MILLIS) due.add(subject);
    propose();
  }

  private @Nullable Sleepers sleepersOf(long subject) {
    var view = views.ifLoaded(subject);
    return view == null ? null : view.sleepers();
  }
}
