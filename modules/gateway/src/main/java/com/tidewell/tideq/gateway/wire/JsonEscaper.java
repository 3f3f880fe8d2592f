package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import tools.jackson.core.JsonGenerator;

/**
 * Writes UTF-8 as a JSON string. A body that is itself JSON has a quote every few bytes, at places
 * that no branch predictor can guess, so from the first of them on this takes no branches.
 */
final class JsonEscaper {
  private static final VarHandle PAIRS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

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
    byte[] escaped = Scratch.STRING.atLeast(to + 2 * (end - from) + 1);
    System.arraycopy(array, text.offset(), escaped, 0, to);
    for (; from < end; from++) {
      int escape = ESCAPES[array[from] & 0xFF];
      PAIRS.set(escaped, to, (short) escape);
      to += escape >>> 16;
    }
    json.writeRawUTF8String(escaped, 0, to);
  }
}
