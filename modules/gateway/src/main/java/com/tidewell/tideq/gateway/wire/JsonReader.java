package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

/** Parses one JSON body after another onto a tape, by the grammar of RFC 8259 and no more. */
final class JsonReader {
  private static final int MAX_NAME_BYTES = 2_048;
  private static final int MAX_DIGITS = 1_000;
  private static final int END = -1;

  private final Tape tape;
  private final JsonUnescaper strings = new JsonUnescaper();
  private int at;
  private int end;
  private int count;

  JsonReader(Tape tape) {
    this.tape = tape;
  }

  /** Overwrites the body. An empty one counts as an empty object. */
  void read(Slice body) {
    tape.reset(body.array());
    if (body.isEmpty()) return;
    at = body.start();
    end = body.end();
    count = 0;
    expect('{');
    members(Tape.ROOT, 0);
    if (token() != END) throw malformed();
  }

  static SqsException malformed() {
    return SqsError.MALFORMED_REQUEST.because("The request's body is not a valid JSON object.");
  }

  private void members(int object, int depth) {
    if (skipToken('}')) return;
    do {
      expect('"');
      int start = at;
      at = strings.read(tape.bytes(), start, end);
      int length = strings.textEnd() - start;
      boolean wellFormed =
          strings.isSurelyAllowed()
              || Characters.areWellFormed(tape.bytes(), start, start + length);
      if (length > MAX_NAME_BYTES || !wellFormed) throw malformed();
      expect(':');
      int member = tape.add(start, length);
      if (value(member, depth + 1)) tape.addFirst(object, member);
    } while (skipToken(','));
    expect('}');
  }

  private void items(int list, int depth) {
    tape.setKind(list, Tape.LIST);
    if (skipToken(']')) return;
    int last = NONE;
    do {
      int item = tape.add(0, 0);
      if (value(item, depth + 1)) {
        tape.addLast(list, last, item);
        last = item;
      }
    } while (skipToken(','));
    expect(']');
  }

  /** Returns false for a null, which counts as absent. Numbers and booleans become text. */
  private boolean value(int node, int depth) {
    if (++count > tape.mostValues || depth > tape.mostDepth) throw Params.tooComplex();
    int first = token();
    int start = at;
    if (skip('"')) {
      at = strings.read(tape.bytes(), at, end);
      tape.setEscapedLength(node, at - start - 2);
      tape.setText(node, start + 1, strings.textEnd() - start - 1, strings.isSurelyAllowed());
    } else if (skip('{')) {
      members(node, depth);
    } else if (skip('[')) {
      items(node, depth);
    } else {
      switch (first) {
        case 'n' -> word("null");
        case 't' -> word("true");
        case 'f' -> word("false");
        default -> number();
      }
      tape.setText(node, start, at - start, true);
    }
    return first != 'n';
  }

  private void word(String word) {
    if (word.length() > end - at || !Slice.holds(tape.bytes(), at, word)) throw malformed();
    at += word.length();
  }

  private void number() {
    var _ = skip('-');
    int digits = skip('0') ? 1 : digits();
    if (skip('.')) digits += digits();
    if (skip('e') || skip('E')) {
      var _ = skip('+') || skip('-');
      digits += digits();
    }
    if (digits > MAX_DIGITS) throw malformed();
  }

  private int digits() {
    int start = at;
    while (peek() >= '0' && peek() <= '9') at++;
    if (at == start) throw malformed();
    return at - start;
  }

  private void expect(char token) {
    if (!skipToken(token)) throw malformed();
  }

  private boolean skipToken(char token) {
    boolean found = token() == token;
    if (found) at++;
    return found;
  }

  private boolean skip(char wanted) {
    boolean found = peek() == wanted;
    if (found) at++;
    return found;
  }

  /** Moves past blanks, and gives the byte that follows them. */
  private int token() {
    int next;
    while ((next = peek()) == ' ' || next == '\n' || next == '\r' || next == '\t') at++;
    return next;
  }

  private int peek() {
    return at < end ? tape.bytes()[at] & 0xFF : END;
  }
}
