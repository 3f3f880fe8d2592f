package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Outcome;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Counts failed attempts, and holds the reason to abandon the run. Safe to share. */
final class Troubles {
  /** The fewest attempts that a current AWS SDK makes by default. */
  static final int SDK_ATTEMPTS = 3;

  private final Map<String, Long> attempts = new ConcurrentHashMap<>();
  private final AtomicLong pastSdkAttempts = new AtomicLong();
  private final AtomicReference<@Nullable String> fatal = new AtomicReference<>();

  void attemptFailed(String label, int attempt) {
    attempts.merge(label, 1L, Long::sum);
    if (attempt == SDK_ATTEMPTS) {
      pastSdkAttempts.incrementAndGet();
    }
  }

  /** Keeps the first reason. */
  void abandon(String reason) {
    fatal.compareAndSet(null, reason);
  }

  void abandon(Call call, Outcome outcome) {
    abandon(String.valueOf(new CallFailedException(call.target(), outcome).getMessage()));
  }

  @Nullable String fatal() {
    return fatal.get();
  }

  SortedMap<String, Long> failedAttempts() {
    return new TreeMap<>(attempts);
  }

  long failedAttemptsInAll() {
    return attempts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Calls on which an SDK would have given up. */
  long pastSdkAttempts() {
    return pastSdkAttempts.get();
  }
}
