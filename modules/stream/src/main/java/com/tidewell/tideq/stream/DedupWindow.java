package com.tidewell.tideq.stream;

/** The two tables of dedup keys that a stream has. Rows are stored by the ordinal. */
enum DedupWindow {
  /** Every key. */
  RECENT(Stream.DEDUP_WINDOW_MILLIS, Integer.MAX_VALUE),
  /**
   * The keys of calls that their clients have retried. The attempt that a retry replaced may still
   * be on its way, for as long as its signature lasts: 30 minutes, if its clock is 15 ahead.
   */
  RETRIED(Stream.DEDUP_WINDOW_MILLIS + 1_800_000, 16_384);

  final long millis;
  final int mostKeys;

  DedupWindow(long millis, int mostKeys) {
    this.millis = millis;
    this.mostKeys = mostKeys;
  }
}
