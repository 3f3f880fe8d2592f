package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The client connections of one loop.
 *
 * <p>A request that waited in a socket while this process was paused may be older than the dedup
 * key of its own retry, and would then be stored twice. So after a long pause all connections are
 * closed unread, as are those that the kernel accepted meanwhile.
 */
public final class Connections {
  private static final long SWEEP_MILLIS = 1_000;
  private static final long MAX_PAUSE_MILLIS = 10_000;

  /** Time enough to drain the kernel's backlog of connections. */
  private static final long TURN_AWAY_MILLIS = 1_000;

  private final Loop loop;
  private final MemoryBudget budget;
  private final HttpService service;
  private final ResponseEncoder encoder;
  private final HeadParser parser = new HeadParser();
  private final Set<Connection> open = new HashSet<>();
  private long awakeMillis;
  private long turnAwayUntilMillis = Long.MIN_VALUE;

  public Connections(Loop loop, MemoryBudget budget, HttpService service) {
    this.loop = loop;
    this.budget = budget;
    this.service = service;
    encoder = new ResponseEncoder(loop);
    awakeMillis = loop.nowMillis();
    loop.schedule(SWEEP_MILLIS, this::sweep);
  }

  public void accept(Channel channel) {
    var connection = new Connection(this, channel, budget, service);
    if (nowMillis() < turnAwayUntilMillis) {
      connection.close();
    } else {
      open.add(connection);
      connection.start();
    }
  }

  /** Reads the clock, and closes every connection if that shows a pause. */
  long nowMillis() {
    long now = loop.nowMillis();
    boolean paused = now - awakeMillis > MAX_PAUSE_MILLIS;
    awakeMillis = now;
    if (paused) {
      turnAwayUntilMillis = now + TURN_AWAY_MILLIS;
      List.copyOf(open).forEach(Connection::close);
    }
    return now;
  }

  HeadParser parser() {
    return parser;
  }

  ResponseEncoder encoder() {
    return encoder;
  }

  void forget(Connection connection) {
    open.remove(connection);
  }

  private void sweep() {
    long now = nowMillis();
    open.stream()
        .filter(connection -> connection.isOverdue(now))
        .toList()
        .forEach(Connection::expire);
    loop.schedule(SWEEP_MILLIS, this::sweep);
  }
}
