package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the open files that one port's connections take. Safe for any thread. */
public final class ConnectionLimit {
  private final int max;
  private final AtomicInteger open = new AtomicInteger();
  private final ChannelFutureListener uncount = _ -> open.decrementAndGet();

  public ConnectionLimit(int max) {
    this.max = max;
  }

  int room() {
    return max - open.get();
  }

  void reserve() {
    open.incrementAndGet();
  }

  /** Call it on the loop of a connection that has been reserved for. */
  void releaseOnClose(Channel channel) {
    channel.closeFuture().addListener(uncount);
  }

  /** Stops counting a connection that is still open. Call it on its loop. */
  void exempt(Channel channel) {
    channel.closeFuture().removeListener(uncount);
    open.decrementAndGet();
  }
}
