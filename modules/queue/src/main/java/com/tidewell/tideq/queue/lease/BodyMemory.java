package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.base.SharedQuota;
import com.tidewell.tideq.queue.move.MoveMemory;

/** The memory for the bodies that all shards of a node have read. Any loop may use it. */
public final class BodyMemory {
  final SharedQuota smallReplies;
  final LargeReplies largeReplies;
  public final MoveMemory moves;

  public BodyMemory(long replyBytes, long moveBytes, int shards) {
    smallReplies = new SharedQuota(replyBytes * 2 / 3, shards);
    largeReplies = new LargeReplies(replyBytes / 3, shards);
    moves = new MoveMemory(moveBytes);
  }
}
