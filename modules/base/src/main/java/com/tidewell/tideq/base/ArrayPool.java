package com.tidewell.tideq.base;

import java.util.ArrayList;
import java.util.List;

/**
 * Byte arrays that one loop uses again and again, in sizes that are powers of two. Larger ones than
 * {@link #MAX_POOLED_BYTES} are made to measure and not kept: beside the work of filling one, its
 * allocation is cheap.
 */
public final class ArrayPool {
  public static final int MAX_POOLED_BYTES = 256 << 10;

  private static final int MIN_BYTES = 128;

  /** By the logarithm of their size, the most recently used last. */
  private final List<List<byte[]>> spares = new ArrayList<>();

  private long roomBytes;

  /** Past {@code maxSpareBytes}, what is given back is left to the collector. */
  public ArrayPool(long maxSpareBytes) {
    roomBytes = maxSpareBytes;
    while (spares.size() <= sizeClass(MAX_POOLED_BYTES)) spares.add(new ArrayList<>());
  }

  /** The length of the array that {@link #take} gives, which is what a budget must be charged. */
  public static int capacityFor(int minBytes) {
    return minBytes > MAX_POOLED_BYTES ? minBytes : 1 << sizeClass(minBytes);
  }

  /** It still holds whatever its last user wrote. */
  public byte[] take(int minBytes) {
    if (minBytes > MAX_POOLED_BYTES) return new byte[minBytes];
    var sized = spares.get(sizeClass(minBytes));
    if (sized.isEmpty()) return new byte[capacityFor(minBytes)];
    byte[] array = sized.removeLast();
    roomBytes += array.length;
    return array;
  }

  /** Takes an array that some pool gave out, and that nothing refers to any more. */
  public void giveBack(byte[] array) {
    if (array.length > MAX_POOLED_BYTES || array.length > roomBytes) return;
    roomBytes -= array.length;
    spares.get(sizeClass(array.length)).add(array);
  }

  private static int sizeClass(int bytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, MIN_BYTES) - 1);
  }
}
