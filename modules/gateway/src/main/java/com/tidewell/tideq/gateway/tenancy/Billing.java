package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Counts one loop's successful calls, and hands the counts on a little later. An idle loop does
 * nothing for it.
 */
public final class Billing {
  /** With the wait for the node's log, a crash loses under 10 s. */
  private static final long GATHER_MILLIS = 4_000;

  private static final int UNIT_BYTES = 64 << 10;

  private final Loop loop;
  private final UsageBook book;
  private final List<TenantUsage> counted = new ArrayList<>();

  public Billing(Loop loop, UsageBook book) {
    this.loop = loop;
    this.book = book;
  }

  /** For a call that is answered with 200. */
  public void count(Permit permit, int answerBytes) {
    var caller = permit.caller;
    if (caller.isAdmin() || caller.isNobody()) return;
    var usage = caller.usage;
    if (usage.billedCalls > 0 && !usage.billedTenant.equals(caller.tenantName())) handOnUnawaited();
    if (usage.billedCalls++ == 0) {
      usage.billedTenant = caller.tenantName();
      if (counted.isEmpty()) loop.schedule(GATHER_MILLIS, this::handOnUnawaited);
      counted.add(usage);
    }
    usage.billedUnits +=
        Math.max(1, Math.ceilDiv(Math.max(permit.bodyBytes, answerBytes), UNIT_BYTES));
    usage.billedBytesIn += permit.bodyBytes;
    usage.billedBytesOut += answerBytes;
  }

  /** Ends as {@link UsageBook#add} does. */
  public CompletableFuture<?> handOn() {
    var counts = new HashMap<UsageBook.Payer, Counts>();
    for (var usage : counted) {
      counts.put(
          new UsageBook.Payer(usage.account, usage.billedTenant),
          new Counts(
              usage.billedCalls,
              usage.billedUnits,
              usage.billedBytesIn,
              usage.billedBytesOut,
              0,
              0));
      usage.billedCalls = usage.billedUnits = usage.billedBytesIn = usage.billedBytesOut = 0;
    }
    counted.clear();
    return book.add(counts);
  }

  private void handOnUnawaited() {
    var _ = handOn();
  }
}
