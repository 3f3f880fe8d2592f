package com.tidewell.tideq.gateway.wire;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;

/**
 * Reads the JSON inside a message, token by token. It has no limit on depth or length, so it takes
 * all that RFC 8259 allows. It needs none: it keeps one bit a level, and copies only on request.
 */
public final class JsonScanner {
  private static final int NO_BYTE = -1;
  private static final Slice BYTE_ORDER_MARK = Slice.utf8("\uFEFF");

  public enum Token {
    OBJECT,
    ARRAY,
    /** Of an object or an array. */
    END,
    NAME,
    STRING,
    INTEGER,
    DECIMAL,
    TRUE,
    FALSE,
    NULL
  }

  /** The text is not JSON. */
  public static final class NotJsonException extends Exception {
    private static final long serialVersionUID = 1;

    private NotJsonException() {
      super(null, null, false, false);
    }
  }

  private final byte[] bytes;
  private final int end;
  private final BitSet isObject = new BitSet();
  private int depth;
  private int at;
  private int start;
  private Token last = Token.NAME;

  public JsonScanner(Slice text) {
    bytes = text.array();
    at = text.start();
    end = text.end();
    if (text.startsWith(BYTE_ORDER_MARK, BYTE_ORDER_MARK.length())) at += BYTE_ORDER_MARK.length();
  }

  public static boolean isJson(Slice text) {
    try {
      var json = new JsonScanner(text);
      json.skip(json.next());
      json.finish();
      return true;
    } catch (NotJsonException _) {
      return false;
    }
  }

  /** Not to be called once the outermost value has ended. */
  public Token next() throws NotJsonException {
    last = last == Token.NAME ? value() : memberOrItem();
    return last;
  }

  /** Passes over the rest of the value that began with the last token. */
  public void skip(Token first) throws NotJsonException {
    if (first != Token.OBJECT && first != Token.ARRAY) return;
    for (int inside = depth; depth >= inside; ) {
      var _ = next();
    }
  }

  /** Checks that only blanks follow the outermost value. */
  public void finish() throws NotJsonException {
    if (afterBlanks() != NO_BYTE) throw new NotJsonException();
  }

  /** Where the last name or value begins in the text's array. */
  public int start() {
    return start;
  }

  /** Where it ends. */
  public int end() {
    return at;
  }

  /** A copy of the last name or string. */
  public String text() {
    byte[] copy = Arrays.copyOfRange(bytes, start, at);
    return unescape(copy, 0, copy.length).toString();
  }

  /** The same with no copy. It overwrites the token in the text. */
  public Slice textInPlace() {
    return unescape(bytes, start, at);
  }

  private static Slice unescape(byte[] array, int quote, int end) {
    var strings = new JsonUnescaper();
    var _ = strings.read(array, quote + 1, end);
    return new Slice().set(array, quote + 1, strings.textEnd() - quote - 1);
  }

  private Token memberOrItem() throws NotJsonException {
    boolean inObject = isObject.get(depth);
    if (afterBlanks() == (inObject ? '}' : ']')) {
      at++;
      depth--;
      return Token.END;
    }
    if (last != Token.OBJECT && last != Token.ARRAY) expect(',');
    if (!inObject) return value();
    expect('"');
    start = at - 1;
    restOfString();
    return Token.NAME;
  }

  private Token value() throws NotJsonException {
    if (isObject.get(depth)) expect(':');
    int first = afterBlanks();
    start = at;
    return switch (first) {
      case '{', '[' -> {
        at++;
        // A bit that stays set above all others keeps clearing from searching for the highest.
        if (++depth + 1 >= isObject.length()) isObject.set(2 * depth + 1);
        isObject.set(depth, first == '{');
        yield first == '{' ? Token.OBJECT : Token.ARRAY;
      }
      case '"' -> {
        at++;
        restOfString();
        yield Token.STRING;
      }
      case 't' -> word("true", Token.TRUE);
      case 'f' -> word("false", Token.FALSE);
      case 'n' -> word("null", Token.NULL);
      default -> number();
    };
  }

  private void restOfString() throws NotJsonException {
    for (int next; (next = take()) != '"'; ) {
      if (next < ' ' || (next == '\\' && !isEscape(take()))) throw new NotJsonException();
    }
  }

  private boolean isEscape(int letter) {
    if (letter != 'u') return "\"\\/bfnrt".indexOf(letter) >= 0;
    for (int i = 0; i < 4; i++) {
      if (!HexFormat.isHexDigit(take())) return false;
    }
    return true;
  }

  private Token word(String word, Token token) throws NotJsonException {
    if (word.length() > end - at || !Slice.holds(bytes, at, word)) throw new NotJsonException();
    at += word.length();
    return token;
  }

  private Token number() throws NotJsonException {
    var _ = skipByte('-');
    if (!skipByte('0')) digits();
    int wholeEnd = at;
    if (skipByte('.')) digits();
    if (skipByte('e') || skipByte('E')) {
      var _ = skipByte('+') || skipByte('-');
      digits();
    }
    return at == wholeEnd ? Token.INTEGER : Token.DECIMAL;
  }

  private void digits() throws NotJsonException {
    int first = at;
    while (peek() >= '0' && peek() <= '9') at++;
    if (at == first) throw new NotJsonException();
  }

  private void expect(char wanted) throws NotJsonException {
    if (afterBlanks() != wanted) throw new NotJsonException();
    at++;
  }

  private boolean skipByte(char wanted) {
    boolean found = peek() == wanted;
    if (found) at++;
    return found;
  }

  private int afterBlanks() {
    int next;
    while ((next = peek()) == ' ' || next == '\n' || next == '\r' || next == '\t') at++;
    return next;
  }

  private int take() {
    return at < end ? bytes[at++] & 0xFF : NO_BYTE;
  }

  private int peek() {
    return at < end ? bytes[at] & 0xFF : NO_BYTE;
  }
}
