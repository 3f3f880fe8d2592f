package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.stream.Stream;

/** The tables of dedup keys that a stream has. */
public enum DedupWindow {
  /** Every key. */
  RECENT(0, Stream.DEDUP_WINDOW_MILLIS, Integer.MAX_VALUE),
  /**
   * The keys of calls that their clients have retried. The attempt that a retry replaced may still
   * be on its way, for as long as its signature lasts: 30 minutes, if its clock is 15 ahead.
   */
  RETRIED(1, Stream.DEDUP_WINDOW_MILLIS + 1_800_000, 16_384),

  /** The {@link MarkRecords}, which last as long. Only the node's budget bounds their number. */
  MARK_RECORDS(2, RETRIED.millis, Integer.MAX_VALUE);

  /** In the keys of its rows. */
  final int id;

  final long millis;
  final int mostKeys;

  DedupWindow(int id, long millis, int mostKeys) {
    this.id = id;
    this.millis = millis;
    this.mostKeys = mostKeys;
  }
}
