package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Quota;

/**
 * The bodies that one shard holds for replies. Large replies have a budget of their own, so that
 * they hold up no small ones. The last taker may overshoot.
 */
public final class BodyBudget {
  private final Loop loop;
  private final Quota small;
  private final LargeReplies.Part large;

  BodyBudget(Loop loop, ReplyMemory memory) {
    this.loop = loop;
    small = memory.smallReplies.newPart();
    large = memory.largeReplies.newPart();
  }

  /** Whether even a small reply must wait. */
  boolean isSpent() {
    return small.isSpent();
  }

  public boolean hasRoom(long subject, long bytes) {
    return bytes > Allowance.SMALL_BYTES ? large.hasRoom(subject) : bytes == 0 || !isSpent();
  }

  public void take(long subject, long bytes) {
    if (bytes > Allowance.SMALL_BYTES) large.add(subject, bytes);
    else small.take(bytes);
  }

  /** A large reply counts until the turn's end, or one turn could overflow a link with them. */
  public void giveBack(long subject, long bytes) {
    if (bytes > Allowance.SMALL_BYTES) loop.atEndOfTurn(() -> large.add(subject, -bytes));
    else small.giveBack(bytes);
  }
}
