package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Words;
import java.util.Arrays;

/**
 * Writes UTF-8 as a JSON string. A body that is itself JSON has a quote every few bytes, at places
 * that no branch predictor can guess, so no branch depends on those.
 */
final class JsonEscaper {
  /** Room for the worst case is taken for this much at a time, which keeps the buffer tight. */
  private static final int STRIDE_BYTES = 256;

  private static final int LONGEST_ESCAPE = 6;

  private static final long EACH_MARK = 0x8080808080808080L;

  /** By which of four bytes are to be escaped: where the four go, and the backslashes between. */
  private static final long[] PLACES = new long[16];

  private static final long[] BACKSLASHES = new long[16];

  /** For each byte, those that stand for it, and in the highest byte how many they are. */
  private static final long[] ESCAPES = new long[256];

  static {
    Arrays.setAll(ESCAPES, JsonEscaper::escapeOf);
    for (int escaped = 0; escaped < PLACES.length; escaped++) {
      for (int index = 0, place = 0; index < Integer.BYTES; index++) {
        if ((escaped >> index & 1) != 0)
          BACKSLASHES[escaped] |= (long) '\\' << (Byte.SIZE * place++);
        PLACES[escaped] |= 0xFFL << (Byte.SIZE * place++);
      }
    }
  }

  private JsonEscaper() {}

  static void write(Encoder answer, Slice text) {
    byte[] array = text.array();
    int from = text.start();
    int end = text.end();
    // Enough for a body that is JSON, so that the buffer grows once.
    answer.reserve(text.length() * 5 / 4 + LONGEST_ESCAPE * Math.min(text.length(), STRIDE_BYTES));
    from = PlainText.end(array, from, end, PlainText.ANY);
    answer.raw(array, text.start(), from - text.start());
    while (from < end) {
      int stop = Math.min(from + STRIDE_BYTES, end);
      int to = answer.extend(LONGEST_ESCAPE * (stop - from) + Long.BYTES);
      answer.truncate(put(answer.array(), to, array, from, stop));
      from = stop;
    }
  }

  private static int put(byte[] out, int to, byte[] array, int from, int end) {
    for (; from + Long.BYTES <= end; from += Long.BYTES) {
      long word = Words.get(array, from);
      if (Words.markBelow(word, ' ') == 0) {
        long marks = Words.markEqual(word, '"') | Words.markEqual(word, '\\');
        int escaped = (int) Long.compress(marks, EACH_MARK);
        to = putFour(out, to, word, escaped & 15);
        to = putFour(out, to, word >>> Integer.SIZE, escaped >>> 4 & 15);
      } else {
        to = putEach(out, to, array, from, from + Long.BYTES);
      }
    }
    return putEach(out, to, array, from, end);
  }

  /** Puts a word's low four bytes. A bit for each says whether it needs a backslash. */
  private static int putFour(byte[] out, int to, long word, int escaped) {
    Words.set(out, to, Long.expand(word, PLACES[escaped]) | BACKSLASHES[escaped]);
    return to + Integer.BYTES + Integer.bitCount(escaped);
  }

  private static int putEach(byte[] out, int to, byte[] array, int from, int end) {
    for (; from < end; from++) {
      long escape = ESCAPES[array[from] & 0xFF];
      Words.set(out, to, escape);
      to += (int) (escape >>> 56);
    }
    return to;
  }

  private static long escapeOf(int b) {
    int index = "\"\\\n\r\t".indexOf(b);
    String text =
        index >= 0
            ? "\\" + "\"\\nrt".charAt(index)
            : b < ' ' ? "\\u%04X".formatted(b) : Character.toString(b);
    long escape = (long) text.length() << 56;
    for (int i = 0; i < text.length(); i++) escape |= (long) text.charAt(i) << (Byte.SIZE * i);
    return escape;
  }
}
