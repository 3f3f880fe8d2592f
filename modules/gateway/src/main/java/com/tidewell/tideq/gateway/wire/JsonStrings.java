package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Words;
import java.util.ArrayDeque;
import java.util.HexFormat;

/**
 * Takes the string values out of a JSON body, and turns each into UTF-8 where it lies: no escape is
 * shorter than what it stands for. The parser gets only the skeleton that is left, in which every
 * such value is empty, so it never has to pass over a message's body.
 */
final class JsonStrings {
  private final byte[] array;
  private final int end;
  private final Encoder skeleton = new Encoder(128);
  private final ArrayDeque<Bytes> values = new ArrayDeque<>(4);
  private int from;
  private int to;

  /** Overwrites the body. Whether its structure is valid is for the parser to say. */
  JsonStrings(Bytes body) {
    array = body.array();
    from = body.offset();
    end = from + body.length();
    long arrays = 0; // A bit for each open bracket, the innermost lowest.
    boolean afterColon = false;
    while (from < end) {
      byte next = array[from++];
      skeleton.u8(next);
      switch (next) {
        case '"' -> {
          if (afterColon || (arrays & 1) != 0) liftValue();
          else copyName();
        }
        case '{' -> arrays <<= 1;
        case '[' -> arrays = arrays << 1 | 1;
        case '}', ']' -> arrays >>>= 1;
        default -> {}
      }
      if (next > ' ') afterColon = next == ':';
    }
  }

  Bytes skeleton() {
    return skeleton.toBytes();
  }

  /** What the skeleton's next string value stands for. */
  Bytes nextValue() {
    return values.remove();
  }

  private void copyName() {
    int start = from;
    while (peek(0) != '"') from += peek(0) == '\\' ? 2 : 1;
    skeleton.raw(Bytes.wrap(array, start, ++from - start));
  }

  private void liftValue() {
    if (values.size() == Params.MAX_VALUES) throw Params.tooComplex();
    int start = from;
    from = skipPlainWords(array, from, end);
    to = from;
    do {
      takeEasyWords();
    } while (takeThroughEscape());
    values.add(Bytes.wrap(array, start, to - start));
    skeleton.u8('"');
  }

  /**
   * Goes on while the only escapes are those of quotes, which a body that is itself JSON has every
   * few bytes. No branch depends on where they are, since no predictor could guess that.
   */
  private void takeEasyWords() {
    int in = from;
    int out = to;
    long dueQuote = 0;
    for (; in + Long.BYTES <= end; in += Long.BYTES) {
      long word = Words.get(array, in);
      long backslashes = Words.markEqual(word, '\\');
      long unexpected = Words.markEqual(word, '"') ^ (backslashes << Byte.SIZE | dueQuote);
      if ((unexpected | Words.markBelow(word, ' ')) != 0) break;
      Words.set(array, out, Long.compress(word, ~Words.wholeBytes(backslashes)));
      out += Long.BYTES - Long.bitCount(backslashes);
      dueQuote = backslashes >>> (Long.SIZE - Byte.SIZE);
    }
    // A word that ends in the middle of an escape gives its backslash back.
    if (dueQuote != 0) array[--in] = '\\';
    from = in;
    to = out;
  }

  /** Takes bytes up to and including the next escape. Returns false at the closing quote. */
  private boolean takeThroughEscape() {
    while (isPlain(peek(0))) array[to++] = array[from++];
    if (peek(0) == '"') {
      from++;
      return false;
    }
    if (peek(0) != '\\') throw JsonReader.malformed();
    if (peek(1) == 'u') {
      putUtf8(codePoint());
    } else {
      array[to++] = escaped(peek(1));
      from += 2;
    }
    return true;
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
    while (from + Long.BYTES <= end && markSpecial(Words.get(array, from)) == 0) from += Long.BYTES;
    return from;
  }

  private static long markSpecial(long word) {
    return Words.markEqual(word, '"') | Words.markEqual(word, '\\') | Words.markBelow(word, ' ');
  }

  private static byte escaped(byte letter) {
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

  private void putUtf8(int c) {
    int more = c < 0x80 ? 0 : c < 0x800 ? 1 : c < 0x10000 ? 2 : 3;
    array[to++] = (byte) (more == 0 ? c : (0xFF80 >> more) | (c >> (6 * more)));
    while (more-- > 0) array[to++] = (byte) (0x80 | ((c >> (6 * more)) & 0x3F));
  }
}
