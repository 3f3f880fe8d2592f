package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The frames that a node's sockets have not taken, which lie off the heap. A link's limits shrink
 * with what is free, so links to stalled peers leave room for the rest. Safe for any thread.
 *
 * <p>A link that holds nothing may always send, so the sum can pass the budget by a frame for each.
 */
final class UnsentBudget {
  private static final long CONGESTED_BYTES = 4 << 20;
  private static final long FULL_BYTES = 24 << 20;
  private static final long RECOUNT_MILLIS = 10;

  private final AtomicLong freeBytes;

  UnsentBudget(long bytes) {
    freeBytes = new AtomicLong(bytes);
  }

  static long bytesOf(Channel connection) {
    var unsent = connection.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes();
  }

  /** Whether a link that holds this much should be sent only what cannot wait. */
  boolean isCongested(long heldBytes) {
    return heldBytes > 0 && heldBytes > Math.min(CONGESTED_BYTES, freeBytes.get() / 4);
  }

  /** Whether it must lose its batches, as any network may. */
  boolean isFull(long heldBytes) {
    return heldBytes > 0 && heldBytes > Math.min(FULL_BYTES, 4 * freeBytes.get());
  }

  /** One connection's part. It belongs to that connection's thread. */
  final class Charge {
    private long chargedBytes;
    private boolean recountDue;

    /** Call it after each write. It goes on counting until the connection is empty or closed. */
    void count(Channel connection) {
      long bytes = bytesOf(connection);
      if (bytes != chargedBytes) freeBytes.addAndGet(chargedBytes - bytes);
      chargedBytes = bytes;
      if (bytes > 0 && !recountDue) countLater(connection);
    }

    private void countLater(Channel connection) {
      recountDue = true;
      Runnable recount =
          () -> {
            recountDue = false;
            count(connection);
          };
      var _ = connection.eventLoop().schedule(recount, RECOUNT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
