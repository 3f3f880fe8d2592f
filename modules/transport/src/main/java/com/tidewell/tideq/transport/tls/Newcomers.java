package com.tidewell.tideq.transport.tls;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * One loop's connections that wait, unread, to begin their handshakes. A turn takes all input, so
 * thousands at once make a slow node's turns last seconds, and each needs several for its first
 * call. Clients dial again for every call that is kept waiting, which keeps that going.
 */
public final class Newcomers {
  static final int PER_TURN = 64;

  /** A client that is turned away can try another node, well within the 10 s that a call has. */
  static final long MAX_WAIT_MILLIS = 4_000;

  private record Waiting(Channel channel, Runnable serve, long sinceMillis) {}

  private final Loop loop;
  private final BooleanSupplier backedUp;

  /** The oldest first. While there are any, {@link #admit} is due. */
  private final ArrayDeque<Waiting> line = new ArrayDeque<>();

  /** None is admitted while the threads that work out handshakes are {@code backedUp}. */
  public Newcomers(Loop loop, BooleanSupplier backedUp) {
    this.loop = loop;
    this.backedUp = backedUp;
  }

  /** Call it before anything is read. {@code serve} must switch reading on again. */
  public void add(Channel channel, Runnable serve) {
    channel.config().setAutoRead(false);
    if (line.isEmpty()) loop.atEndOfTurn(this::admit);
    line.add(new Waiting(channel, serve, loop.nowMillis()));
  }

  private void admit() {
    long lateMillis = loop.nowMillis() - MAX_WAIT_MILLIS;
    while (!line.isEmpty() && line.element().sinceMillis < lateMillis) {
      var _ = line.remove().channel.close();
    }
    int room = backedUp.getAsBoolean() ? 0 : PER_TURN;
    for (; room > 0 && !line.isEmpty(); room--) {
      var next = line.remove();
      if (next.channel.isOpen()) next.serve.run();
    }
    if (!line.isEmpty()) loop.schedule(1, () -> loop.atEndOfTurn(this::admit));
  }
}
