package com.tidewell.tideq.gateway.wire;

/**
 * Room for one passing value at a time on each thread, which stays warm in the processor's cache.
 */
public final class Scratch {
  private static final int BYTES = 64 << 10;

  @SuppressWarnings("ThreadLocalUsage") // Every instance is a constant.
  private final ThreadLocal<byte[]> array = ThreadLocal.withInitial(() -> new byte[BYTES]);

  /** The caller must be done with it before this thread asks again. */
  public byte[] atLeast(int bytes) {
    return bytes <= BYTES ? array.get() : new byte[bytes];
  }
}
