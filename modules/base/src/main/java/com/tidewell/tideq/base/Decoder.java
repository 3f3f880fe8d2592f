package com.tidewell.tideq.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Reads what {@link Encoder} wrote. Anything else throws {@link MalformedException}.
 *
 * <p>It can be pointed at <i>borrowed</i> bytes, which their owner overwrites once the call that
 * was given them returns. Every {@link Bytes} that it gives out is then a copy, and so safe to
 * keep. The data path reads in place instead, through {@link #view} and {@link #take}.
 */
public final class Decoder {
  private byte[] array;
  private int end;
  private int position;
  private boolean borrowed;

  /** An empty one, to be pointed at one borrowed message after another. */
  public Decoder() {
    this(Bytes.EMPTY);
  }

  public Decoder(Bytes bytes) {
    array = bytes.array();
    position = bytes.offset();
    end = position + bytes.length();
  }

  @CanIgnoreReturnValue
  @SuppressWarnings("ReferenceEquality")
  public Decoder borrow(byte[] source, int offset, int length) {
    position = Objects.checkFromIndexSize(offset, length, source.length);
    end = offset + length;
    borrowed = true;
    // Storing a reference costs a collector's barrier, and it is mostly the same one.
    if (array != source) array = source;
    return this;
  }

  /** Points at what the encoder holds now. */
  @CanIgnoreReturnValue
  public Decoder borrow(Encoder source) {
    return borrow(source.array(), 0, source.size());
  }

  /**
   * Points at nothing. Call it after each use of a decoder that every shard has: otherwise each
   * keeps the last large message alive, outside every budget.
   */
  public void forget() {
    borrow(Bytes.EMPTY.array(), 0, 0);
  }

  /** Moves past the next bytes, and points the other decoder at them. */
  @CanIgnoreReturnValue
  public Decoder view(int count, Decoder into) {
    return into.borrow(array, take(count), count);
  }

  /** Reads the last eight bytes, and from then on ends before them. */
  public long trailingFixed64() {
    if (remaining() < Long.BYTES) throw new MalformedException("no room for a trailing number");
    end -= Long.BYTES;
    return (long) Encoder.LONG.get(array, end);
  }

  public int u8() {
    return array[take(1)] & 0xFF;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public int fixed32() {
    return (int) Encoder.INT.get(array, take(Integer.BYTES));
  }

  public long fixed64() {
    return (long) Encoder.LONG.get(array, take(Long.BYTES));
  }

  public long number() {
    int at = position;
    if (array.length - at >= Long.BYTES) {
      long word = (long) Encoder.LOW_FIRST.get(array, at);
      long lastBytes = ~word & Encoder.MORE_BITS;
      int count = (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
      if (count <= Math.min(Long.BYTES, end - at)) {
        position = at + count;
        return pack(word & (lastBytes ^ (lastBytes - 1)));
      }
    }
    return numberByBytes();
  }

  /** Joins the low seven bits of each byte, with no loop whose length would have to be guessed. */
  private static long pack(long word) {
    word = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    word = (word & 0x00003FFF00003FFFL) | (word & 0x3FFF00003FFF0000L) >>> 2;
    return (word & 0x000000000FFFFFFFL) | (word & 0x0FFFFFFF00000000L) >>> 4;
  }

  private long numberByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) return value;
    }
    throw new MalformedException("a number is longer than ten bytes");
  }

  /** A {@link #number()} that must fit an int. */
  public int smallNumber() {
    long value = number();
    if (value != (int) value) throw new MalformedException(value + " does not fit an int");
    return (int) value;
  }

  public long signed() {
    long value = number();
    return (value >>> 1) ^ -(value & 1);
  }

  /** A slice of the input, or a copy if that is borrowed. */
  public Bytes bytes() {
    return raw(smallNumber());
  }

  public Bytes raw(int count) {
    int start = take(count);
    return borrowed
        ? Bytes.wrap(Arrays.copyOfRange(array, start, start + count))
        : Bytes.wrap(array, start, count);
  }

  public void skip(int count) {
    take(count);
  }

  public Bytes rest() {
    return raw(remaining());
  }

  public String text() {
    int length = smallNumber();
    return new String(array, take(length), length, UTF_8);
  }

  public <E extends Enum<E>> E choice(E[] constants) {
    int ordinal = u8();
    if (ordinal >= constants.length) throw new MalformedException("unknown choice " + ordinal);
    return constants[ordinal];
  }

  /** Every element must take at least one byte, which bounds what a bad count can allocate. */
  public <T> List<T> list(Function<Decoder, T> element) {
    int count = smallNumber();
    require(count);
    var values = new ArrayList<T>(count);
    for (int i = 0; i < count; i++) values.add(element.apply(this));
    return values;
  }

  public int remaining() {
    return end - position;
  }

  /** For reading only, and not to be kept. */
  public byte[] array() {
    return array;
  }

  /** Where the next byte is in {@link #array}. */
  public int position() {
    return position;
  }

  /** Moves past the next bytes, and returns where they start in {@link #array}. */
  @CanIgnoreReturnValue
  public int take(int count) {
    require(count);
    position += count;
    return position - count;
  }

  private void require(int count) {
    if (count < 0 || count > remaining()) {
      throw new MalformedException("needs " + count + " bytes, has " + remaining());
    }
  }
}
