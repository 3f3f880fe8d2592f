package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.base.FairShare;
import com.tidewell.tideq.base.Shares;

/**
 * A node's memory for large replies. Any loop may use it.
 *
 * <p>A reply is held until its claims commit. So half is divided among the shards, and a stalled
 * one starves no other. A shard that has spent its part borrows from the other half, which queues
 * share fairly. The last taker may overshoot.
 */
final class LargeReplies {
  /** A reply's last message may begin just short of its limit. */
  private static final long MOST_REPLY_BYTES = Delivery.REPLY_BYTES + (1 << 20);

  /** What one shard holds. */
  final class Part {
    private long heldBytes;

    /** One reply can be many parts, so the sum has a bound too, which no lone shard reaches. */
    boolean hasRoom(long subject) {
      synchronized (LargeReplies.this) {
        return heldBytes < partBytes
            ? byQueue.usedBytes() < 2 * halfBytes + partBytes
            : FairShare.admits(byQueue.heldBy(subject), lentBytes, halfBytes);
      }
    }

    /** Gives back if negative. */
    void add(long subject, long bytes) {
      synchronized (LargeReplies.this) {
        lentBytes += Math.max(partBytes, heldBytes + bytes) - Math.max(partBytes, heldBytes);
        heldBytes += bytes;
        byQueue.add(subject, bytes);
      }
    }
  }

  private final long halfBytes;
  private final long partBytes;
  private final Shares byQueue;
  private long lentBytes;

  LargeReplies(long limitBytes, int shards) {
    // On a small node, one reply that overshot the one half would otherwise fill the other.
    halfBytes = Math.max(limitBytes / 2, Math.min(limitBytes, MOST_REPLY_BYTES));
    partBytes = Math.max(1, halfBytes / shards);
    byQueue = new Shares(limitBytes);
  }

  Part newPart() {
    return new Part();
  }
}
