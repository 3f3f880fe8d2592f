package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.function.Consumer;

/**
 * Closes messages that are older than their queue's retention, by raising the floor. Until that has
 * committed a message has not expired, so a later, longer retention brings nothing back. After a
 * long delay, retention begins when the message wakes.
 */
public final class Retention {
  /**
   * Cut-offs are whole seconds, so that calls on an expiring backlog all ask for the same floor.
   */
  private static final long STEP_MILLIS = 1000;

  private static final long CENTURY_MILLIS = 100 * 365 * 86_400_000L;

  private final Stores stores;

  public Retention(Stores stores) {
    this.stores = stores;
  }

  /** One comparison, except when the oldest message that it last saw has reached its age. */
  public boolean isDue(QueueView view) {
    long nowMillis = stores.streamMillis();
    return nowMillis >= view.expiryMillis && nowMillis >= nextExpiryMillis(view);
  }

  /** In the stream's time. {@link SweepState#NEVER} if the queue is empty. */
  long nextExpiryMillis(QueueView view) {
    long oldestMillis = view.oldestStartMillis();
    long startMillis =
        Math.max(
            Math.min(oldestMillis, stores.stream().replica().appliedTimeMillis()),
            view.sweepState().expiredBeforeMillis);
    view.expiryMillis = (startMillis / STEP_MILLIS + 1) * STEP_MILLIS + retentionMillis(view);
    return oldestMillis == SweepState.NEVER ? SweepState.NEVER : view.expiryMillis;
  }

  /** False means "not known". */
  public void enforce(QueueView view, Consumer<Boolean> done) {
    long cutOffMillis = cutOffMillis(stores, view);
    var sleep = stores.stream().sleep();
    long last = sleep.startedThrough(view.subject(), view.floor(), cutOffMillis);
    boolean mayHaveMore = sleep.isUsedBy(view.subject());
    stores.raiseFloor(
        view.subject(),
        last,
        raised -> {
          if (raised && mayHaveMore) ExpiryPass.run(stores, view, cutOffMillis, done);
          else done.accept(raised);
        });
  }

  /** Messages whose retention began before this have expired. */
  static long cutOffMillis(Stores stores, QueueView view) {
    return Math.floorDiv(stores.streamMillis() - retentionMillis(view), STEP_MILLIS) * STEP_MILLIS;
  }

  /** Tells the view of its new floor, and counts the messages that have expired under it. */
  public static void floorRaised(QueueView view, long to) {
    var stores = view.context.stores;
    long held = view.oldest() <= to && areAllOld(view, to) ? held(view) : 0;
    view.onFloorRaised(to);
    if (held == 0) return;

    long expired = held - held(view);
    // A new leader applies its predecessor's last writes before it says that it leads.
    stores
        .state()
        .replica()
        .drain(leads -> {
          if (leads && !view.isDiscarded())
            stores.mishaps().expiredMessages.add(view.subject(), expired);
        });
  }

  /** That tells an expiry from a purge. Another leader's clock may have been a step ahead. */
  private static boolean areAllOld(QueueView view, long through) {
    var stores = view.context.stores;
    long cutOffMillis = stores.streamMillis() - retentionMillis(view) + STEP_MILLIS;
    return through
        <= stores.stream().sleep().startedThrough(view.subject(), view.oldest() - 1, cutOffMillis);
  }

  private static long held(QueueView view) {
    return view.visibleCount() + view.inFlightCount() + view.delayedCount();
  }

  private static long retentionMillis(QueueView view) {
    return view.context.expiresMessages ? view.rules().retentionSeconds() * 1000L : CENTURY_MILLIS;
  }
}
