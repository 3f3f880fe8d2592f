package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.gateway.http.Words;

/**
 * Works out what a block of a form's value decodes to, and which of its bytes are kept. No loop has
 * an exit, and each is short, so the compiler makes vector instructions of them.
 */
final class PercentBlocks {
  static final int MOST_WORDS = 128;

  /** This many bytes behind the block are read too. */
  static final int LOOK_AHEAD_BYTES = Long.BYTES;

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_HALVES = 0x0F * EACH_BYTE;

  /** For each byte, its value as a hexadecimal digit, and a mark if it is one. */
  private final byte[] digits = new byte[MOST_WORDS * Long.BYTES + LOOK_AHEAD_BYTES];

  private final long[] decoded = new long[MOST_WORDS];
  private final long[] kept = new long[MOST_WORDS];

  /** Behind a word of zeros, a mark for each percent sign. */
  private final byte[] escapes = new byte[(1 + MOST_WORDS) * Long.BYTES];

  /** Returns whether all bytes decode to printable ASCII. The block starts outside any escape. */
  boolean read(byte[] array, int from, int words) {
    findDigits(array, from, words + 1, digits);
    findEscapes(array, from, words, escapes);
    findValues(array, from, words, digits, decoded);
    findKept(array, from, words, digits, escapes, kept);
    long unusual = 0;
    for (int i = 0; i < words; i++) unusual |= Characters.markUnusual(decoded[i]);
    return unusual == 0;
  }

  /** Each percent sign has become what its escape stands for. */
  long decoded(int word) {
    return decoded[word];
  }

  /** A mask of all but the escapes' digits. It is 0 if the value ends or has a bad escape there. */
  long kept(int word) {
    return kept[word];
  }

  /** How many of a word's first bytes belong to an escape that began before it. */
  int digitsDueAt(int word) {
    int at = (1 + word) * Long.BYTES;
    return escapes[at - 1] != 0 ? 2 : escapes[at - 2] != 0 ? 1 : 0;
  }

  private static void findEscapes(byte[] array, int from, int words, byte[] escapes) {
    for (int i = 0; i < words; i++)
      Words.set(
          escapes,
          (1 + i) * Long.BYTES,
          Words.markEqual(Words.get(array, from + i * Long.BYTES), '%'));
  }

  private static void findDigits(byte[] array, int from, int words, byte[] digits) {
    for (int i = 0; i < words; i++) {
      long word = Words.get(array, from + i * Long.BYTES);
      long valid = markBetween(word, '0', '9') | markBetween(word | (0x20 * EACH_BYTE), 'a', 'f');
      // Of hexadecimal digits, only the letters have their seventh bit set.
      long letters = (word >>> 6) & EACH_BYTE;
      long values = ((word & LOW_HALVES) + (letters << 3 | letters)) & LOW_HALVES;
      Words.set(digits, i * Long.BYTES, values | valid);
    }
  }

  private static void findValues(byte[] array, int from, int words, byte[] digits, long[] decoded) {
    for (int i = 0; i < words; i++) {
      long word = Words.get(array, from + i * Long.BYTES);
      long escaped =
          (Words.get(digits, i * Long.BYTES + 1) & LOW_HALVES) << 4
              | (Words.get(digits, i * Long.BYTES + 2) & LOW_HALVES);
      long pluses = Words.wholeBytes(Words.markEqual(word, '+')) & (('+' ^ ' ') * EACH_BYTE);
      decoded[i] =
          word ^ pluses ^ ((word ^ escaped) & Words.wholeBytes(Words.markEqual(word, '%')));
    }
  }

  private static void findKept(
      byte[] array, int from, int words, byte[] digits, byte[] escapes, long[] kept) {
    for (int i = 0; i < words; i++) {
      int at = i * Long.BYTES;
      long valid = Words.get(digits, at + 1) & Words.get(digits, at + 2);
      long stops =
          Words.markEqual(Words.get(array, from + at), '&')
              | (Words.get(escapes, at + Long.BYTES) & ~valid);
      long dropped =
          Words.get(escapes, at + Long.BYTES - 1) | Words.get(escapes, at + Long.BYTES - 2);
      kept[i] = ~(Words.wholeBytes(dropped) | (stops | -stops) >> (Long.SIZE - 1));
    }
  }

  private static long markBetween(long word, char first, char last) {
    return Words.markBelow(word, last + 1) & ~Words.markBelow(word, first);
  }
}
