package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Gather;
import io.netty.channel.Channel;

/**
 * Stops reading a link while too much of what it has brought waits for other threads. TCP holds a
 * sender back only as far as the thread that reads its link is slow, and that one may have little
 * to do but pass messages on.
 *
 * <p>After each window of such messages, a task follows them through every thread's queue. The link
 * may fill one more window before that is back, so it is not held up while the threads keep up.
 */
final class Intake {
  static final int WINDOW_BYTES = 1 << 20;

  private final LoopGroup group;
  private long windowBytes;
  private boolean following;

  Intake(LoopGroup group) {
    this.group = group;
  }

  /** Call it on the reading thread. */
  void passedOn(Channel channel, Outbox reader, int bytes) {
    windowBytes += bytes;
    pace(channel, reader);
  }

  private void pace(Channel channel, Outbox reader) {
    if (windowBytes < WINDOW_BYTES) return;
    channel.config().setAutoRead(!following);
    if (following) return;
    following = true;
    windowBytes = 0;
    reader.handOver();
    Gather.<LoopThread, Boolean>all(
        group.threadsInUse(),
        (thread, done) -> thread.execute(() -> reader.thread().execute(() -> done.accept(true))),
        _ -> {
          following = false;
          pace(channel, reader);
        });
  }
}
