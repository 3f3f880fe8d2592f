package com.tidewell.tideq.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A slice of an array that nobody changes any more. Slices share their array, so whatever keeps one
 * for long should keep {@link #compact()} instead.
 */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = wrap(new byte[0]);

  private final byte[] array;
  private final int offset;
  private final int length;

  private Bytes(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  public static Bytes wrap(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  public static Bytes wrap(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    return new Bytes(array, offset, length);
  }

  public static Bytes utf8(String text) {
    return wrap(text.getBytes(UTF_8));
  }

  /** The shared array, for reading only. */
  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public Bytes slice(int from, int count) {
    Objects.checkFromIndexSize(from, count, length);
    return new Bytes(array, offset + from, count);
  }

  /** The same bytes in an array of their own. */
  public Bytes compact() {
    return length == array.length ? this : wrap(toArray());
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public ByteBuffer asBuffer() {
    return ByteBuffer.wrap(array, offset, length);
  }

  public String asUtf8() {
    return new String(array, offset, length, UTF_8);
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && length == bytes.length && compareTo(bytes) == 0;
  }

  @Override
  public int hashCode() {
    return asBuffer().hashCode();
  }

  @Override
  public String toString() {
    var start = HexFormat.of().formatHex(array, offset, offset + Math.min(length, 32));
    return length > 32 ? start + "... (" + length + " bytes)" : start;
  }
}
