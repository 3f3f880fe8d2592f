package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One tenant on one loop, which has a slice of its quota of calls under way to itself. It is itself
 * the purse for its requests, which spares every call a cache miss.
 */
final class TenantUsage extends Purse {
  final long account;
  final Usage.Meter meter;
  final Purse bytes;
  final UnroutedCalls unrouted = new UnroutedCalls();

  /** All that have arrived, and their bodies. Monitoring reads them from another thread. */
  long calls;

  long requestBytes;

  /** What {@link Billing} has yet to hand on. */
  long billedCalls;

  String billedTenant = "";

  long billedUnits;
  long billedBytesIn;
  long billedBytesOut;

  /** Its calls that are under way or waiting. */
  int openCalls;

  int heldAnswers;

  private @Nullable CostlyWork costlyWork;

  TenantUsage(long account, Usage.Meter meter, Rates rates) {
    super(rates.requestsOf(account));
    bytes = new Purse(rates.bytesOf(account));
    this.account = account;
    this.meter = meter;
  }

  CostlyWork costlyWork(Loop loop) {
    if (costlyWork == null) costlyWork = new CostlyWork(loop);
    return costlyWork;
  }
}
