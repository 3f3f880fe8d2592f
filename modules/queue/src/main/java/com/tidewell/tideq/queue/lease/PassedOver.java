package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages that one receive has found unreadable, and has left unclaimed. They stay reserved
 * while it looks behind them.
 */
final class PassedOver {
  /** A receive gives up behind so many. The next ones begin behind those that no node can read. */
  private static final int MOST = 1024;

  /** How long such a one stays out of receives, which would all fail on it otherwise. */
  private static final long ASIDE_MILLIS = 5_000;

  private final Refusal reason;
  private final List<Runnable> releases = new ArrayList<>();
  private int left = MOST;
  private boolean awaitsAnotherLeader;

  PassedOver(Refusal firstReason) {
    reason = firstReason;
  }

  Refusal reason() {
    return reason;
  }

  void awaitAnotherLeader() {
    awaitsAnotherLeader = true;
  }

  boolean awaitsAnotherLeader() {
    return awaitsAnotherLeader;
  }

  /**
   * One that another gateway or leader can read is free again as soon as this receive has ended.
   */
  void add(Leases leases, QueueView view, long sequence, boolean othersCanRead) {
    left--;
    view.reserve(sequence);
    Runnable release = () -> leases.unreserve(view, sequence);
    if (othersCanRead) releases.add(release);
    else leases.core.stores().loop().schedule(ASIDE_MILLIS, release);
  }

  void giveUp() {
    left = 0;
  }

  boolean hasGivenUp() {
    return left <= 0;
  }

  void release() {
    releases.forEach(Runnable::run);
  }
}
