package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Words;
import java.util.Arrays;
import tools.jackson.core.JsonGenerator;

/**
 * Writes UTF-8 as a JSON string. A body that is itself JSON has a quote every few bytes, at places
 * that no branch predictor can guess, so no branch depends on those.
 */
final class JsonEscaper {
  private static final Scratch ESCAPED = new Scratch();

  /** In a word of four pairs of bytes, the second of each pair, and a backslash as the first. */
  private static final long SECONDS = 0xFF00FF00FF00FF00L;

  private static final long BACKSLASHES = 0x005C005C005C005CL;

  /** For each byte, the one or two that stand for it, and above them how many they are. */
  private static final int[] ESCAPES = new int[256];

  static {
    Arrays.setAll(
        ESCAPES,
        b -> {
          int index = "\"\\\n\r\t".indexOf(b);
          return index < 0 ? b | 1 << 16 : '\\' | "\"\\nrt".charAt(index) << 8 | 2 << 16;
        });
  }

  private JsonEscaper() {}

  /** The text must hold only {@linkplain Characters allowed characters}. */
  static void write(JsonGenerator json, Bytes text) {
    byte[] array = text.array();
    int end = text.offset() + text.length();
    int from = JsonStrings.skipPlainWords(array, text.offset(), end);
    int to = from - text.offset();
    byte[] out = ESCAPED.atLeast(to + 2 * (end - from) + Long.BYTES);
    System.arraycopy(array, text.offset(), out, 0, to);
    for (; from + Long.BYTES <= end; from += Long.BYTES) {
      long word = Words.get(array, from);
      if (Words.markBelow(word, ' ') == 0) {
        long marks = Words.markEqual(word, '"') | Words.markEqual(word, '\\');
        to = putFour(out, to, word, marks);
        to = putFour(out, to, word >>> Integer.SIZE, marks >>> Integer.SIZE);
      } else {
        to = putEach(out, to, array, from, from + Long.BYTES);
      }
    }
    json.writeRawUTF8String(out, 0, putEach(out, to, array, from, end));
  }

  /** Puts a backslash before each of a word's low four bytes, and keeps it if that is marked. */
  private static int putFour(byte[] out, int to, long word, long marks) {
    long wanted = Long.expand(marks, SECONDS) >>> Byte.SIZE;
    long pairs = Long.expand(word, SECONDS) | BACKSLASHES;
    Words.set(out, to, Long.compress(pairs, SECONDS | Words.wholeBytes(wanted)));
    return to + Integer.BYTES + Long.bitCount(wanted);
  }

  private static int putEach(byte[] out, int to, byte[] array, int from, int end) {
    for (; from < end; from++) {
      int escape = ESCAPES[array[from] & 0xFF];
      Words.set(out, to, escape);
      to += escape >>> 16;
    }
    return to;
  }
}
