package com.tidewell.tideq.gateway.tenancy;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One tenant on one loop: its calls under way, and its line of those that wait. */
final class Share {
  /** Receives and deletes go first, but a tenant's empty polls must not shut out its own sends. */
  private static final int MOST_AHEAD_OF_A_SEND = 15;

  /** This many of each kind may wait even when there is no room, so that neither is shut out. */
  private static final int SHORT_LINE = 8;

  final long account;
  final Usage.Meter meter;
  final Habit habit = new Habit();

  /** All that have arrived, and their bodies. Monitoring reads them from another thread. */
  long calls;

  long requestBytes;

  /** The weight of its calls under way. */
  int busy;

  /** The weight that it has been served beyond its turns. */
  int debt;

  /** Its calls that are over a quota, and whose refusals are being held. */
  int throttled;

  /** When to tell the node again that this tenant is calling. */
  long nextNoteMillis = Long.MIN_VALUE;

  /** Until then the {@link Shield} leaves it alone. */
  long sparedUntilMillis = Long.MIN_VALUE;

  private final ArrayDeque<Pass> sends = new ArrayDeque<>(0);
  private final ArrayDeque<Pass> others = new ArrayDeque<>(0);
  private int aheadOfSend;

  /** The length of both, which every call asks for. */
  private int waiting;

  Share(long account, Usage.Meter meter) {
    this.account = account;
    this.meter = meter;
  }

  int waiting() {
    return waiting;
  }

  /** Its calls that wait or are under way. */
  int present() {
    return waiting() + busy;
  }

  void add(Pass pass) {
    waiting++;
    (pass.isSend ? sends : others).add(pass);
  }

  Pass next() {
    waiting--;
    if (sends.isEmpty() || (!others.isEmpty() && aheadOfSend++ < MOST_AHEAD_OF_A_SEND))
      return others.remove();
    aheadOfSend = 0;
    return sends.remove();
  }

  /** Takes the newest call out of a long line, a send if there are many. */
  @Nullable Pass evict() {
    var line = sends.size() > SHORT_LINE ? sends : others;
    if (line.size() <= SHORT_LINE) return null;
    waiting--;
    return line.removeLast();
  }

  /** Takes a call that arrived by then, if there is one. */
  @Nullable Pass takeLate(long arrivedByMillis) {
    var line = startsBy(sends, arrivedByMillis) ? sends : others;
    if (!startsBy(line, arrivedByMillis)) return null;
    waiting--;
    return line.remove();
  }

  private static boolean startsBy(ArrayDeque<Pass> line, long millis) {
    return !line.isEmpty() && line.peek().sinceMillis <= millis;
  }
}
