package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Searches text eight bytes at a time. A word's first byte is its lowest. A mark is the highest bit
 * of a byte.
 */
public final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final long LOW_BITS = ~HIGH_BITS;

  private Words() {}

  public static long get(byte[] array, int at) {
    return (long) LONGS.get(array, at);
  }

  public static void set(byte[] array, int at, long word) {
    LONGS.set(array, at, word);
  }

  /** The word at that place, with zeros for its bytes from the end on. */
  public static long get(byte[] array, int at, int end) {
    if (at >= end) return 0;
    long word = get(array, at);
    return end - at >= Long.BYTES ? word : word & ~(-1L << (Byte.SIZE * (end - at)));
  }

  /** The word of up to eight ASCII characters. */
  public static long of(String text) {
    return get(Arrays.copyOf(text.getBytes(US_ASCII), Long.BYTES), 0);
  }

  /** Compares two short ranges as unsigned bytes. Neither holds a zero. */
  public static int compare(byte[] array, int at, int end, int otherAt, int otherEnd) {
    for (; ; at += Long.BYTES, otherAt += Long.BYTES) {
      long word = get(array, at, end);
      long other = get(array, otherAt, otherEnd);
      if (word != other || word == 0)
        return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(other));
    }
  }

  /** The limit is at most 128. */
  public static long markBelow(long word, int limit) {
    return ~(((word & LOW_BITS) + (128 - limit) * EACH_BYTE) | word) & HIGH_BITS;
  }

  /** The character is ASCII. */
  public static long markEqual(long word, char c) {
    return ~((((word & LOW_BITS) ^ (c * EACH_BYTE)) + LOW_BITS) | word) & HIGH_BITS;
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
