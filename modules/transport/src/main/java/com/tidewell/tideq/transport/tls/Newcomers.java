package com.tidewell.tideq.transport.tls;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;

/**
 * Runs one loop's TLS handshakes {@linkplain Loop#inSpareTime in its spare time}. Clients dial for
 * every call that is kept waiting, so handshakes that could slow the calls would keep a stall
 * going.
 *
 * <p>A connection waits unread, then begins, and then waits for its key exchange. Beginnings queue
 * behind the key exchanges, so what is begun is soon finished.
 */
public final class Newcomers {
  /** A client that is turned away can try another node, well within the 10 s that a call has. */
  static final long MAX_WAIT_MILLIS = 4_000;

  /** Their key exchanges about fill the spare time of the next turn. */
  static final int BEGUN_PER_TURN = 8;

  /** A client's first bytes have come by then. */
  private static final long LOOK_AFTER_MILLIS = 300;

  private final Loop loop;
  private final HandshakeLine line = new HandshakeLine();

  public Newcomers(Loop loop) {
    this.loop = loop;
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
    loop.execute(() -> loop.inSpareTime(keyExchange));
  }

  private void beginSome() {
    line.closeOlderThan(loop.nowMillis() - MAX_WAIT_MILLIS);
    for (int begun = 0; begun < BEGUN_PER_TURN && !line.isEmpty(); ) {
      if (line.beginNext(loop.nowMillis())) begun++;
    }
    if (!line.isEmpty()) loop.schedule(0, () -> loop.inSpareTime(this::beginSome));
  }
}
