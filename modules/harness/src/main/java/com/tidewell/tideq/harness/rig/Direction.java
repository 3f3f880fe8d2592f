package com.tidewell.tideq.harness.rig;

/**
 * What befalls the bytes that one node sends to another, whichever of them dialled.
 *
 * <p>A cut is silent, as on a real network: connections stay open and their bytes wait, to arrive
 * late when it is mended unless the connections are reset first.
 */
final class Direction {
  private static final int CUT_POLL_MILLIS = 5;

  private volatile boolean cut;
  private volatile int delayMillis;

  void cut() {
    cut = true;
  }

  void delay(int millis) {
    delayMillis = millis;
  }

  void mend() {
    cut = false;
    delayMillis = 0;
  }

  /** When bytes that are sent now should arrive. */
  long dueNanos() {
    return System.nanoTime() + delayMillis * 1_000_000L;
  }

  void awaitMend() throws InterruptedException {
    while (cut) {
      Thread.sleep(CUT_POLL_MILLIS);
    }
  }
}
