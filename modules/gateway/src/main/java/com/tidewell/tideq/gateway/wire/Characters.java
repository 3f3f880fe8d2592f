package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.gateway.http.Words;

/** The characters that SQS allows in text, which are those of XML 1.0, and their UTF-8. */
public final class Characters {
  /** By length: a smaller code point has a shorter encoding, so this one is illegal. */
  private static final int[] SMALLEST = {0, 0, 0x80, 0x800, 0x10000};

  private static final int LONG_TEXT_BYTES = 256;

  private Characters() {}

  public static boolean isAllowed(int c) {
    if (c < 0x20) return c == '\t' || c == '\n' || c == '\r';
    return c <= 0xD7FF || (c >= 0xE000 && c <= 0xFFFD) || (c >= 0x10000 && c <= 0x10FFFF);
  }

  /** Whether the bytes are well-formed UTF-8 for allowed characters. */
  public static boolean areAllowed(byte[] array, int at, int end) {
    if (end - at < LONG_TEXT_BYTES) return areEachAllowed(array, at, end);
    int from = startOfCharacter(array, at + 2 * Utf8Blocks.LOOK_BEHIND_BYTES);
    int words = (end - from) / Long.BYTES;
    return areEachAllowed(array, at, from)
        && Utf8Blocks.areAllowed(array, from, words)
        && areEachAllowed(array, startOfCharacter(array, from + words * Long.BYTES - 1), end);
  }

  /** Of the one that has this byte, if the text is well formed. */
  private static int startOfCharacter(byte[] array, int at) {
    int start = at;
    while (at - start < Utf8Blocks.LOOK_BEHIND_BYTES && (array[start] & 0xC0) == 0x80) start--;
    return start;
  }

  private static boolean areEachAllowed(byte[] array, int at, int end) {
    while (at < end) {
      if (array[at] >= ' ' && at + Long.BYTES <= end) {
        at += Words.firstMarked(markUnusual(Words.get(array, at)));
      } else {
        int c = codePointAt(array, at, end);
        if (!isAllowed(c)) return false;
        at += utf8Length(c);
      }
    }
    return true;
  }

  static boolean areWellFormed(byte[] array, int at, int end) {
    while (at < end) {
      int c = codePointAt(array, at, end);
      if (c < 0) return false;
      at += utf8Length(c);
    }
    return true;
  }

  /** The character that starts here, or -1 if it is malformed. */
  public static int codePointAt(byte[] array, int at, int end) {
    int first = array[at];
    if (first >= 0) return first;
    int length = Integer.numberOfLeadingZeros(~first << 24);
    if (length < 2 || length > 4 || at + length > end) return -1;
    int c = first & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      if ((array[at + i] & 0xC0) != 0x80) return -1;
      c = c << 6 | (array[at + i] & 0x3F);
    }
    boolean surrogate = c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE;
    return c < SMALLEST[length] || c > Character.MAX_CODE_POINT || surrogate ? -1 : c;
  }

  public static int utf8Length(int c) {
    return c < 0x80 ? 1 : c < 0x800 ? 2 : c < 0x10000 ? 3 : 4;
  }

  /** Marks all but printable ASCII, which is allowed without a closer look. */
  static long markUnusual(long word) {
    return Words.markNonAscii(word) | Words.markBelow(word, ' ');
  }
}
