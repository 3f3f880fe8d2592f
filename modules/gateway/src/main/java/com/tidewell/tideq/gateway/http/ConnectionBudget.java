package com.tidewell.tideq.gateway.http;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and the open files that a node's client connections take. Safe for any thread. */
public final class ConnectionBudget {
  /** The connections of one loop. Safe for any thread. */
  interface Holder {
    /** How many have never carried a signed call. */
    int unsigned();

    /** Has one give way, if any can. */
    void evictSoon();

    /** Has them give way for as long as the budget {@link #isOverdrawn}. */
    void repaySoon();
  }

  private final long maxBytes;

  /** A connection counts as at least this, so that one sum keeps both limits. */
  private final long leastBytes;

  private final AtomicLong heldBytes = new AtomicLong();
  private final List<Holder> holders = new CopyOnWriteArrayList<>();

  public ConnectionBudget(long maxBytes, int maxConnections) {
    this.maxBytes = maxBytes;
    leastBytes = Math.ceilDiv(maxBytes, maxConnections);
  }

  boolean tryHold(int bytes) {
    long each = Math.max(bytes, leastBytes);
    return heldBytes.getAndUpdate(held -> held + each > maxBytes ? held : held + each) + each
        <= maxBytes;
  }

  void release(int bytes) {
    heldBytes.addAndGet(-Math.max(bytes, leastBytes));
  }

  /** For a connection that takes the place of one that has just been released. */
  void hold(int bytes) {
    heldBytes.addAndGet(Math.max(bytes, leastBytes));
  }

  /**
   * Holds room that another loop is to free, if that has far more unsigned connections than the
   * caller. A loop that has just got clients would otherwise give up good ones in a flood.
   */
  boolean tryBorrow(int bytes, int ownUnsigned) {
    Holder fullest = null;
    int most = 2 * (ownUnsigned + 1);
    for (var holder : holders) {
      int unsigned = holder.unsigned();
      if (unsigned <= most) continue;
      fullest = holder;
      most = unsigned;
    }
    long each = Math.max(bytes, leastBytes);
    // Half of them can arrive at once, when they move to a thread that has just been added.
    long mostOwed = most / 2 * each;
    if (fullest == null || heldBytes.get() + each > maxBytes + mostOwed) return false;
    hold(bytes);
    fullest.repaySoon();
    return true;
  }

  boolean isOverdrawn() {
    return heldBytes.get() > maxBytes;
  }

  void add(Holder holder) {
    holders.add(holder);
  }

  /** For a loop that has no connection to give up. The others may have. */
  void reportShortage() {
    holders.forEach(Holder::evictSoon);
  }
}
