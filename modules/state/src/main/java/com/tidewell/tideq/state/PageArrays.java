package com.tidewell.tideq.state;

import com.tidewell.tideq.base.ArrayPool;

/** The arrays of a cache's pages, and how much those in use take. */
final class PageArrays {
  private final ArrayPool pool;
  private long usedBytes;

  PageArrays(long maxSpareBytes) {
    pool = new ArrayPool(maxSpareBytes);
  }

  byte[] take(int minBytes) {
    byte[] array = pool.take(minBytes);
    usedBytes += array.length;
    return array;
  }

  void giveBack(byte[] array) {
    usedBytes -= array.length;
    pool.giveBack(array);
  }

  long usedBytes() {
    return usedBytes;
  }
}
