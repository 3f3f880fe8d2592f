package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.base.SharedQuota;

/** The memory for the bodies in all replies of a node's shards. Any loop may use it. */
public final class ReplyMemory {
  final SharedQuota smallReplies;
  final LargeReplies largeReplies;

  public ReplyMemory(long bytes, int shards) {
    smallReplies = new SharedQuota(bytes * 2 / 3, shards);
    largeReplies = new LargeReplies(bytes / 3, shards);
  }
}
