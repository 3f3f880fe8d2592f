package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.queue.view.QueueView;
import org.jspecify.annotations.Nullable;

/**
 * One shard's deliveries that are reading or claiming, and so may yet leave their messages visible.
 */
final class Deliveries {
  private @Nullable Delivery oldest;
  private @Nullable Delivery newest;

  /** When one last left messages that it had held, which a newer one may hold now. */
  private long gaveUpMillis = Long.MIN_VALUE;

  void add(Delivery delivery, long nowMillis) {
    delivery.beganMillis = nowMillis;
    delivery.older = newest;
    if (newest == null) oldest = delivery;
    else newest.newer = delivery;
    newest = delivery;
  }

  void remove(Delivery delivery) {
    if (delivery.older == null) oldest = delivery.newer;
    else delivery.older.newer = delivery.newer;
    if (delivery.newer == null) newest = delivery.older;
    else delivery.newer.older = delivery.older;
    delivery.older = null;
    delivery.newer = null;
  }

  void noteGivenUp(long nowMillis) {
    gaveUpMillis = nowMillis;
  }

  /** Whether one may hold a message of that queue which has been visible since that time. */
  boolean mayHoldSince(QueueView view, long sinceMillis) {
    for (var each = oldest; each != null; each = each.newer) {
      if (each.beganMillis > sinceMillis && gaveUpMillis < sinceMillis) return false;
      if (each.view() == view) return true;
    }
    return false;
  }
}
