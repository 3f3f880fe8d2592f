package com.tidewell.tideq.stream;

/**
 * What one stream may use of its node.
 *
 * @param cacheBytes heap for index and location pages
 * @param batchBytes the bodies that evacuation, the scrub or one request to a peer takes at a time
 * @param scrubPauseMillis the pause between two batches of the scrub while it finds no damage
 */
public record StreamSettings(long cacheBytes, int batchBytes, long scrubPauseMillis) {
  public static final StreamSettings DEFAULT = ofHeap(8 << 20);

  /** Settings for a stream that may use about this much heap. */
  public static StreamSettings ofHeap(long heapBytes) {
    int batchBytes = Math.clamp(heapBytes / 16, 32 << 10, 1 << 20);
    return new StreamSettings(heapBytes * 3 / 4, batchBytes, 10_000);
  }
}
