package com.tidewell.tideq.gateway.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches text eight bytes at a time. A word's first byte is its lowest. Of the bytes that a
 * method marks only the first is certain, which is all that a search needs.
 */
public final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Words() {}

  public static long get(byte[] array, int at) {
    return (long) LONGS.get(array, at);
  }

  public static void set(byte[] array, int at, long word) {
    LONGS.set(array, at, word);
  }

  public static long markBelow(long word, int limit) {
    return (word - limit * EACH_BYTE) & ~word & HIGH_BITS;
  }

  public static long markEqual(long word, char c) {
    return markBelow(word ^ (c * EACH_BYTE), 1);
  }

  public static long markNonAscii(long word) {
    return word & HIGH_BITS;
  }

  /** The index of the first marked byte, or 8 if there is none. */
  public static int firstMarked(long marks) {
    return Long.numberOfTrailingZeros(marks) >>> 3;
  }
}
