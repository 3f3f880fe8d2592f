package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.rate.RateBucket;
import com.tidewell.tideq.base.Loop;

/**
 * One loop's way to one of a tenant's rates. It pays the node's bucket a little ahead, so a tenant
 * that is far from its quota seldom writes what the loops share.
 */
class Purse {
  private final RateBucket bucket;

  /** What the bucket has been paid for and has yet to be used, and under which quota. */
  private long prepaid;

  private long prepaidQuota;

  Purse(RateBucket bucket) {
    this.bucket = bucket;
  }

  final boolean admits(long quota, Loop loop) {
    return (prepaid > 0 && prepaidQuota == quota) || bucket.admits(quota, loop.nowMillis());
  }

  final boolean owesLessThan(long millis, Loop loop) {
    return bucket.owesLessThan(millis, loop.nowMillis());
  }

  final void spend(long units, long quota, Loop loop) {
    long unpaid = units - (prepaidQuota == quota ? prepaid : 0);
    prepaid = unpaid <= 0 ? -unpaid : bucket.spend(unpaid, quota, loop.nowMillis());
    prepaidQuota = quota;
  }
}
