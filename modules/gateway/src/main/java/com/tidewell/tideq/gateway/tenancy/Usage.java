package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.rate.Level;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.gateway.http.ConnectionCount;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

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
  TenantUsage newTenantUsage(long account, Rates rates) {
    var usage =
        new TenantUsage(
            account, meters.computeIfAbsent(account, _ -> new Meter(account, rates)), rates);
    usages.add(usage);
    return usage;
  }

  /**
   * One tenant's calls, in one cache line. Its share of their quota is the node's, so these counts
   * cannot be kept by each loop.
   */
  static final class Meter implements ConnectionCount {
    private static final AtomicIntegerFieldUpdater<Meter> CONNECTIONS =
        AtomicIntegerFieldUpdater.newUpdater(Meter.class, "connections");
    private static final AtomicIntegerFieldUpdater<Meter> CALLS =
        AtomicIntegerFieldUpdater.newUpdater(Meter.class, "calls");

    /** Apart, so that a key whose audited calls are all denied cannot get real ones throttled. */
    final AuditBudget managersAudit = new AuditBudget();

    final AuditBudget othersAudit = new AuditBudget();

    final Level connectionsLevel;
    final Level callsLevel;

    volatile int connections;

    /** Its calls that are under way or waiting, beyond each loop's slack. */
    volatile int calls;

    Meter(long account, Rates rates) {
      connectionsLevel = rates.connectionsOf(account);
      callsLevel = rates.callsOf(account);
      connectionsLevel.follow(() -> connections);
      callsLevel.follow(() -> calls);
    }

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
  }
}
