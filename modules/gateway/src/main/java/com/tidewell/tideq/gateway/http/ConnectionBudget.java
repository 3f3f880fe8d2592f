package com.tidewell.tideq.gateway.http;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and the open files that a node's client connections take. Safe for any thread. */
public final class ConnectionBudget {
  private final long maxBytes;

  /** A connection counts as at least this, so that one sum keeps both limits. */
  private final long leastBytes;

  private final AtomicLong heldBytes = new AtomicLong();
  private final List<Runnable> evictors = new CopyOnWriteArrayList<>();

  public ConnectionBudget(long maxBytes, int maxConnections) {
    this.maxBytes = maxBytes;
    leastBytes = Math.ceilDiv(maxBytes, maxConnections);
  }

  boolean tryHold(int bytes) {
    if (heldBytes.addAndGet(Math.max(bytes, leastBytes)) <= maxBytes) return true;
    release(bytes);
    return false;
  }

  void release(int bytes) {
    heldBytes.addAndGet(-Math.max(bytes, leastBytes));
  }

  void onShortage(Runnable evictor) {
    evictors.add(evictor);
  }

  /** For a loop that has no connection to give up. The others may have. */
  void reportShortage() {
    evictors.forEach(Runnable::run);
  }
}
