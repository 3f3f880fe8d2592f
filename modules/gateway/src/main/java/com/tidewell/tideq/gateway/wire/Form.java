package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over {@code name=value&...} with percent escapes, as in a query string or a form body.
 * It decodes in place, so the form is overwritten.
 */
public final class Form {
  /** Most values end within this many bytes, and are not worth a block. */
  private static final int SHORT_BYTES = 128;

  private final Slice name = new Slice();
  private final Slice value = new Slice();
  private @Nullable PercentBlocks blocks;
  private int from;
  private int to;
  private int end;
  private int fieldsLeft;

  /** Not 0 once the value has had a byte that is not printable ASCII. */
  private long doubts;

  Form() {}

  public static void read(Bytes form, BiConsumer<Bytes, Bytes> field) {
    var fields = new Form();
    fields.open(form.offset(), form.offset() + form.length(), Params.MAX_VALUES);
    while (fields.next(form.array())) field.accept(wrap(fields.name), wrap(fields.value));
  }

  void open(int start, int inputEnd, int mostFields) {
    from = start;
    end = inputEnd;
    fieldsLeft = mostFields;
  }

  /** Moves to the first field or the next, and returns whether there is one. */
  boolean next(byte[] array) {
    while (from < end) {
      if (--fieldsLeft < 0) throw Params.tooComplex();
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
    takeBytes(array, '=', end);
    name.set(array, start, to - start);
    if (from < end && array[from] == '=') from++;
    start = from;
    to = from;
    doubts = 0;
    takeBytes(array, '&', Math.min(from + SHORT_BYTES, end));
    if (from < end && array[from] != '&') takeBlocks(array);
    takeBytes(array, '&', end);
    value.set(array, start, to - start);
  }

  /** Goes on until the field's end or a bad escape is near. */
  private void takeBlocks(byte[] array) {
    if (blocks == null) blocks = new PercentBlocks();
    do {
      from += blocks.read(array, from, end);
      to = blocks.write(array, to);
      if (!blocks.isPrintableAscii()) doubts = 1;
      for (int i = 0; i < blocks.dueDigits(); i++) {
        var _ = digitAt(array, from++);
      }
    } while (blocks.isFull());
  }

  /** Stops at the delimiter, at the field's end, or once it has passed the limit. */
  private void takeBytes(byte[] array, char delimiter, int limit) {
    for (; from < limit && array[from] != delimiter && array[from] != '&'; from++) {
      byte next = array[from];
      if (next == '%') next = (byte) (digitAt(array, ++from) << 4 | digitAt(array, ++from));
      else if (next == '+') next = ' ';
      if (next < ' ') doubts = 1;
      array[to++] = next;
    }
  }

  private int digitAt(byte[] array, int at) {
    if (at < end && HexFormat.isHexDigit(array[at])) return HexFormat.fromHexDigit(array[at]);
    throw SqsError.MALFORMED_REQUEST.because(
        "A percent sign is not followed by two hexadecimal digits.");
  }

  private static Bytes wrap(Slice slice) {
    return Bytes.wrap(slice.array(), slice.start(), slice.length());
  }
}
