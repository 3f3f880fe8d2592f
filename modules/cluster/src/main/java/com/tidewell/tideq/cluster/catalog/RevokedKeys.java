package com.tidewell.tideq.cluster.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;

/**
 * When this node, since its start, has seen the last keys go. It keeps no secret. Safe for any
 * thread.
 */
public final class RevokedKeys {
  private static final int MOST_KEPT = 4_096;

  private final Cache<String, Long> seconds =
      CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

  public void add(String keyId, long wallSeconds) {
    seconds.put(keyId, wallSeconds);
  }

  /** 0 for any other key. */
  public long secondsOf(String keyId) {
    return seconds.asMap().getOrDefault(keyId, 0L);
  }
}
