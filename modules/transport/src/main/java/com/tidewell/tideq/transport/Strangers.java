package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;

/**
 * The connections to the peer port that have not yet shown the cluster's secret. The oldest give
 * way, so that a crowd of them keeps no peer out. Links that have shown it are not counted: the
 * cluster's size bounds those. Safe for any thread.
 */
final class Strangers {
  private final ConnectionLimit limit;
  private final int maxWaiting;
  private final LinkedHashSet<Channel> waiting = new LinkedHashSet<>();

  /** A quarter of the files is for those that are on their way to a loop, or are being closed. */
  Strangers(int maxFiles) {
    limit = new ConnectionLimit(maxFiles);
    maxWaiting = maxFiles - Math.ceilDiv(maxFiles, 4);
  }

  ConnectionLimit limit() {
    return limit;
  }

  void add(Channel channel) {
    Channel oldest;
    synchronized (this) {
      waiting.add(channel);
      oldest = waiting.size() > maxWaiting ? waiting.removeFirst() : null;
    }
    channel.closeFuture().addListener(_ -> remove(channel));
    if (oldest != null) LinkHandler.close(oldest);
  }

  /** Call it on the loop of an open connection. */
  void recognise(Channel channel) {
    remove(channel);
    limit.exempt(channel);
  }

  private synchronized void remove(Channel channel) {
    waiting.remove(channel);
  }
}
