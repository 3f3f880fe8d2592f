package com.tidewell.tideq.base;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte arrays that one loop uses again and again, in sizes that are powers of two. Larger ones than
 * {@link #MAX_POOLED_BYTES} are made to measure and not kept: beside the work of filling one, its
 * allocation is cheap.
 */
public final class ArrayPool {
  public static final int MAX_POOLED_BYTES = 256 << 10;

  private static final int MIN_BYTES = 128;
  private static final int SIZES = sizeClass(MAX_POOLED_BYTES) + 1;

  /** By the logarithm of their size, the most recently used last. */
  private final byte[][] @Nullable [] spares = new byte[SIZES][1][];

  private final int[] counts = new int[SIZES];

  private long roomBytes;

  /** Past {@code maxSpareBytes}, what is given back is left to the collector. */
  public ArrayPool(long maxSpareBytes) {
    roomBytes = maxSpareBytes;
  }

  /** The length of the array that {@link #take} gives, which is what a budget must be charged. */
  public static int capacityFor(int minBytes) {
    return minBytes > MAX_POOLED_BYTES ? minBytes : 1 << sizeClass(minBytes);
  }

  /** It still holds whatever its last user wrote. */
  public byte[] take(int minBytes) {
    if (minBytes > MAX_POOLED_BYTES) return new byte[minBytes];
    int size = sizeClass(minBytes);
    if (counts[size] == 0) return new byte[1 << size];
    int last = --counts[size];
    byte[] array = Invariant.present(spares[size][last], "a spare array");
    spares[size][last] = null;
    // To ask the array for its length would be a cache miss.
    roomBytes += 1 << size;
    return array;
  }

  /** Takes an array that some pool gave out, and that nothing refers to any more. */
  public void giveBack(byte[] array) {
    if (array.length > MAX_POOLED_BYTES || array.length > roomBytes) return;
    roomBytes -= array.length;
    int size = sizeClass(array.length);
    int count = counts[size]++;
    if (count == spares[size].length) spares[size] = Arrays.copyOf(spares[size], 2 * count);
    spares[size][count] = array;
  }

  private static int sizeClass(int bytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, MIN_BYTES) - 1);
  }
}
