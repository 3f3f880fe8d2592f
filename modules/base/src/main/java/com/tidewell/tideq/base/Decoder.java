package com.tidewell.tideq.base;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link Encoder} wrote. Anything else throws {@link MalformedException}. */
public final class Decoder {
  private final byte[] array;
  private final int end;
  private int position;

  public Decoder(Bytes bytes) {
    array = bytes.array();
    position = bytes.offset();
    end = position + bytes.length();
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

  /** A slice of the input, not a copy. */
  public Bytes bytes() {
    return raw(smallNumber());
  }

  public Bytes raw(int count) {
    return Bytes.wrap(array, take(count), count);
  }

  public void skip(int count) {
    take(count);
  }

  public Bytes rest() {
    return raw(remaining());
  }

  public String text() {
    return bytes().asUtf8();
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

  private int take(int count) {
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
