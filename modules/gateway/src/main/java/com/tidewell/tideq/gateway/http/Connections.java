package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** A loop's load takes some tenths of a second to show what a move has changed. */
  private static final long MOVE_GAP_MILLIS = 10;

  /** How many connections are looked at to find an idle one that can make room. */
  private static final int EVICTION_TRIES = 64;

  private final Loop loop;
  private final MemoryBudget footprints;
  private final MemoryBudget budget;
  private final HttpService service;
  private final ResponseEncoder encoder;
  private final HeadParser parser = new HeadParser();

  /** With the bytes that each is counted as, and the next to make room first. */
  private final LinkedHashMap<Connection, Integer> open = new LinkedHashMap<>();

  private long awakeMillis;
  private long nextMoveMillis;
  private @Nullable Runnable whenEmpty;
  private long turnAwayUntilMillis = Long.MIN_VALUE;

  /** The first budget is for calls, and the second for the connections themselves. */
  public Connections(Loop loop, MemoryBudget budget, MemoryBudget footprints, HttpService service) {
    this.footprints = footprints;
    this.loop = loop;
    this.budget = budget;
    this.service = service;
    encoder = new ResponseEncoder(loop);
    awakeMillis = loop.nowMillis();
    loop.onNextBeat(SWEEP_MILLIS, this::sweep);
  }

  public void accept(Channel channel, Runnable moveAway) {
    var connection = new Connection(this, channel, budget, service, moveAway);
    int bytes = connection.footprintBytes();
    if (nowMillis() < turnAwayUntilMillis || !makeRoom(bytes)) {
      connection.close();
    } else {
      open.put(connection, bytes);
      connection.start();
    }
  }

  /** Every answer from now on closes its connection. The task runs once none is left. */
  public void windDown(Runnable done) {
    whenEmpty = done;
    if (open.isEmpty()) done.run();
  }

  /** Takes a connection that has just been answered, and so is likely to bring more work. */
  void considerMoving(Connection connection) {
    if (!loop.isAboveItsShare() || awakeMillis < nextMoveMillis) return;
    nextMoveMillis = awakeMillis + MOVE_GAP_MILLIS;
    // As a task of its own, since the answer may have come in the middle of a read.
    loop.execute(connection::moveIfIdle);
  }

  boolean isWindingDown() {
    return whenEmpty != null;
  }

  /** Reads the clock, and closes every connection if that shows a pause. */
  long nowMillis() {
    long now = loop.nowMillis();
    boolean paused = now - awakeMillis > MAX_PAUSE_MILLIS;
    awakeMillis = now;
    if (paused) {
      turnAwayUntilMillis = now + TURN_AWAY_MILLIS;
      List.copyOf(open.keySet()).forEach(Connection::close);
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
    Integer bytes = open.remove(connection);
    if (bytes != null) footprints.release(bytes);
    if (whenEmpty != null && open.isEmpty()) whenEmpty.run();
  }

  /** Idle connections give way, or whoever opened enough of them would lock all others out. */
  private boolean makeRoom(int bytes) {
    for (int tries = 0; !footprints.tryHold(bytes); tries++) {
      if (tries == EVICTION_TRIES || open.isEmpty()) return false;
      var oldest = open.firstEntry();
      if (oldest.getKey().isIdle()) oldest.getKey().close();
      else open.putLast(oldest.getKey(), oldest.getValue());
    }
    return true;
  }

  private void sweep() {
    long now = nowMillis();
    open.keySet().stream()
        .filter(connection -> connection.isOverdue(now))
        .toList()
        .forEach(Connection::expire);
    loop.onNextBeat(SWEEP_MILLIS, this::sweep);
  }
}
