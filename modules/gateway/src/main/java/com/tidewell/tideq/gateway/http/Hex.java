package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Encoder;

/** Writes hexadecimal digits in lower case, eight at a time. */
public final class Hex {
  public static final int UUID_CHARS = 36;

  private Hex() {}

  /** The array's length is a multiple of eight, as a hash's is. */
  public static void write(Encoder out, byte[] hash) {
    int at = out.extend(2 * hash.length);
    byte[] text = out.array();
    for (int i = 0; i < hash.length; i += Long.BYTES, at += 2 * Long.BYTES) {
      long value = Long.reverseBytes(Words.get(hash, i));
      Words.set(text, at, digits((int) (value >>> 32)));
      Words.set(text, at + Long.BYTES, digits((int) value));
    }
  }

  /** As {@link java.util.UUID#toString} does. */
  public static void writeUuid(Encoder out, long high, long low) {
    int at = out.extend(UUID_CHARS);
    byte[] text = out.array();
    Words.set(text, at, digits((int) (high >>> 32)));
    writeTwoGroups(text, at + 8, digits((int) high));
    writeTwoGroups(text, at + 18, digits((int) (low >>> 32)));
    Words.set(text, at + 28, digits((int) low));
  }

  /** The value's eight digits as a word, the highest first. */
  public static long digits(int value) {
    long nibbles = Integer.toUnsignedLong(value);
    nibbles = (nibbles | nibbles << 16) & 0x0000FFFF0000FFFFL;
    nibbles = (nibbles | nibbles << 8) & 0x00FF00FF00FF00FFL;
    nibbles = (nibbles | nibbles << 4) & 0x0F0F0F0F0F0F0F0FL;
    long letters = ((nibbles + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    return Long.reverseBytes(nibbles + 0x3030303030303030L + letters * ('a' - '0' - 10));
  }

  /** Writes {@code -0123-4567}, and three bytes past it. */
  private static void writeTwoGroups(byte[] text, int at, long digits) {
    Words.set(text, at, '-' | digits << 8);
    Words.set(text, at + 5, '-' | (digits >>> 32) << 8);
  }
}
