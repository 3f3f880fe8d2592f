package com.tidewell.tideq.harness.history;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** Shrinks a body, message ID or receipt to the positive number that stands for it in a history. */
public final class Fingerprint {
  /** Stands for a value that the client never learned. */
  public static final long NONE = 0;

  private Fingerprint() {}

  public static long of(String text) {
    return of(text.getBytes(StandardCharsets.UTF_8));
  }

  public static long of(byte[] bytes) {
    return Math.max(1, Hashing.farmHashFingerprint64().hashBytes(bytes).asLong() >>> 1);
  }
}
