package com.tidewell.tideq.cluster.catalog;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * When this node, since its start, has seen the last keys go. It keeps no secret. Safe for any
 * thread.
 */
public final class RevokedKeys {
  private static final int MOST_KEPT = 4_096;

  private final AtomicLong unseenSeconds = new AtomicLong();
  private final Cache<String, Long> seconds =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_KEPT)
          .<String, Long>removalListener(gone -> missUpTo(requireNonNullElse(gone.getValue(), 0L)))
          .build();

  private final LongSupplier startSeconds;

  /** The start's date is asked anew each time, since the node had heard no other clock by then. */
  RevokedKeys(LongSupplier startSeconds) {
    this.startSeconds = startSeconds;
  }

  /** Says that keys may have gone up to that second, and are not known here. */
  private void missUpTo(long wallSeconds) {
    unseenSeconds.accumulateAndGet(wallSeconds, Math::max);
  }

  public long unseenSeconds() {
    return Math.max(startSeconds.getAsLong(), unseenSeconds.get());
  }

  public void add(String keyId, long wallSeconds) {
    seconds.put(keyId, wallSeconds);
  }

  /** 0 for any other key. */
  public long secondsOf(String keyId) {
    return seconds.asMap().getOrDefault(keyId, 0L);
  }
}
