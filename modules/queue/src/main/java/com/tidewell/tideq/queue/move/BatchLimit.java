package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Reply;

/** How many messages the next batch to one target may have. */
public final class BatchLimit {
  public static final int MOST = 256;

  private int messages = MOST;

  public int messages() {
    return messages;
  }

  /**
   * A batch can be too large for the target's log however long it waits. With a full disk, one
   * message is enough to find out when there is room.
   */
  public void learn(int sent, Reply reply) {
    if (reply instanceof Reply.Moves) {
      messages = Math.min(MOST, messages + 1 + messages / 8);
    } else if (reply instanceof Reply.Refused(var why)) {
      messages =
          switch (why) {
            case DISK_FULL -> 1;
            case OVERLOADED -> Math.max(1, sent / 2);
            default -> messages;
          };
    }
  }
}
