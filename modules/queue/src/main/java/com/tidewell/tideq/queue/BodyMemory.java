package com.tidewell.tideq.queue;

import com.tidewell.tideq.queue.lease.ReplyMemory;
import com.tidewell.tideq.queue.move.MoveMemory;

/** The memory for the bodies that all shards of a node have read. Any loop may use it. */
public final class BodyMemory {
  final ReplyMemory replies;
  final MoveMemory moves;

  public BodyMemory(long replyBytes, long moveBytes, int shards) {
    replies = new ReplyMemory(replyBytes, shards);
    moves = new MoveMemory(moveBytes);
  }
}
