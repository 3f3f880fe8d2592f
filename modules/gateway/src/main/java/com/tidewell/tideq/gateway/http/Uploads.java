package com.tidewell.tideq.gateway.http;

import java.util.LinkedHashSet;

/**
 * A node's requests that hold memory but have not all arrived. No signature can be checked before
 * that, so they have no tenant, and are judged by their progress. Safe for any thread.
 */
final class Uploads {
  private static final long STALL_MILLIS = 1_000;

  /** A body is charged twice, so one step in each such span ends it within its 10 s. */
  private static final int STEPS_IN_CHARGE = 20;

  /** One request. */
  static final class Upload {
    private final Runnable giveWay;
    private long heldBytes;
    private long readAtStep;
    private long stepMillis;

    /** The task ends it, and is safe for any thread. */
    Upload(Runnable giveWay) {
      this.giveWay = giveWay;
    }
  }

  private final long shareBytes;

  /** In the order of their last steps. */
  private final LinkedHashSet<Upload> line = new LinkedHashSet<>();

  private long heldBytes;

  Uploads(long shareBytes) {
    this.shareBytes = shareBytes;
  }

  synchronized void add(Upload upload, long nowMillis) {
    upload.stepMillis = nowMillis;
    line.addLast(upload);
  }

  /** Returns whether it holds more than before. Ignores one that has been told to give way. */
  synchronized boolean advance(Upload upload, long readBytes, long bytes, long nowMillis) {
    if (!line.contains(upload)) return false;
    long moreBytes = bytes - upload.heldBytes;
    heldBytes += moreBytes;
    upload.heldBytes = bytes;
    if (readBytes - upload.readAtStep >= bytes / STEPS_IN_CHARGE) {
      upload.readAtStep = readBytes;
      add(upload, nowMillis);
    }
    return moreBytes > 0;
  }

  synchronized void remove(Upload upload) {
    if (line.remove(upload)) heldBytes -= upload.heldBytes;
  }

  /** One alone may be as large as the budget allows. */
  synchronized boolean areOverShare() {
    return heldBytes > shareBytes && line.size() > 1;
  }

  /** Ends those that have stalled, until the rest are within their share. */
  synchronized void shed(long nowMillis) {
    while (heldBytes > shareBytes && nowMillis - line.getFirst().stepMillis >= STALL_MILLIS) {
      var stalled = line.getFirst();
      remove(stalled);
      stalled.giveWay.run();
    }
  }
}
