package com.tidewell.tideq.transport.tls;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.transport.Background;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Gives one loop's TLS handshakes the time that it has to spare, or else a fixed share. Clients
 * dial for every call that is kept waiting, so handshakes that could slow the calls at will would
 * keep a stall going.
 *
 * <p>A connection waits unread, then begins, and then waits for its key exchange. None begins while
 * a key exchange waits, so what is begun is soon finished.
 */
public final class Newcomers {
  /** A client that is turned away can try another node, well within the 10 s that a call has. */
  static final long MAX_WAIT_MILLIS = 4_000;

  /** Each connection that is let into an overload brings calls that can only be refused. */
  private static final int OVERLOADED_DIVISOR = 50;

  private final Loop loop;
  private final LongSupplier nanoTime;
  private final BooleanSupplier overloaded;
  private final Background share = new Background();

  private final HandshakeLine line = new HandshakeLine();
  private final ArrayDeque<Runnable> keyExchanges = new ArrayDeque<>();
  private boolean isWorkDue;
  private long yieldedNanos;

  public Newcomers(Loop loop, LongSupplier nanoTime, BooleanSupplier overloaded) {
    this.overloaded = overloaded;
    this.loop = loop;
    this.nanoTime = nanoTime;
  }

  /** Call it before anything is read. {@code serve} must switch reading on again. */
  public void add(Channel channel, Runnable serve) {
    channel.config().setAutoRead(false);
    line.add(channel, serve, loop.nowMillis());
    workInNextTurn();
  }

  /** Runs a handshake's arithmetic. Safe for any thread, since a connection may have moved. */
  public void workOut(Runnable keyExchange) {
    loop.execute(() -> {
      keyExchanges.add(keyExchange);
      workInNextTurn();
    });
  }

  private void workInNextTurn() {
    if (isWorkDue) return;
    isWorkDue = true;
    yieldedNanos = nanoTime.getAsLong();
    loop.schedule(0, this::work);
  }

  private void work() {
    line.closeOlderThan(loop.nowMillis() - MAX_WAIT_MILLIS);
    long sinceNanos = nanoTime.getAsLong();
    if (overloaded.getAsBoolean()) share.earnPart(sinceNanos - yieldedNanos, OVERLOADED_DIVISOR);
    else share.earn(sinceNanos - yieldedNanos);
    while (share.hasCredit() && hasWork()) {
      if (keyExchanges.isEmpty()) line.beginNext(loop.nowMillis());
      else keyExchanges.remove().run();
      long nowNanos = nanoTime.getAsLong();
      share.spend(nowNanos - sinceNanos);
      sinceNanos = nowNanos;
    }
    isWorkDue = false;
    if (hasWork()) workInNextTurn();
  }

  private boolean hasWork() {
    return !line.isEmpty() || !keyExchanges.isEmpty();
  }
}
