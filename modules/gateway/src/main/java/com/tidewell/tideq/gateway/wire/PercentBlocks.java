package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.gateway.http.Words;

/**
 * Decodes a form's long values in blocks. No branch depends on where the escapes are, since a body
 * that is JSON has one every few bytes. The compiler makes vector instructions of short loops that
 * have no exit and write to no array of bytes.
 */
final class PercentBlocks {
  /** So many bytes before a block and behind it are read too. */
  private static final int MARGIN_BYTES = 2;

  private static final int MOST_WORDS = 128;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_HALVES = 0x0F * EACH_BYTE;

  /** Each percent sign has become what its escape stands for. */
  private final long[] values = new long[MOST_WORDS];

  /** Masks of all but the escapes' digits. 0 where the value ends or a digit is bad. */
  private final long[] kept = new long[MOST_WORDS];

  private int words;
  private int dueDigits;

  /** Starts outside any escape, and returns how many bytes {@link #write} will stand for. */
  int read(byte[] array, int from, int end) {
    int count = Math.clamp((end - from - MARGIN_BYTES) / Long.BYTES, 0, MOST_WORDS);
    // What lies before may have been decoded to a percent sign.
    byte one = array[from - 1];
    byte two = array[from - 2];
    array[from - 1] = array[from - 2] = 0;
    findKept(array, from, count, kept, values);
    findValues(array, from, count, values);
    words = 0;
    while (words < count && kept[words] != 0) words++;
    int stop = from + words * Long.BYTES;
    dueDigits = array[stop - 1] == '%' ? 2 : array[stop - 2] == '%' ? 1 : 0;
    array[from - 1] = one;
    array[from - 2] = two;
    return stop - from;
  }

  /** Whether the value may go on for another block. */
  boolean isFull() {
    return words == MOST_WORDS;
  }

  /** How many digits of its last escape lie behind the block. They have not been checked. */
  int dueDigits() {
    return dueDigits;
  }

  boolean isPrintableAscii() {
    return findUnusual(values, words) == 0;
  }

  /** Returns where it ends. It may overwrite the block, but nothing behind that. */
  int write(byte[] array, int to) {
    for (int i = 0; i < words; i++) {
      Words.set(array, to, Long.compress(values[i], kept[i]));
      to += Long.bitCount(kept[i]) >>> 3;
    }
    return to;
  }

  private static void findKept(byte[] array, int from, int count, long[] kept, long[] valid) {
    for (int i = 0; i < count; i++) {
      int at = from + i * Long.BYTES;
      kept[i] =
          Words.markEqual(Words.get(array, at - 1), '%')
              | Words.markEqual(Words.get(array, at - 2), '%');
    }
    for (int i = 0; i < count; i++) {
      long word = Words.get(array, from + i * Long.BYTES);
      valid[i] = markBetween(word, '0', '9') | markBetween(word | (0x20 * EACH_BYTE), 'a', 'f');
    }
    for (int i = 0; i < count; i++) {
      long digits = kept[i];
      long stops =
          Words.markEqual(Words.get(array, from + i * Long.BYTES), '&') | (digits & ~valid[i]);
      kept[i] = ~(Words.wholeBytes(digits) | (stops | -stops) >> (Long.SIZE - 1));
    }
  }

  private static void findValues(byte[] array, int from, int count, long[] values) {
    for (int i = 0; i < count; i++) {
      int at = from + i * Long.BYTES;
      values[i] = hexValues(Words.get(array, at + 1)) << 4 | hexValues(Words.get(array, at + 2));
    }
    for (int i = 0; i < count; i++) {
      long word = Words.get(array, from + i * Long.BYTES);
      long pluses = Words.wholeBytes(Words.markEqual(word, '+')) & (('+' ^ ' ') * EACH_BYTE);
      values[i] =
          word ^ pluses ^ ((word ^ values[i]) & Words.wholeBytes(Words.markEqual(word, '%')));
    }
  }

  private static long findUnusual(long[] values, int count) {
    long marks = 0;
    for (int i = 0; i < count; i++) marks |= Characters.markUnusual(values[i]);
    return marks;
  }

  private static long markBetween(long word, char first, char last) {
    return Words.markBelow(word, last + 1) & ~Words.markBelow(word, first);
  }

  /** Of hexadecimal digits, only the letters have their seventh bit set. */
  private static long hexValues(long word) {
    long letters = (word >>> 6) & EACH_BYTE;
    return ((word & LOW_HALVES) + (letters << 3 | letters)) & LOW_HALVES;
  }
}
