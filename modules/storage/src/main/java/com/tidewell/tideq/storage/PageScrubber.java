package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.PageDatabase;
import org.jspecify.annotations.Nullable;

/**
 * Reads every page now and then, so that damage stops and rebuilds this node while the other copies
 * are good. Nothing else reads the pages of a backlog that lies still. It runs on the housekeeping
 * worker, and counts in its ticks, which are seconds on a real node.
 */
final class PageScrubber {
  /** A start has enough to read. */
  private static final long FIRST_REST_TICKS = 600;

  /** From the beginning of one pass to that of the next. */
  private static final long PERIOD_TICKS = 86_400;

  /** The pace is set by the files' size. This leaves time for pages that shrink to a quarter. */
  private static final long PASS_TICKS = PERIOD_TICKS / 4;

  private static final long LEAST_BYTES_PER_TICK = 64 << 10;

  private final PageDatabase database;
  private long ticksToNextPass = FIRST_REST_TICKS;
  private long leftBytes;

  /** Null between passes. */
  private @Nullable Bytes nextKey;

  PageScrubber(PageDatabase database) {
    this.database = database;
  }

  /** Throws what the database does at a bad checksum. */
  void tick() {
    if (--ticksToNextPass <= 0 && nextKey == null) {
      ticksToNextPass = PERIOD_TICKS;
      nextKey = Keys.HEAD;
    }
    var from = nextKey;
    if (from == null) return;
    nextKey = null;
    leftBytes = Math.max(LEAST_BYTES_PER_TICK, database.sizeBytes() / PASS_TICKS);
    database.scan(from, Keys.END, this::visit);
  }

  private boolean visit(Bytes key, Bytes value) {
    if (leftBytes <= 0) {
      nextKey = key;
      return false;
    }
    leftBytes -= key.length() + value.length();
    return true;
  }
}
