package com.tidewell.tideq.cluster.routing;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Tells one router's heavy tenants from its light ones, by a leaky bucket for each. A light
 * tenant's bucket is empty again within a millisecond, so a small table holds all that matter.
 */
final class TenantRates {
  /** A tenant is heavy above a weight of one each millisecond, once it has spent this burst. */
  private static final int BURST_WEIGHT = 64;

  /** A flooder stays heavy for a second, or each hiccup would make it another's bystander. */
  private static final int MOST_WEIGHT = BURST_WEIGHT + 1_000;

  /** Longer than it takes pacing to end once nobody gains from it. */
  private static final long REMEMBERED_MILLIS = 10_000;

  private static final int SLOTS = 128;
  private static final int PROBES = 4;

  static final class Bucket {
    private long account;
    private long emptyMillis = LeaderCache.NEVER;

    /** When it last made a heavy call. */
    long heavyMillis = LeaderCache.NEVER;

    /** The memory of the calls that it made while it was heavy. */
    long heldBytes;

    boolean isOverflowing(long now) {
      return emptyMillis - now > BURST_WEIGHT;
    }

    boolean wasHeavy(long now) {
      return now - heavyMillis < REMEMBERED_MILLIS;
    }

    private boolean isFree(long now) {
      return emptyMillis <= now && heldBytes == 0 && !wasHeavy(now);
    }

    void fill(int weight, long now) {
      emptyMillis = Math.min(Math.max(emptyMillis, now) + weight, now + MOST_WEIGHT);
    }
  }

  private final Bucket[] buckets = new Bucket[SLOTS + PROBES];

  TenantRates() {
    for (int i = 0; i < buckets.length; i++) buckets[i] = new Bucket();
  }

  /** Null if other tenants have all its places. With so many that busy, none of them stands out. */
  @Nullable Bucket bucketOf(long account, long now) {
    int home = (int) HashCommon.mix(account) & (SLOTS - 1);
    Bucket free = null;
    for (int i = home; i < home + PROBES; i++) {
      var bucket = buckets[i];
      if (bucket.account == account) return bucket;
      if (free == null && bucket.isFree(now)) free = bucket;
    }
    if (free != null) free.account = account;
    return free;
  }
}
