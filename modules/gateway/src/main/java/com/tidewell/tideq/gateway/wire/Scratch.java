package com.tidewell.tideq.gateway.wire;

/** Room for one string on its way in or out, which stays warm in the processor's cache. */
final class Scratch {
  private static final int BYTES = 64 << 10;
  private static final ThreadLocal<byte[]> ARRAY = ThreadLocal.withInitial(() -> new byte[BYTES]);

  private Scratch() {}

  /** The caller must be done with it before this thread asks again. */
  static byte[] atLeast(int bytes) {
    return bytes <= BYTES ? ARRAY.get() : new byte[bytes];
  }
}
