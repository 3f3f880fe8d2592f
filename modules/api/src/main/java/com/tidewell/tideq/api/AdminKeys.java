package com.tidewell.tideq.api;

import com.tidewell.tideq.api.retry.CallStamp;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's admin keys, from one loop. It holds none until the first is added. Until then the
 * only admin key is the founding one, which the gateway derives from the cluster's secret.
 *
 * <p>Only a key that is not set to expire may change them, and it stays so. Thus one always works.
 */
public interface AdminKeys {
  /** No tenant can have it. */
  long ACCOUNT = 0;

  /** As far as this node's copy knows, expired ones included. Any thread may ask. */
  List<TenantKey> known();

  /** Completes once this node has a copy, however old. Before that it knows of no rotation. */
  CompletableFuture<Boolean> awaitCopy();

  default CompletableFuture<List<TenantKey>> list() {
    return list(0);
  }

  /** For a caller that holds memory meanwhile: see {@link Directory#pinning}. */
  CompletableFuture<List<TenantKey>> list(long pinnedBytes);

  default CompletableFuture<List<TenantKey>> add(TenantKey key, TenantKey asking) {
    return add(key, asking, null);
  }

  /** Stores the founding key too, if that is the one that asks. Gives all the keys. */
  CompletableFuture<List<TenantKey>> add(TenantKey key, TenantKey asking, @Nullable CallStamp call);

  default CompletableFuture<List<TenantKey>> expireOthers(TenantKey asking, long expiresSeconds) {
    return expireOthers(asking, expiresSeconds, null);
  }

  /** Takes {@link TenantKey#AT_ONCE} too. Gives all the keys. */
  CompletableFuture<List<TenantKey>> expireOthers(
      TenantKey asking, long expiresSeconds, @Nullable CallStamp call);

  /**
   * Only for a key that lacks some duty, so one that has all stays. Gives the keys that are left.
   */
  CompletableFuture<List<TenantKey>> remove(String id, TenantKey asking, @Nullable CallStamp call);
}
