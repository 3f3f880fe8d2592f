package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.gateway.http.Words;

/** Finds how much of a text is the same inside a JSON string as outside it. */
final class PlainText {
  /** Whether bytes beyond ASCII count as plain. */
  static final long ANY = 0;

  static final long ASCII = -1;

  /** Most texts end, or have their first escape, within this many bytes. */
  private static final int SHORT_BYTES = 128;

  private static final int BLOCK_WORDS = 128;
  private static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

  private PlainText() {}

  /** The place of the first byte that is not plain, or else one less than a word from the end. */
  static int end(byte[] array, int from, int end, long kind) {
    int shortEnd = from + SHORT_BYTES;
    for (int at = from; ; at += Long.BYTES) {
      if (at == shortEnd) {
        while (at + BLOCK_BYTES <= end && isPlainBlock(array, at, kind)) at += BLOCK_BYTES;
      }
      if (at + Long.BYTES > end) return at;
      long marks = mark(Words.get(array, at), kind);
      if (marks != 0) return at + Words.firstMarked(marks);
    }
  }

  /** A loop with no exit, which the compiler turns into vector instructions. */
  private static boolean isPlainBlock(byte[] array, int at, long kind) {
    long marks = 0;
    for (int i = 0; i < BLOCK_WORDS; i++)
      marks |= mark(Words.get(array, at + i * Long.BYTES), kind);
    return marks == 0;
  }

  private static long mark(long word, long kind) {
    return Words.markEqual(word, '"')
        | Words.markEqual(word, '\\')
        | Words.markBelow(word, ' ')
        | Words.markNonAscii(word & kind);
  }
}
