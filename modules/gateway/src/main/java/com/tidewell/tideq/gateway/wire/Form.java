package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Words;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/**
 * A cursor over {@code name=value&...} with percent escapes, as in a query string or a form body.
 * It decodes in place, so the form is overwritten.
 */
public final class Form {
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_HALVES = 0x0F * EACH_BYTE;

  private final Slice name = new Slice();
  private final Slice value = new Slice();
  private int from;
  private int to;
  private int end;
  private int count;

  /** Not 0 once the value has had a byte that is not printable ASCII. */
  private long doubts;

  Form() {}

  public static void read(Bytes form, BiConsumer<Bytes, Bytes> field) {
    var fields = new Form();
    fields.open(form.offset(), form.offset() + form.length());
    while (fields.next(form.array())) field.accept(wrap(fields.name), wrap(fields.value));
  }

  void open(int start, int inputEnd) {
    from = start;
    end = inputEnd;
    count = 0;
  }

  /** Moves to the first field or the next, and returns whether there is one. */
  boolean next(byte[] array) {
    while (from < end) {
      if (++count > Params.MAX_VALUES) throw Params.tooComplex();
      boolean isField = array[from] != '&';
      if (isField) takeField(array);
      from++;
      if (isField) return true;
    }
    return false;
  }

  Slice name() {
    return name;
  }

  Slice value() {
    return value;
  }

  boolean isSurelyAllowed() {
    return doubts == 0;
  }

  private void takeField(byte[] array) {
    int start = from;
    to = from;
    takeBytes(array, '=');
    name.set(array, start, to - start);
    if (from < end && array[from] == '=') from++;
    start = from;
    to = from;
    doubts = 0;
    takeWords(array);
    takeBytes(array, '&');
    value.set(array, start, to - start);
  }

  /**
   * Decodes eight bytes at a time, until the field's end or a bad escape is near. A body that is
   * JSON has an escape every few bytes, so no branch depends on where they are.
   */
  private void takeWords(byte[] array) {
    int in = from;
    int out = to;
    long dueDigits = 0;
    for (; in + Long.BYTES + 2 <= end; in += Long.BYTES) {
      long word = Words.get(array, in);
      long high = Words.get(array, in + 1);
      long low = Words.get(array, in + 2);
      long escapes = Words.markEqual(word, '%');
      if ((Words.markEqual(word, '&') | (escapes & ~(markHex(high) & markHex(low)))) != 0) break;
      long plain = word ^ ((Words.markEqual(word, '+') >>> 7) * ('+' ^ ' '));
      long escaped = hexValues(high) << 4 | hexValues(low);
      long decoded = plain ^ ((plain ^ escaped) & Words.wholeBytes(escapes));
      long digits = escapes << 8 | escapes << 16 | dueDigits;
      Words.set(array, out, Long.compress(decoded, ~Words.wholeBytes(digits)));
      out += Long.BYTES - Long.bitCount(digits);
      dueDigits = escapes >>> 56 | escapes >>> 48;
      doubts |= Characters.markUnusual(decoded);
    }
    from = in + Long.bitCount(dueDigits);
    to = out;
  }

  /** Stops at the delimiter, or at the field's end. */
  private void takeBytes(byte[] array, char delimiter) {
    for (; from < end && array[from] != delimiter && array[from] != '&'; from++) {
      byte next = array[from];
      if (next == '%') next = (byte) (nextDigit(array) << 4 | nextDigit(array));
      else if (next == '+') next = ' ';
      if (next < ' ') doubts = 1;
      array[to++] = next;
    }
  }

  private int nextDigit(byte[] array) {
    if (++from < end && HexFormat.isHexDigit(array[from]))
      return HexFormat.fromHexDigit(array[from]);
    throw SqsError.MALFORMED_REQUEST.because(
        "A percent sign is not followed by two hexadecimal digits.");
  }

  private static long markHex(long word) {
    return markBetween(word, '0', '9') | markBetween(word | (0x20 * EACH_BYTE), 'a', 'f');
  }

  private static long markBetween(long word, char first, char last) {
    return Words.markBelow(word, last + 1) & ~Words.markBelow(word, first);
  }

  /** Of hexadecimal digits, only the letters have their seventh bit set. */
  private static long hexValues(long word) {
    return ((word & LOW_HALVES) + 9 * ((word >>> 6) & EACH_BYTE)) & LOW_HALVES;
  }

  private static Bytes wrap(Slice slice) {
    return Bytes.wrap(slice.array(), slice.start(), slice.length());
  }
}
