package com.tidewell.tideq.transport.tls;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.Queue;

/**
 * Runs one loop's TLS handshakes {@linkplain Loop#inSpareTime in its spare time}. Clients dial for
 * every call that is kept waiting, so handshakes that could slow the calls would keep a stall
 * going.
 *
 * <p>A connection waits unread, then begins, and then waits for its key exchange. Beginnings queue
 * behind the key exchanges, so what is begun is soon finished.
 *
 * <p>A stall leaves a <i>surge</i>: thousands of calls that each wait for their own handshake,
 * while their clients' older connections stand idle again. A handshake costs three calls, so the
 * surge is <i>turned back</i>: its connections are closed, and their calls are retried on those
 * idle ones. journal/turning-back-a-surge.md has the figures.
 *
 * <p>Invariant: that costs a call at most one attempt here in {@link #MAX_WAIT_MILLIS}.
 */
public final class Newcomers {
  /** A client that is turned away can try another node, well within the 10 s that a call has. */
  static final long MAX_WAIT_MILLIS = 4_000;

  /** Their key exchanges about fill the spare time of the next turn. */
  static final int BEGUN_PER_TURN = 8;

  /** A client's first bytes have come by then. */
  private static final long LOOK_AFTER_MILLIS = 300;

  private static final long REVIEW_MILLIS = 100;

  /** A line that the node will work off within this time is no surge. */
  private static final long SURGE_MILLIS = 1_000;

  /** Nor is a shorter one, which would only keep a real surge from being turned back. */
  private static final int LEAST_SURGE = 400;

  /**
   * Each comes back as a call, which lengthens a later turn. So they fill only the time to spare.
   */
  static final int TURNED_BACK_PER_TURN = 10;

  private static final long SHORTEST_TURN_MILLIS = 2;

  private final Loop loop;
  private final HandshakeLine line = new HandshakeLine();
  private boolean isBeginning;
  private boolean isReviewing;

  /** Since the last review. */
  private int begun;

  private int reviewedSize;

  /** Until then a connection in the line may be the retry of one that was closed. */
  private long noSurgeUntilMillis = Long.MIN_VALUE;

  public Newcomers(Loop loop) {
    this.loop = loop;
  }

  /** Call it before anything is read. {@code serve} must switch reading on again. */
  public void add(Channel channel, Runnable serve) {
    channel.config().setAutoRead(false);
    if (!isBeginning) loop.inSpareTime(this::beginSome);
    isBeginning = true;
    var arrival = new Arrival(channel, serve, loop.nowMillis());
    line.add(arrival);
    loop.schedule(LOOK_AFTER_MILLIS, arrival::beginIfPlain);
    if (!isReviewing) reviewLaterIfLong();
  }

  /** Runs a handshake's arithmetic. Safe for any thread, since a connection may have moved. */
  public void workOut(Runnable keyExchange) {
    loop.execute(() -> loop.inSpareTime(keyExchange));
  }

  private void beginSome() {
    if (line.closeOlderThan(loop.nowMillis() - MAX_WAIT_MILLIS)) noteClosing();
    for (int count = 0; count < BEGUN_PER_TURN && !line.isEmpty(); ) {
      var next = line.takeNext(loop.nowMillis());
      if (!next.isWaiting()) continue;
      next.begin();
      count++;
      begun++;
    }
    isBeginning = !line.isEmpty();
    if (isBeginning) loop.schedule(0, () -> loop.inSpareTime(this::beginSome));
  }

  private void reviewLaterIfLong() {
    isReviewing = line.size() >= LEAST_SURGE;
    begun = 0;
    reviewedSize = line.size();
    if (isReviewing) loop.schedule(REVIEW_MILLIS, this::review);
  }

  /**
   * While the line grows, the clients' pools are still empty, and a retry would only dial again.
   */
  private void review() {
    boolean hasPassed = line.size() <= reviewedSize;
    boolean isSurge = line.size() >= Math.max(LEAST_SURGE, begun * SURGE_MILLIS / REVIEW_MILLIS);
    if (hasPassed && isSurge && loop.nowMillis() >= noSurgeUntilMillis)
      turnBack(line.takeSurplus());
    reviewLaterIfLong();
  }

  private void turnBack(Queue<Arrival> surplus) {
    noteClosing();
    for (int count = 0; count < TURNED_BACK_PER_TURN && !surplus.isEmpty(); count++)
      surplus.remove().turnAway();
    if (!surplus.isEmpty()) loop.schedule(SHORTEST_TURN_MILLIS, () -> turnBack(surplus));
  }

  private void noteClosing() {
    noSurgeUntilMillis = loop.nowMillis() + MAX_WAIT_MILLIS;
  }
}
