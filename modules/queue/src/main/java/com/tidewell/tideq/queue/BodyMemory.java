package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Shares;

/** The memory for the bodies that all shards of a node have read. Any loop may use it. */
public final class BodyMemory {
  /** A budget that its holders share fairly. The last taker may overshoot it. */
  static final class Shared {
    private final Shares shares;

    private Shared(long limitBytes) {
      shares = new Shares(limitBytes);
    }

    synchronized boolean hasRoom(long holder) {
      return shares.admits(holder, 0);
    }

    /** Gives back if negative. */
    synchronized void add(long holder, long bytes) {
      shares.add(holder, bytes);
    }
  }

  final SharedQuota smallReplies;

  /** By queue. */
  final Shared largeReplies;

  final MoveMemory moves;

  public BodyMemory(long replyBytes, long moveBytes, int shards) {
    smallReplies = new SharedQuota(replyBytes * 2 / 3, shards);
    largeReplies = new Shared(replyBytes / 3);
    moves = new MoveMemory(moveBytes);
  }
}
