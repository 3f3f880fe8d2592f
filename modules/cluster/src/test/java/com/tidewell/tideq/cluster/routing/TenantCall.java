package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Queue;

/** A tenant's call that is given to a router directly, so it has no queue and no key. */
abstract class TenantCall implements CallContext {
  private final long account;
  private final long arrivedMillis;
  private final long pinnedBytes;

  TenantCall(long account, long arrivedMillis, long pinnedBytes) {
    this.account = account;
    this.arrivedMillis = arrivedMillis;
    this.pinnedBytes = pinnedBytes;
  }

  @Override
  public Queue queue() {
    throw new UnsupportedOperationException();
  }

  @Override
  public String keyId() {
    return "";
  }

  @Override
  public long queueId() {
    return Queue.NO_ID;
  }

  @Override
  public long account() {
    return account;
  }

  @Override
  public long arrivedMillis() {
    return arrivedMillis;
  }

  @Override
  public long pinnedBytes() {
    return pinnedBytes;
  }
}
