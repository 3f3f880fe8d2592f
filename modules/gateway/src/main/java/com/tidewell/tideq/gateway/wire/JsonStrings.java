package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Characters.EACH_BYTE;
import static com.tidewell.tideq.gateway.wire.Characters.EIGHT_BYTES;
import static com.tidewell.tideq.gateway.wire.Characters.HIGH_BITS;

import com.tidewell.tideq.base.Bytes;

/** Turns a JSON string into UTF-8 where it lies. No escape is shorter than what it stands for. */
final class JsonStrings {
  private JsonStrings() {}

  /** The string must have valid syntax. It starts after its opening quote. */
  static Bytes unescapeInPlace(byte[] array, int start) {
    int from = start;
    int to = start;
    while (true) {
      while (from + 8 <= array.length) {
        long word = (long) EIGHT_BYTES.get(array, from);
        if ((matches(word, '"') | matches(word, '\\')) != 0) break;
        EIGHT_BYTES.set(array, to, word);
        from += 8;
        to += 8;
      }
      while (array[from] != '"' && array[from] != '\\') array[to++] = array[from++];
      if (array[from] == '"') return Bytes.wrap(array, start, to - start);
      if (array[from + 1] == 'u') {
        int c = codePoint(array, from);
        from += 6 * Character.charCount(c);
        to = putUtf8(array, to, c);
      } else {
        array[to++] = escaped(array[from + 1]);
        from += 2;
      }
    }
  }

  /** Not 0 if any of the word's bytes is that character. */
  private static long matches(long word, char c) {
    long zeroWhereEqual = word ^ (c * EACH_BYTE);
    return (zeroWhereEqual - EACH_BYTE) & ~zeroWhereEqual & HIGH_BITS;
  }

  private static byte escaped(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> letter;
    };
  }

  /** A lone surrogate is kept, and later refused like any other forbidden character. */
  private static int codePoint(byte[] array, int escape) {
    char first = unit(array, escape);
    if (!Character.isHighSurrogate(first) || array[escape + 6] != '\\' || array[escape + 7] != 'u')
      return first;
    char second = unit(array, escape + 6);
    return Character.isLowSurrogate(second) ? Character.toCodePoint(first, second) : first;
  }

  private static char unit(byte[] array, int escape) {
    int unit = 0;
    for (int i = 2; i < 6; i++) unit = unit << 4 | Character.digit(array[escape + i], 16);
    return (char) unit;
  }

  private static int putUtf8(byte[] array, int at, int c) {
    int more = c < 0x80 ? 0 : c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
    array[at++] = (byte) (more == 0 ? c : (0xFF80 >> more) | (c >> (6 * more)));
    while (more-- > 0) array[at++] = (byte) (0x80 | ((c >> (6 * more)) & 0x3F));
    return at;
  }
}
