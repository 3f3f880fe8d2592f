package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Backoff;

/**
 * Whether a node is an outlier, which should lead nothing and be spared calls.
 *
 * <p>Invariant: <b>no node is ejected while a sixth of its partners are,</b> unless all were at
 * once, or its own machine is at fault. Its work would make the next node slow in turn.
 */
final class Ejection {
  /** The peers' figures are a probe old, and may be about to show the same trouble. */
  private static final long SURE_MILLIS = 300;

  /** A node that only its work makes slow looks well without it, so each relapse costs it more. */
  private static final long LEAST_WELL_MILLIS = 5_000;

  private static final long MOST_WELL_MILLIS = 300_000;

  private final Backoff probation = new Backoff(LEAST_WELL_MILLIS, MOST_WELL_MILLIS, 8, 20_000);
  private long notOutlierMillis;
  private long slowerMillis;
  private long barredUntilMillis = Long.MIN_VALUE;
  private volatile boolean inForce;

  /** Safe for any thread. */
  boolean isInForce() {
    return inForce;
  }

  /** It has a trouble of its own, whatever an earlier one was. */
  void unbar() {
    barredUntilMillis = Long.MIN_VALUE;
  }

  /** Its partners now have its trouble, which was therefore overload. */
  void revoke(long now) {
    end(now);
    barredUntilMillis = now + MOST_WELL_MILLIS;
  }

  /**
   * @param isOutlier whether it is far slower than most of its partners
   * @param isSlower whether it is at all slower than most
   * @param isNeeded whether a sixth of its partners are ejected, or half are silent
   */
  void review(boolean isOutlier, boolean isSlower, boolean isNeeded, long now) {
    if (!isOutlier || isNeeded || now < barredUntilMillis) notOutlierMillis = now;
    if (isOutlier || isSlower) slowerMillis = now;
    if (!inForce && now - notOutlierMillis > SURE_MILLIS) {
      probation.begin(now);
      inForce = true;
    } else if (inForce && slowerMillis == now) {
      probation.restart(now);
    } else if (inForce
        && (isNeeded ? now - slowerMillis >= LEAST_WELL_MILLIS : probation.isOver(now))) {
      end(now);
    }
  }

  private void end(long now) {
    probation.end(now);
    inForce = false;
  }
}
