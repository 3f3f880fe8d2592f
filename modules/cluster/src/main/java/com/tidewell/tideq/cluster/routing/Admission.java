package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lets a loop begin no more calls than keep its turns to a {@linkplain TurnLength length}. The rest
 * wait in a line, where tenants take turns. A call that has begun waits for a turn of each thread
 * that it passes, so the length of turns is what one tenant costs another.
 *
 * <p>A call begins on a permit. Each answer gives its permit back, and spare time makes new ones,
 * so slow disks and parked polls limit nothing. A turn that runs over keeps only the part of them
 * that would have fitted. A thread with slack makes those good at once, since it was only kept from
 * running. journal/admission-by-turns.md has the figures.
 */
final class Admission<T> {
  /** So fast can the calls in service grow in number, in the gaps of a full thread. */
  private static final double PERMITS_PER_SPARE_MILLI = 20;

  /** And on one with slack, where they must keep up with arrivals while a peer stands still. */
  private static final double PERMITS_PER_MILLI_OF_SLACK = 200;

  /** The largest burst that begins at once. */
  private static final double MOST_SAVED = 256;

  /** A thread whose calls are rightly held back idles between their waves, but not so much. */
  private static final double SLACK_BELOW_LOAD = 0.8;

  /** For a turn that has run over. It may be long for another reason, such as a weak core. */
  private static final double LEAST_PERMITS = 16;

  /** Deeper cuts make waves of calls, with idle time between them. */
  private static final double LEAST_KEPT = 0.85;

  /** But a turn of so many times its length is no wave, and gentle cuts would take seconds. */
  private static final double MOST_OVERRUN = 3;

  private static final long POLL_MILLIS = 1;

  final Line<T> line;

  private final Loop loop;
  private final LongSupplier lineClock;
  private final TurnLength length;
  private final Consumer<T> begin;
  private final Runnable settle = this::settle;
  private final Runnable poll = this::poll;

  /** Below zero after a large call. */
  private double permits = MOST_SAVED;

  private long settledMillis = LeaderCache.NEVER;
  private boolean isSettlementDue;
  private boolean isPolling;

  /**
   * @param lineClock the one by which calls join the line
   * @param begin is given each call that has waited, when its turn has come
   */
  Admission(Loop loop, LongSupplier lineClock, FlowControl flow, Consumer<T> begin) {
    this.loop = loop;
    this.lineClock = lineClock;
    this.begin = begin;
    length = new TurnLength(loop);
    line = flow.newLine(LineName.TURN);
  }

  /** If not, the caller puts the call into the {@link #line}. The cluster's own never wait. */
  boolean admits(long account, int weight) {
    if (account == 0) return true;
    settleSoon();
    if (permits <= 0 || !line.isEmpty()) return false;
    permits -= weight;
    return true;
  }

  /** A poll that has waited in vain is an idle worker's, which minds no delay. */
  void answered(long account, int weight, boolean wasIdle) {
    if (account == 0) return;
    if (!wasIdle) length.noteCaller(account);
    permits += weight;
    settleSoon();
  }

  private void settleSoon() {
    if (isSettlementDue) return;
    isSettlementDue = true;
    loop.atEndOfTurn(settle);
  }

  private void settle() {
    isSettlementDue = false;
    long now = loop.nowMillis();
    // A turn can be settled several times, and counts once.
    if (now > settledMillis) adjustPermits(now - settledMillis, loop.turnMicros());
    settledMillis = now;
    for (T call; permits > 0 && (call = line.peek()) != null; ) {
      permits -= line.take(lineClock.getAsLong());
      begin.accept(call);
    }
    permits = Math.min(permits, MOST_SAVED);
    if (!line.isEmpty()) pollSoon();
  }

  private void adjustPermits(long millis, long turnMicros) {
    boolean hasSlack = loop.threadLoad() < SLACK_BELOW_LOAD;
    length.noteTurn(millis, !hasSlack && (turnMicros >= loop.fullTurnMicros() || !line.isEmpty()));
    double used = (double) turnMicros / length.micros();
    double perMilli = hasSlack ? PERMITS_PER_MILLI_OF_SLACK : PERMITS_PER_SPARE_MILLI;
    if (used < 1) permits += Math.min(millis * (1 - used) * perMilli, MOST_SAVED);
    else permits = Math.max(permits * partKept(used), LEAST_PERMITS);
  }

  private static double partKept(double used) {
    return Math.min(Math.max(1 / used, LEAST_KEPT), MOST_OVERRUN / used);
  }

  private void pollSoon() {
    if (isPolling) return;
    isPolling = true;
    loop.countWaitingLines(1);
    loop.schedule(POLL_MILLIS, poll);
  }

  private void poll() {
    isPolling = false;
    loop.countWaitingLines(-1);
    settleSoon();
  }
}
