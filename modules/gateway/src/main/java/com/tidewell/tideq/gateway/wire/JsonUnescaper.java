package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Words;
import java.util.HexFormat;

/**
 * Turns a JSON string into UTF-8 where it lies, since no escape is shorter than what it stands for.
 * The same pass notes whether the characters need a closer look.
 */
public final class JsonUnescaper {
  private int end;
  private int from;
  private int to;

  /** Not 0 once there has been a forbidden character, or raw UTF-8, which may be malformed. */
  private long doubts;

  /** For the inside of a string that has been checked. It overwrites that. */
  public Slice unescape(Encoder json, Slice into) {
    json.u8('"');
    var _ = read(json.array(), 0, json.size());
    return into.set(json.array(), 0, to);
  }

  /** Starts after the opening quote, and returns the place after the closing one. */
  int read(byte[] array, int start, int inputEnd) {
    end = inputEnd;
    from = start;
    doubts = 0;
    skipPlainWords(array);
    to = from;
    do {
      if (from + 1 < end && array[from] != '"' && array[from + 1] != 'u') takeEasyWords(array);
    } while (takeThroughEscape(array));
    return from;
  }

  /** Where the decoded text ends. */
  int textEnd() {
    return to;
  }

  boolean isSurelyAllowed() {
    return doubts == 0;
  }

  /** Up to the first escape, nothing has to move. */
  private void skipPlainWords(byte[] array) {
    from = PlainText.end(array, from, end, PlainText.ASCII);
    if (from == end || array[from] >= 0) return;
    doubts = 1;
    from = PlainText.end(array, from, end, PlainText.ANY);
  }

  /**
   * Goes on while the only escapes are those of quotes, which a body that is itself JSON has every
   * few bytes. No branch depends on where they are, since no predictor could guess that.
   */
  private void takeEasyWords(byte[] array) {
    int in = from;
    int out = to;
    int last = end - Long.BYTES;
    long dueQuote = 0;
    long seen = 0;
    for (; in <= last; in += Long.BYTES) {
      long word = Words.get(array, in);
      long backslashes = Words.markEqual(word, '\\');
      long unexpected = Words.markEqual(word, '"') ^ (backslashes << Byte.SIZE | dueQuote);
      if ((unexpected | Words.markBelow(word, ' ')) != 0) break;
      Words.set(array, out, Long.compress(word, ~Words.wholeBytes(backslashes)));
      out += Long.BYTES - Long.bitCount(backslashes);
      dueQuote = backslashes >>> (Long.SIZE - Byte.SIZE);
      seen |= word;
    }
    // A word that ends in the middle of an escape gives its backslash back.
    if (dueQuote != 0) array[--in] = '\\';
    from = in;
    to = out;
    doubts |= Words.markNonAscii(seen);
  }

  /** Takes bytes up to and including the next escape. Returns false at the closing quote. */
  private boolean takeThroughEscape(byte[] array) {
    byte next;
    while ((next = peek(array, 0)) != '"' && next != '\\') {
      if (next >= 0 && next < ' ') throw JsonReader.malformed();
      doubts |= next & 0x80;
      array[to++] = array[from++];
    }
    if (next == '"') {
      from++;
      return false;
    }
    int c = peek(array, 1) == 'u' ? codePoint(array) : escaped(array);
    if (!Characters.isAllowed(c)) doubts = 1;
    int more = Characters.utf8Length(c) - 1;
    array[to++] = (byte) (more == 0 ? c : (0xFF80 >> more) | (c >> (6 * more)));
    while (more-- > 0) array[to++] = (byte) (0x80 | ((c >> (6 * more)) & 0x3F));
    return true;
  }

  private byte peek(byte[] array, int ahead) {
    if (from + ahead >= end) throw JsonReader.malformed();
    return array[from + ahead];
  }

  private int escaped(byte[] array) {
    byte letter = peek(array, 1);
    from += 2;
    return switch (letter) {
      case '"', '\\', '/' -> letter;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> throw JsonReader.malformed();
    };
  }

  /** A lone surrogate is kept, and later refused like any other forbidden character. */
  private int codePoint(byte[] array) {
    char first = unit(array);
    from += 6;
    if (!Character.isHighSurrogate(first) || peek(array, 0) != '\\' || peek(array, 1) != 'u')
      return first;
    char second = unit(array);
    if (!Character.isLowSurrogate(second)) return first;
    from += 6;
    return Character.toCodePoint(first, second);
  }

  private char unit(byte[] array) {
    int unit = 0;
    for (int i = 2; i < 6; i++) {
      byte digit = peek(array, i);
      if (!HexFormat.isHexDigit(digit)) throw JsonReader.malformed();
      unit = unit << 4 | HexFormat.fromHexDigit(digit);
    }
    return (char) unit;
  }
}
