package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Arrays;
import java.util.Objects;

/** A reusable view of borrowed bytes, which are usually UTF-8. It encodes as a text does. */
public final class Slice implements Encodable {
  /** What {@link #toInt} gives for anything but a whole number that fits. */
  public static final long NOT_AN_INT = Long.MIN_VALUE;

  private static final int KEPT_END_BYTES = 1_024;
  private static final byte[] NOTHING = {};

  private byte[] array = NOTHING;
  private int start;
  private int length;

  public static Slice of(byte[] whole) {
    return new Slice().set(whole, 0, whole.length);
  }

  public static Slice utf8(String text) {
    return of(text.getBytes(UTF_8));
  }

  @CanIgnoreReturnValue
  @SuppressWarnings("ReferenceEquality")
  public Slice set(byte[] source, int from, int count) {
    start = Objects.checkFromIndexSize(from, count, source.length);
    length = count;
    // Storing a reference costs a memory fence, and most views stay in one array.
    if (array != source) array = source;
    return this;
  }

  @CanIgnoreReturnValue
  public Slice set(Encoder source) {
    return set(source.array(), 0, source.size());
  }

  /** Points at the next text of the input, and moves that past it. */
  @CanIgnoreReturnValue
  public Slice read(Decoder in) {
    int count = in.smallNumber();
    return set(in.array(), in.take(count), count);
  }

  @CanIgnoreReturnValue
  public Slice clear() {
    return set(NOTHING, 0, 0);
  }

  public byte[] array() {
    return array;
  }

  public int start() {
    return start;
  }

  public int end() {
    return start + length;
  }

  public int length() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public byte at(int index) {
    return array[start + Objects.checkIndex(index, length)];
  }

  public boolean is(String ascii) {
    return length == ascii.length() && holds(array, start, ascii);
  }

  public boolean is(Slice other) {
    return length == other.length && startsWith(other, length);
  }

  public boolean hasAt(int index, String ascii) {
    return index >= 0 && index + ascii.length() <= length && holds(array, start + index, ascii);
  }

  /** Whether it starts with that many of the other's first bytes. */
  public boolean startsWith(Slice other, int count) {
    return count <= length
        && Arrays.equals(
            array, start, start + count, other.array, other.start, other.start + count);
  }

  /** The first index from that one on which has the character, or else the length. */
  public int indexOf(char wanted, int from) {
    while (from < length && array[start + from] != wanted) from++;
    return from;
  }

  /** Reads the digits between those indexes, after an optional minus. */
  public long toInt(int from, int to) {
    Objects.checkFromToIndex(from, to, length);
    return parseInt(array, start + from, start + to);
  }

  @Override
  public void encode(Encoder out) {
    out.number(length).raw(array, start, length);
  }

  @Override
  public String toString() {
    return new String(array, start, length, UTF_8);
  }

  /** For a text of any length. One that is far too long for a name keeps only its two ends. */
  public String abridged() {
    return abridged(KEPT_END_BYTES);
  }

  /** Keeps so many bytes at each end. */
  public String abridged(int endBytes) {
    if (length <= 2 * endBytes) return toString();
    return new String(array, start, endBytes, UTF_8)
        + "..."
        + new String(array, end() - endBytes, endBytes, UTF_8);
  }

  static boolean holds(byte[] array, int at, String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      if (array[at + i] != ascii.charAt(i)) return false;
    }
    return true;
  }

  static long parseInt(byte[] array, int from, int end) {
    boolean negative = from < end && array[from] == '-';
    if (negative) from++;
    if (from == end) return NOT_AN_INT;
    long value = 0;
    for (; from < end; from++) {
      int digit = array[from] - '0';
      if (digit < 0 || digit > 9 || value > Integer.MAX_VALUE) return NOT_AN_INT;
      value = 10 * value + digit;
    }
    if (negative) value = -value;
    return value == (int) value ? value : NOT_AN_INT;
  }
}
