package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Words;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Turns the JSON strings of one body into UTF-8 where they lie, eight bytes at a time. No escape is
 * shorter than what it stands for.
 *
 * <p>The parser has to pass over each string too, and escapes would slow it as much as they do us.
 * So a string with escapes is decoded aside, blanked until the parser has passed, and put back.
 */
final class JsonStrings {
  private final byte[] array;
  private final int end;
  private byte[] aside = {};
  private int from;

  JsonStrings(Bytes body) {
    array = body.array();
    end = body.offset() + body.length();
  }

  /** Reads the string that starts here, after its quote, and has the parser pass over it. */
  Bytes read(int start, Runnable passOver) {
    from = skipPlainWords(array, start, end);
    while (isPlain(peek(0))) from++;
    int escapesAt = from;
    int decoded = peek(0) == '"' ? 0 : decodeAside();
    Arrays.fill(array, escapesAt, from, (byte) ' ');
    passOver.run();
    System.arraycopy(aside, 0, array, escapesAt, decoded);
    return Bytes.wrap(array, start, escapesAt - start + decoded);
  }

  /** Goes on to the closing quote, and gives the length decoded. */
  private int decodeAside() {
    if (aside.length < end - from) aside = Scratch.STRING.atLeast(end - from);
    int to = 0;
    while (true) {
      if (from + 8 <= end) {
        long word = Words.get(array, from);
        int plain = Words.firstMarked(markSpecial(word));
        Words.set(aside, to, word);
        from += plain;
        to += plain;
        if (plain == 8) continue;
      }
      byte next = peek(0);
      if (next == '"') return to;
      if (next != '\\') {
        if (!isPlain(next)) throw JsonReader.malformed();
        aside[to++] = array[from++];
      } else if (peek(1) == 'u') {
        to = putUtf8(to, codePoint());
      } else {
        aside[to++] = escaped(peek(1));
        from += 2;
      }
    }
  }

  private byte peek(int ahead) {
    if (from + ahead >= end) throw JsonReader.malformed();
    return array[from + ahead];
  }

  private static boolean isPlain(byte b) {
    return b != '"' && b != '\\' && (b < 0 || b >= 0x20);
  }

  /** Gives the first place from which the next eight bytes are not all plain, or not all there. */
  static int skipPlainWords(byte[] array, int from, int end) {
    while (from + 8 <= end && markSpecial(Words.get(array, from)) == 0) from += 8;
    return from;
  }

  private static long markSpecial(long word) {
    return Words.markEqual(word, '"') | Words.markEqual(word, '\\') | Words.markBelow(word, ' ');
  }

  private static byte escaped(byte letter) {
    if (letter == '"') return letter;
    return switch (letter) {
      case '\\', '/' -> letter;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> throw JsonReader.malformed();
    };
  }

  /** A lone surrogate is kept, and later refused like any other forbidden character. */
  private int codePoint() {
    char first = unit();
    from += 6;
    if (!Character.isHighSurrogate(first) || peek(0) != '\\' || peek(1) != 'u') return first;
    char second = unit();
    if (!Character.isLowSurrogate(second)) return first;
    from += 6;
    return Character.toCodePoint(first, second);
  }

  private char unit() {
    int unit = 0;
    for (int i = 2; i < 6; i++) {
      if (!HexFormat.isHexDigit(peek(i))) throw JsonReader.malformed();
      unit = unit << 4 | HexFormat.fromHexDigit(peek(i));
    }
    return (char) unit;
  }

  private int putUtf8(int at, int c) {
    int more = c < 0x80 ? 0 : c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
    aside[at++] = (byte) (more == 0 ? c : (0xFF80 >> more) | (c >> (6 * more)));
    while (more-- > 0) aside[at++] = (byte) (0x80 | ((c >> (6 * more)) & 0x3F));
    return at;
  }
}
