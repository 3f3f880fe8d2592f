package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Gather;
import io.netty.channel.Channel;
import java.util.List;

/**
 * Stops reading a link while too much of what it has brought waits for other loops. TCP holds a
 * sender back only as far as the loop that reads its link is slow, and that loop may have little to
 * do but pass messages on.
 *
 * <p>After each window of such messages, a task follows them through every loop's queue. The link
 * may fill one more window before that is back, so it is not held up while the loops keep up.
 */
final class Intake {
  static final int WINDOW_BYTES = 1 << 20;

  /** For the task that carries a message. */
  private static final int OVERHEAD_BYTES = 96;

  private final List<NettyLoop> loops;
  private long windowBytes;
  private boolean following;

  Intake(List<NettyLoop> loops) {
    this.loops = loops;
  }

  /** Call it on the reading loop. Any one message keeps its whole frame in memory. */
  void passedOn(Channel channel, NettyLoop reader, int messages, int frameBytes) {
    windowBytes += frameBytes + (long) messages * OVERHEAD_BYTES;
    pace(channel, reader);
  }

  private void pace(Channel channel, NettyLoop reader) {
    if (windowBytes < WINDOW_BYTES) return;
    channel.config().setAutoRead(!following);
    if (following) return;
    following = true;
    windowBytes = 0;
    Gather.<NettyLoop, Boolean>all(
        loops,
        (loop, done) -> loop.execute(() -> reader.execute(() -> done.accept(true))),
        _ -> {
          following = false;
          pace(channel, reader);
        });
  }
}
