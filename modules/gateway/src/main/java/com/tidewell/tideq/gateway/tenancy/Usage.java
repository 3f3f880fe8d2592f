package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.gateway.http.ConnectionCount;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/** What tenants are using of one node. Safe for any thread. */
public final class Usage {
  /** One tenant's signed calls since the node started, refused ones too. */
  public record Totals(long calls, long requestBytes) {
    public Totals plus(Totals other) {
      return new Totals(calls + other.calls, requestBytes + other.requestBytes);
    }
  }

  private final Queue<TenantUsage> usages = new ConcurrentLinkedQueue<>();
  private final Map<Long, Meter> meters = new ConcurrentHashMap<>();

  /** By account. They may lack the last moment's calls, since the loops count without a fence. */
  public Map<Long, Totals> totals() {
    var totals = new HashMap<Long, Totals>();
    for (var usage : usages)
      totals.merge(usage.account, new Totals(usage.calls, usage.requestBytes), Totals::plus);
    return totals;
  }

  /** For a loop that meets the tenant for the first time. */
  TenantUsage newTenantUsage(long account) {
    var usage = new TenantUsage(account, meters.computeIfAbsent(account, _ -> new Meter()));
    usages.add(usage);
    return usage;
  }

  /**
   * One tenant's calls, in one cache line. A second's worth of its rate may come at once. Its
   * quotas are the node's, so these counts cannot be kept by each loop.
   */
  static final class Meter implements ConnectionCount {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final AtomicIntegerFieldUpdater<Meter> CONNECTIONS =
        AtomicIntegerFieldUpdater.newUpdater(Meter.class, "connections");
    private static final AtomicIntegerFieldUpdater<Meter> CALLS =
        AtomicIntegerFieldUpdater.newUpdater(Meter.class, "calls");
    private static final AtomicLongFieldUpdater<Meter> PAID_UNTIL =
        AtomicLongFieldUpdater.newUpdater(Meter.class, "paidUntilNanos");

    /** Apart, so that a key whose audited calls are all denied cannot get real ones throttled. */
    final AuditBudget managersAudit = new AuditBudget();

    final AuditBudget othersAudit = new AuditBudget();

    volatile int connections;

    /** Its calls that are under way or waiting, beyond each loop's slack. */
    volatile int calls;

    /** When the calls so far would have been made, had they kept to the rate. */
    volatile long paidUntilNanos = Long.MIN_VALUE / 2;

    @Override
    public int connections() {
      return connections;
    }

    @Override
    public void addConnections(int change) {
      CONNECTIONS.addAndGet(this, change);
    }

    /** Returns how many that makes. */
    int beginCall() {
      return CALLS.incrementAndGet(this);
    }

    void endCall() {
      CALLS.decrementAndGet(this);
    }

    boolean isOverRate(long nowMillis) {
      return paidUntilNanos - nowMillis * NANOS_PER_MILLI >= NANOS_PER_SECOND;
    }

    void charge(long nowMillis, int requests, int requestsPerSecond) {
      long costNanos = requests * NANOS_PER_SECOND / requestsPerSecond;
      long paid;
      do {
        paid = paidUntilNanos;
      } while (!PAID_UNTIL.compareAndSet(
          this, paid, Math.max(paid, nowMillis * NANOS_PER_MILLI) + costNanos));
    }
  }
}
