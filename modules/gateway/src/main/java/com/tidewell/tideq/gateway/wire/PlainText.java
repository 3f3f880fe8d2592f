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

  /** The last text of a request has its closing quote there. */
  private static final int SPARED_WORDS = 1;

  private PlainText() {}

  /** The place of the first byte that is not plain, or else one less than a word from the end. */
  static int end(byte[] array, int from, int end, long kind) {
    int shortEnd = from + SHORT_BYTES;
    for (int at = from; ; at += Long.BYTES) {
      if (at == shortEnd) {
        for (int words;
            (words = Math.min((end - at) / Long.BYTES - SPARED_WORDS, BLOCK_WORDS)) > 0; ) {
          if (!isPlainBlock(array, at, words, kind)) break;
          at += words * Long.BYTES;
        }
      }
      if (at + Long.BYTES > end) return at;
      long word = Words.get(array, at);
      long marks = markQuoted(word) | markUnusual(word, kind);
      if (marks != 0) return at + Words.firstMarked(marks);
    }
  }

  /** The compiler makes vector instructions of two short loops with no exit, but not of one. */
  private static boolean isPlainBlock(byte[] array, int at, int words, long kind) {
    long marks = 0;
    for (int i = 0; i < words; i++) marks |= markQuoted(Words.get(array, at + i * Long.BYTES));
    for (int i = 0; i < words; i++)
      marks |= markUnusual(Words.get(array, at + i * Long.BYTES), kind);
    return marks == 0;
  }

  private static long markQuoted(long word) {
    return Words.markEqual(word, '"') | Words.markEqual(word, '\\');
  }

  private static long markUnusual(long word, long kind) {
    return Words.markBelow(word, ' ') | Words.markNonAscii(word & kind);
  }
}
