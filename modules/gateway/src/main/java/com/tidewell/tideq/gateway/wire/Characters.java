package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Words;

/** The characters that SQS allows in text, which are those of XML 1.0. */
public final class Characters {
  /** By length: a smaller code point has a shorter encoding, so this one is illegal. */
  private static final int[] SMALLEST = {0, 0, 0x80, 0x800, 0x10000};

  private Characters() {}

  public static boolean isAllowed(int c) {
    if (c < 0x20) return c == '\t' || c == '\n' || c == '\r';
    return c <= 0xD7FF || (c >= 0xE000 && c <= 0xFFFD) || (c >= 0x10000 && c <= 0x10FFFF);
  }

  /** Whether the bytes are well-formed UTF-8 for allowed characters. */
  public static boolean areAllowed(Bytes text) {
    byte[] array = text.array();
    int end = text.offset() + text.length();
    int at = text.offset();
    while (at < end) {
      int length =
          at + 8 <= end && isPrintableAscii(Words.get(array, at))
              ? 8
              : allowedLength(array, at, end);
      if (length == 0) return false;
      at += length;
    }
    return true;
  }

  private static boolean isPrintableAscii(long word) {
    return (Words.markNonAscii(word) | Words.markBelow(word, ' ')) == 0;
  }

  /** The length of the character that starts here, or 0 if it is malformed or not allowed. */
  private static int allowedLength(byte[] array, int at, int end) {
    int first = array[at];
    if (first >= 0) return isAllowed(first) ? 1 : 0;
    int length = Integer.numberOfLeadingZeros(~first << 24);
    if (length < 2 || length > 4 || at + length > end) return 0;
    int c = first & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      if ((array[at + i] & 0xC0) != 0x80) return 0;
      c = c << 6 | (array[at + i] & 0x3F);
    }
    return c >= SMALLEST[length] && isAllowed(c) ? length : 0;
  }
}
