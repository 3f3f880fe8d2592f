package com.tidewell.tideq.gateway.tenancy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What tenants are using of one node. Safe for any thread. */
public final class Usage {
  private final Map<Long, Meter> meters = new ConcurrentHashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final long maxWaitingBytes;

  /** Calls that wait for their turn may hold that much memory. */
  public Usage(long maxWaitingBytes) {
    this.maxWaitingBytes = maxWaitingBytes;
  }

  Meter meterOf(long account) {
    return meters.computeIfAbsent(account, _ -> new Meter());
  }

  boolean hasRoomToWait() {
    return waitingBytes.get() < maxWaitingBytes;
  }

  /** The {@link Shield} leaves half of the room, or it would get waiting calls refused. */
  boolean hasRoomToHold() {
    return waitingBytes.get() < maxWaitingBytes / 2;
  }

  void addWaiting(long bytes) {
    waitingBytes.addAndGet(bytes);
  }

  /** One tenant's calls. A second's worth of its rate may come at once. */
  static final class Meter {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    /** The open connections whose last call was this tenant's. */
    final AtomicInteger connections = new AtomicInteger();

    /** Its calls that are under way or waiting. */
    final AtomicInteger calls = new AtomicInteger();

    /** When the calls so far would have been made, had they kept to the rate. */
    private final AtomicLong paidUntilNanos = new AtomicLong(Long.MIN_VALUE / 2);

    boolean isOverRate(long nowMillis) {
      return paidUntilNanos.get() - nowMillis * NANOS_PER_MILLI >= NANOS_PER_SECOND;
    }

    void charge(long nowMillis, int requestsPerSecond) {
      long costNanos = NANOS_PER_SECOND / requestsPerSecond;
      paidUntilNanos.accumulateAndGet(
          nowMillis * NANOS_PER_MILLI, (paid, now) -> Math.max(paid, now) + costNanos);
    }
  }
}
