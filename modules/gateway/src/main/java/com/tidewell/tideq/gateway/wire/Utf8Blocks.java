package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.http.Words.markBelow;
import static com.tidewell.tideq.gateway.http.Words.markEqual;

import com.tidewell.tideq.gateway.http.Words;

/**
 * Checks long text for {@linkplain Characters allowed characters}, each byte against the three
 * before it. No loop has an exit, and each is short, so the compiler makes vector instructions of
 * them. Shifting a word left by one marks the bytes whose second highest bit is set, and so on.
 */
final class Utf8Blocks {
  static final int LOOK_BEHIND_BYTES = 3;

  private static final long EACH_BYTE = 0x0101010101010101L;

  private Utf8Blocks() {}

  /** The bytes just before must be valid text. The last character may be unfinished. */
  static boolean areAllowed(byte[] array, int from, int words) {
    long faults =
        findMisplacedBytes(array, from, words)
            | findBadThreeByteStarts(array, from, words)
            | findBadFourByteStarts(array, from, words)
            | findNonCharacters(array, from, words)
            | findControls(array, from, words);
    return Words.markNonAscii(faults) == 0;
  }

  /** A byte continues a character exactly if one of the three before it demands that. */
  private static long findMisplacedBytes(byte[] array, int from, int words) {
    long faults = 0;
    for (int i = 0; i < words; i++) {
      int at = from + i * Long.BYTES;
      long word = Words.get(array, at);
      long one = Words.get(array, at - 1);
      long two = Words.get(array, at - 2);
      long three = Words.get(array, at - 3);
      long due =
          (one & one << 1)
              | (two & two << 1 & two << 2)
              | (three & three << 1 & three << 2 & three << 3);
      faults |= (word & ~(word << 1)) ^ due;
    }
    return faults;
  }

  /** Encodings that are too long, also of two bytes, and surrogates. */
  private static long findBadThreeByteStarts(byte[] array, int from, int words) {
    long faults = 0;
    for (int i = 0; i < words; i++) {
      int at = from + i * Long.BYTES;
      long fromA0 = Words.get(array, at) << 2;
      long first = Words.get(array, at - 1);
      faults |=
          (markHigh(first, 0xE0) & ~fromA0)
              | (markHigh(first, 0xED) & fromA0)
              | markHigh(first | EACH_BYTE, 0xC1);
    }
    return faults;
  }

  /** Encodings that are too long, and what lies past U+10FFFF. */
  private static long findBadFourByteStarts(byte[] array, int from, int words) {
    long faults = 0;
    for (int i = 0; i < words; i++) {
      int at = from + i * Long.BYTES;
      long second = Words.get(array, at);
      long from90 = second << 2 | second << 3;
      long first = Words.get(array, at - 1);
      faults |=
          (markHigh(first, 0xF0) & ~from90)
              | (markHigh(first, 0xF4) & from90)
              | markBelow(~first, 0x100 - 0xF5);
    }
    return faults;
  }

  /** U+FFFE and U+FFFF. */
  private static long findNonCharacters(byte[] array, int from, int words) {
    long faults = 0;
    for (int i = 0; i < words; i++) {
      int at = from + i * Long.BYTES;
      long differences =
          (Words.get(array, at - 2) ^ 0xEFEFEFEFEFEFEFEFL)
              | (Words.get(array, at - 1) ^ 0xBFBFBFBFBFBFBFBFL)
              | ((Words.get(array, at) | EACH_BYTE) ^ 0xBFBFBFBFBFBFBFBFL);
      faults |= markBelow(differences, 1);
    }
    return faults;
  }

  private static long findControls(byte[] array, int from, int words) {
    long faults = 0;
    for (int i = 0; i < words; i++) {
      long word = Words.get(array, from + i * Long.BYTES);
      // A tab and a carriage return differ in one bit.
      long allowed = markEqual(word | 4 * EACH_BYTE, '\r') | markEqual(word, '\n');
      faults |= markBelow(word, ' ') & ~allowed;
    }
    return faults;
  }

  /** Marks the bytes that have a value beyond ASCII. */
  private static long markHigh(long word, int value) {
    return markBelow(word ^ (value * EACH_BYTE), 1);
  }
}
