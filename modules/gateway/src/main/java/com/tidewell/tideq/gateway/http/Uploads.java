package com.tidewell.tideq.gateway.http;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/**
 * A node's requests that hold memory but have not all arrived. No signature can be checked before
 * that, so they have no tenant, and the oldest give way when memory is short. Safe for any thread.
 */
final class Uploads {
  /** A proxy's connections are signed whoever uses them, so theirs are only spared for a while. */
  private static final long GRACE_MILLIS = 500;

  /**
   * One request.
   *
   * @param giveWay ends it, and is safe for any thread
   */
  record Upload(long startMillis, boolean onSignedConnection, Runnable giveWay) {}

  private final long shareBytes;

  /** With what each holds, the oldest first. */
  private final Object2LongLinkedOpenHashMap<Upload> unsigned =
      new Object2LongLinkedOpenHashMap<>();

  private final Object2LongLinkedOpenHashMap<Upload> signed = new Object2LongLinkedOpenHashMap<>();
  private long heldBytes;

  Uploads(long shareBytes) {
    this.shareBytes = shareBytes;
  }

  synchronized void add(Upload upload) {
    lineOf(upload).put(upload, 0);
  }

  /** Does nothing for one that has been told to give way. */
  synchronized void resize(Upload upload, long bytes) {
    var line = lineOf(upload);
    if (line.containsKey(upload)) heldBytes += bytes - line.put(upload, bytes);
  }

  synchronized void remove(Upload upload) {
    heldBytes -= lineOf(upload).removeLong(upload);
  }

  /** Ends uploads until the rest are within their share, or only that many are left. */
  synchronized void shed(long nowMillis, int spared) {
    while (heldBytes > shareBytes && unsigned.size() + signed.size() > spared) {
      boolean signedIsDue =
          !signed.isEmpty() && nowMillis - signed.firstKey().startMillis >= GRACE_MILLIS;
      if (unsigned.size() <= spared && !signedIsDue) return;
      var oldest = unsigned.size() > spared ? unsigned.firstKey() : signed.firstKey();
      remove(oldest);
      oldest.giveWay.run();
    }
  }

  private Object2LongLinkedOpenHashMap<Upload> lineOf(Upload upload) {
    return upload.onSignedConnection ? signed : unsigned;
  }
}
