package com.tidewell.tideq.transport.tls;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs one loop's TLS handshakes {@linkplain Loop#inSpareTime in its spare time}. Clients dial for
 * every call that is kept waiting, so handshakes that could slow the calls would keep a stall
 * going. While the node has idle cores, helpers do the arithmetic there.
 *
 * <p>A connection waits unread, then begins, and then waits for its key exchange. Few may wait for
 * that, so what is begun is soon finished. See journal/hiccups-and-handshakes.md.
 */
public final class Newcomers {
  /** A client that is turned away can try another node, well within the 10 s that a call has. */
  static final long MAX_WAIT_MILLIS = 4_000;

  /** Their key exchanges about fill the spare time of the next turn. */
  static final int BEGUN_PER_TURN = 8;

  /** Their key exchanges last a helper for one of the longest turns. */
  static final int BEGUN_WITH_HELP = 32;

  /** A helper's low priority means nothing to a container's quota, so a full node uses none. */
  private static final double FULL_LOAD = 0.8;

  /** A client's first bytes have come by then. */
  private static final long LOOK_AFTER_MILLIS = 300;

  private final Loop loop;
  private final Executor helpers;
  private final HandshakeLine line = new HandshakeLine();
  private final AtomicInteger keyExchanges = new AtomicInteger();

  /** The helpers are threads that yield to the loops. */
  public Newcomers(Loop loop, Executor helpers) {
    this.loop = loop;
    this.helpers = helpers;
  }

  /** Call it before anything is read. {@code serve} must switch reading on again. */
  public void add(Channel channel, Runnable serve) {
    channel.config().setAutoRead(false);
    if (line.isEmpty()) loop.inSpareTime(this::beginSome);
    var arrival = new Arrival(channel, serve);
    line.add(channel, arrival::begin, loop.nowMillis());
    loop.schedule(LOOK_AFTER_MILLIS, arrival::beginIfPlain);
  }

  /** Runs a handshake's arithmetic. Safe for any thread, since a connection may have moved. */
  public void workOut(Runnable keyExchange) {
    keyExchanges.incrementAndGet();
    Runnable counted =
        () -> {
          keyExchanges.decrementAndGet();
          keyExchange.run();
        };
    if (hasIdleCores()) helpers.execute(counted);
    else loop.execute(() -> loop.inSpareTime(counted));
  }

  private boolean hasIdleCores() {
    return loop.load() < FULL_LOAD;
  }

  private void beginSome() {
    line.closeOlderThan(loop.nowMillis() - MAX_WAIT_MILLIS);
    int perTurn = hasIdleCores() ? BEGUN_WITH_HELP : BEGUN_PER_TURN;
    int room = Math.min(perTurn, 2 * perTurn - keyExchanges.get());
    for (int begun = 0; begun < room && !line.isEmpty(); ) {
      if (line.beginNext(loop.nowMillis())) begun++;
    }
    if (!line.isEmpty()) loop.schedule(room > 0 ? 0 : 1, () -> loop.inSpareTime(this::beginSome));
  }
}
