package com.tidewell.tideq.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the binary form used in logs, pages and peer messages. {@link Decoder} reads it. */
public final class Encoder {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static final VarHandle LOW_FIRST =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** In each byte of a {@link #number}, the bit which says that another follows. */
  static final long MORE_BITS = 0x8080808080808080L;

  /** Room left after a large field, so that the small ones behind it cause no second copy. */
  private static final int SLACK_BYTES = 64;

  private static final byte[] NONE = {};

  private final @Nullable ArrayPool pool;
  private byte[] array;
  private int size;

  public Encoder(int expectedBytes) {
    pool = null;
    array = new byte[expectedBytes];
  }

  /** One that takes its memory from the pool as it grows, and gives it back on {@link #release}. */
  public Encoder(ArrayPool pool) {
    this.pool = pool;
    array = NONE;
  }

  /** The memory that an empty, pooled encoder takes to {@link #reserve} that many bytes. */
  public static int pooledCapacityFor(int count) {
    return ArrayPool.capacityFor(count + SLACK_BYTES);
  }

  public Encoder u8(int value) {
    reserve(1);
    array[size++] = (byte) value;
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder fixed32(int value) {
    reserve(Integer.BYTES);
    INT.set(array, size, value);
    size += Integer.BYTES;
    return this;
  }

  public Encoder fixed64(long value) {
    reserve(Long.BYTES);
    LONG.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Seven bits a byte: short for small values, ten bytes for negative ones. */
  public Encoder number(long value) {
    reserve(10);
    if (value >>> 56 != 0) {
      LOW_FIRST.set(array, size, spread(value) | MORE_BITS);
      size += Long.BYTES;
      if (value < 0) array[size++] = (byte) (value >>> 56);
      array[size++] = (byte) (value < 0 ? 1 : value >>> 56);
      return this;
    }
    long word = spread(value);
    int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & ~7;
    LOW_FIRST.set(array, size, word | (MORE_BITS & ~(-1L << lastByteShift)));
    size += (lastByteShift >>> 3) + 1;
    return this;
  }

  /** Puts the low 56 bits into the low seven of each byte. */
  private static long spread(long value) {
    value = (value & 0x000000000FFFFFFFL) | (value << 4 & 0x0FFFFFFF00000000L);
    value = (value & 0x00003FFF00003FFFL) | (value << 2 & 0x3FFF00003FFF0000L);
    return (value & 0x007F007F007F007FL) | (value << 1 & 0x7F007F007F007F00L);
  }

  /** Short for values near zero, of either sign. */
  public Encoder signed(long value) {
    return number((value << 1) ^ (value >> 63));
  }

  /** The length, then the bytes. */
  public Encoder bytes(Bytes value) {
    return number(value.length()).raw(value);
  }

  public Encoder raw(Bytes value) {
    return raw(value.array(), value.offset(), value.length());
  }

  /** Copies the next bytes of the input, and moves it past them. */
  public Encoder raw(Decoder in, int count) {
    return raw(in.array(), in.take(count), count);
  }

  public Encoder raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
    return this;
  }

  public Encoder text(String value) {
    return bytes(Bytes.utf8(value));
  }

  public Encoder value(Encodable value) {
    value.encode(this);
    return this;
  }

  /** Writes the ordinal, so an enum that is stored or sent may only gain constants at its end. */
  @SuppressWarnings("EnumOrdinal")
  public Encoder choice(Enum<?> value) {
    return u8(value.ordinal());
  }

  public Encoder list(Collection<? extends Encodable> values) {
    return list(values, Encoder::value);
  }

  public <T> Encoder list(Collection<T> values, BiConsumer<Encoder, T> element) {
    number(values.size());
    for (T value : values) element.accept(this, value);
    return this;
  }

  /** Overwrites four bytes written earlier, such as a length that was not yet known. */
  public void patch32(int position, int value) {
    INT.set(array, position, value);
  }

  /** Overwrites a {@link #fixed64} in what has been encoded already. */
  public static void patch64(byte[] encoded, int position, long value) {
    LONG.set(encoded, position, value);
  }

  public int size() {
    return size;
  }

  /** What has been written, without a copy. It stays valid until {@link #clear()}. */
  public Bytes toBytes() {
    Invariant.check(pool == null, "a pooled array would outlive its encoder's use of it");
    return Bytes.wrap(array, 0, size);
  }

  /** For reading or filling in place. Any further write may replace it. */
  public byte[] array() {
    return array;
  }

  /** Adds that many bytes, of any content, and returns where they start in {@link #array}. */
  public int extend(int count) {
    reserve(count);
    size += count;
    return size - count;
  }

  /** Drops all but the first bytes. */
  public void truncate(int count) {
    size = Objects.checkIndex(count, size + 1);
  }

  public void clear() {
    size = 0;
  }

  /** Clears it, and lets go of its memory. */
  public void release() {
    if (pool != null && array.length > 0) pool.giveBack(array);
    array = NONE;
    size = 0;
  }

  /** Makes room for that many more bytes at once. */
  public void reserve(int count) {
    if (count > array.length - size) grow(count);
  }

  private void grow(int count) {
    int capacity = Math.max(2 * array.length, size + count + SLACK_BYTES);
    if (pool == null) {
      array = Arrays.copyOf(array, capacity);
      return;
    }
    byte[] larger = pool.take(capacity);
    System.arraycopy(array, 0, larger, 0, size);
    if (array.length > 0) pool.giveBack(array);
    array = larger;
  }
}
