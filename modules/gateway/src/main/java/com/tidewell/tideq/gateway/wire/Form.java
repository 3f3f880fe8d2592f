package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/** Reads {@code name=value&...} with percent escapes, as in a query string or a form body. */
public final class Form {
  private Form() {}

  /** Decodes in place, so the form is overwritten. */
  public static void read(Bytes form, BiConsumer<Bytes, Bytes> field) {
    byte[] array = form.array();
    int end = form.offset() + form.length();
    int count = 0;
    int start = form.offset();
    while (start < end) {
      if (++count > Params.MAX_VALUES) throw Params.tooComplex();
      int stop = find(array, '&', start, end);
      int equals = find(array, '=', start, stop);
      if (stop > start)
        field.accept(decode(array, start, equals), decode(array, Math.min(equals + 1, stop), stop));
      start = stop + 1;
    }
  }

  private static int find(byte[] array, char wanted, int from, int end) {
    while (from < end && array[from] != wanted) from++;
    return from;
  }

  private static Bytes decode(byte[] array, int start, int end) {
    int to = start;
    int from = start;
    while (from < end) {
      byte next = array[from++];
      if (next == '%') {
        if (from + 2 > end
            || !HexFormat.isHexDigit(array[from])
            || !HexFormat.isHexDigit(array[from + 1])) {
          throw SqsError.MALFORMED_REQUEST.because(
              "A percent sign is not followed by two hexadecimal digits.");
        }
        next =
            (byte)
                (HexFormat.fromHexDigit(array[from]) << 4
                    | HexFormat.fromHexDigit(array[from + 1]));
        from += 2;
      } else if (next == '+') {
        next = ' ';
      }
      array[to++] = next;
    }
    return Bytes.wrap(array, start, to - start);
  }
}
