package com.tidewell.tideq.server.transfer;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has batches that share a key go one after the other, in the order of their arrival. A source sees
 * to that itself only while its leases hold.
 */
final class Turns {
  /** Lets the next batch go when it is closed. */
  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Map<String, CompletableFuture<Boolean>> last = new HashMap<>();

  /** Waits until every earlier turn with one of those keys has ended. */
  Turn await(Set<String> keys) {
    var ended = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] earlier;
    synchronized (last) {
      earlier =
          keys.stream()
              .map(key -> last.put(key, ended))
              .filter(Objects::nonNull)
              .toArray(CompletableFuture<?>[]::new);
    }
    CompletableFuture.allOf(earlier).join();
    return () -> {
      synchronized (last) {
        keys.forEach(key -> last.remove(key, ended));
      }
      ended.complete(true);
    };
  }
}
