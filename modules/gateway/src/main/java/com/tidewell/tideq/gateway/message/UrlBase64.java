package com.tidewell.tideq.gateway.message;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Arrays;

/**
 * URL-safe base64 with no padding. Unlike the JDK's it works within larger arrays, and takes only
 * one spelling of any bytes.
 */
final class UrlBase64 {
  private static final int DIGIT_BITS = 6;
  private static final byte[] DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(US_ASCII);

  /** Negative for a byte that is no digit. */
  private static final byte[] VALUES = new byte[256];

  static {
    Arrays.fill(VALUES, (byte) -1);
    for (byte value = 0; value < DIGITS.length; value++) VALUES[DIGITS[value]] = value;
  }

  private UrlBase64() {}

  static void encode(Encoder bytes, Encoder out) {
    int at = out.extend(Math.ceilDiv(bytes.size() * Byte.SIZE, DIGIT_BITS));
    byte[] text = out.array();
    int bits = 0;
    int count = 0;
    for (int i = 0; i < bytes.size(); i++) {
      bits = bits << Byte.SIZE | (bytes.array()[i] & 0xFF);
      for (count += Byte.SIZE; count >= DIGIT_BITS; count -= DIGIT_BITS)
        text[at++] = DIGITS[(bits >>> (count - DIGIT_BITS)) & 0x3F];
    }
    if (count > 0) text[at] = DIGITS[(bits << (DIGIT_BITS - count)) & 0x3F];
  }

  /** Returns false unless {@link #encode} could have written the text. */
  static boolean decode(Slice text, Encoder out) {
    int bits = 0;
    int count = 0;
    for (int at = text.start(); at < text.end(); at++) {
      int value = VALUES[text.array()[at] & 0xFF];
      if (value < 0) return false;
      bits = bits << DIGIT_BITS | value;
      count += DIGIT_BITS;
      if (count >= Byte.SIZE) {
        count -= Byte.SIZE;
        out.u8(bits >>> count);
      }
    }
    return count < DIGIT_BITS && (bits & ((1 << count) - 1)) == 0;
  }
}
