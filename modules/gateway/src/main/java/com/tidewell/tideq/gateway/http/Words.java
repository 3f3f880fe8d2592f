package com.tidewell.tideq.gateway.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches text eight bytes at a time. A word's first byte is its lowest. A mark is the highest bit
 * of a byte.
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

  /** The limit is at most 128. */
  public static long markBelow(long word, int limit) {
    return ~(((word | HIGH_BITS) - limit * EACH_BYTE) | word) & HIGH_BITS;
  }

  public static long markEqual(long word, char c) {
    return markBelow(word ^ (c * EACH_BYTE), 1);
  }

  public static long markNonAscii(long word) {
    return word & HIGH_BITS;
  }

  /** Sets every bit of each marked byte. */
  public static long wholeBytes(long marks) {
    return marks | (marks - (marks >>> 7));
  }

  /** The index of the first marked byte, or 8 if there is none. */
  public static int firstMarked(long marks) {
    return Long.numberOfTrailingZeros(marks) >>> 3;
  }
}
