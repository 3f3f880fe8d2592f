package com.tidewell.tideq.transport.tls;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;

/**
 * Connections that wait to begin their handshakes. Their tenants are not known yet, so their
 * addresses take turns, and one host's storm keeps no other out.
 */
final class HandshakeLine {
  /**
   * The crowd that a hiccup brings is through by then. Once a host's oldest has waited longer, its
   * newest go first: clients begin to give up at 2 s, and those still wait.
   */
  static final long IN_ORDER_MILLIS = 1_500;

  private record Waiting(InetAddress host, Channel channel, Runnable begin, long sinceMillis) {}

  private final LinkedHashSet<Waiting> oldestFirst = new LinkedHashSet<>();

  /** The same connections. The first host has the next turn, and none has an empty line. */
  private final LinkedHashMap<InetAddress, ArrayDeque<Waiting>> byHost = new LinkedHashMap<>();

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  void add(Channel channel, Runnable begin, long nowMillis) {
    var host =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? address.getAddress()
            : InetAddress.getLoopbackAddress();
    var waiting = new Waiting(host, channel, begin, nowMillis);
    oldestFirst.add(waiting);
    byHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(waiting);
  }

  /** There must be one. Returns false if it was dropped, since its client has gone. */
  boolean beginNext(long nowMillis) {
    var line = byHost.pollFirstEntry().getValue();
    boolean isLong = nowMillis - line.element().sinceMillis > IN_ORDER_MILLIS;
    var next = isLong ? line.removeLast() : line.removeFirst();
    if (!line.isEmpty()) byHost.put(next.host, line);
    oldestFirst.remove(next);
    if (!next.channel.isOpen()) return false;
    next.begin.run();
    return true;
  }

  void closeOlderThan(long millis) {
    while (!isEmpty() && oldestFirst.getFirst().sinceMillis < millis) {
      var late = oldestFirst.removeFirst();
      var line = requireNonNull(byHost.get(late.host));
      line.removeFirst();
      if (line.isEmpty()) byHost.remove(late.host);
      var _ = late.channel.close();
    }
  }
}
