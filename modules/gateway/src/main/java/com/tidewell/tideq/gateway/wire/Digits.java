package com.tidewell.tideq.gateway.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Encoder;

/** Appends numbers and constants as ASCII, where the JDK would make a string of each. */
public final class Digits {
  private Digits() {}

  @CanIgnoreReturnValue
  @SuppressWarnings("deprecation") // It is right for ASCII, and the only copy that is in place.
  public static Encoder ascii(Encoder out, String text) {
    int at = out.extend(text.length());
    text.getBytes(0, text.length(), out.array(), at);
    return out;
  }

  public static void decimal(Encoder out, long value) {
    decimal(out, value, 1);
  }

  /** With leading zeros up to that width. */
  public static void decimal(Encoder out, long value, int width) {
    if (value < 0) out.u8('-');
    int count = 0;
    for (long left = value; left != 0 || count < width; left /= 10) count++;
    int start = out.extend(count);
    byte[] array = out.array();
    for (int at = start + count - 1; at >= start; at--, value /= 10)
      array[at] = (byte) ('0' + Math.abs(value % 10));
  }
}
