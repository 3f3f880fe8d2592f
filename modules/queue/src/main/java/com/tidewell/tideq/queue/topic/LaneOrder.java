package com.tidewell.tideq.queue.topic;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subscription's copies in order in its FIFO dead-letter queue, which they reach by that
 * queue's own lane and by detours.
 *
 * <p>A queue's <b>feeders</b> are the detours to it, and the lanes of deleted queues that fall back
 * on it. No lane to the queue passes the last copy that waits in a feeder, and no detour passes the
 * queue's own lane. So the feeder that ends first can always go on.
 */
final class LaneOrder {
  /** A subscription can be given any number while its copies wait. */
  private static final int MOST_FALLBACKS = 8;

  private final Topic topic;
  private final SetMultimap<Lane, Long> fallbackNames = LinkedHashMultimap.create();
  private final SetMultimap<Long, Lane> byFallbackName = LinkedHashMultimap.create();

  LaneOrder(Topic topic) {
    this.topic = topic;
  }

  void noteFallback(Lane lane, long nameHash) {
    if (!fallbackNames.put(lane, nameHash)) return;
    byFallbackName.put(nameHash, lane);
    var names = fallbackNames.get(lane);
    if (names.size() <= MOST_FALLBACKS) return;
    long oldest = names.iterator().next();
    names.remove(oldest);
    byFallbackName.remove(oldest, lane);
  }

  /** The hashes of their names. A detour's is its target's. */
  Set<Long> fallbacksOf(Lane lane) {
    return fallbackNames.get(lane);
  }

  void forget(Lane lane) {
    fallbackNames.removeAll(lane).forEach(name -> byFallbackName.remove(name, lane));
  }

  /** The last message that the lane may send now. The other is its queue's own lane, if any. */
  long limitOf(Lane lane, @Nullable Lane direct) {
    long limit = lane.cursor.last();
    if (byFallbackName.isEmpty() || !topic.owner().name().endsWith(".fifo")) return limit;
    if (lane.way.isDetour() && direct != null && direct.cursor.hasWaiting())
      limit = Math.min(limit, direct.cursor.sent());

    // A copy of the catalog that lags may know neither the deleted queues nor this one.
    var queues = topic.subscribers();
    boolean isKnown = queues.areKnownAsOf(topic.version());
    long name = lane.way.isDetour() ? lane.way.targetName() : queues.nameHashOf(lane.cursor.queue);
    for (var other : name == 0 && !isKnown ? byFallbackName.values() : byFallbackName.get(name)) {
      if (!other.cursor.hasWaiting()) continue;
      if (areSiblings(lane.way, other.way)) limit = Math.min(limit, other.cursor.sent() + 1);
      if (other.cursor.last() < limit
          && (other.way.isDetour() || !isKnown || queues.nameHashOf(other.cursor.queue) == 0))
        limit = other.cursor.last();
    }
    return limit;
  }

  /** Their copies can alternate, if the fallback came and went, so they move in step. */
  private static boolean areSiblings(Way one, Way other) {
    return one.isDetour()
        && other.isDetour()
        && one.addressee().equals(other.addressee())
        && !one.equals(other);
  }
}
