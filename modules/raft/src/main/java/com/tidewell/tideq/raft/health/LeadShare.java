package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Invariant;

/**
 * How much of an even share of the leads a node offers to take. It backs off while the node is
 * <em>strained</em>, which is from when it is far slower than its peers until it has been well for
 * a moment, and grows again after a probation.
 *
 * <p>A lone outlier is <em>ejected</em> while it is strained: it offers nothing, and asks balancers
 * to spare it. One whose partners are short themselves only gives up a part, since all its leads
 * would strain the next node in turn. Invariant: a node that is well is ejected only while all its
 * partners offer their full shares.
 */
public final class LeadShare {
  /** How a node compares with most of its partners. */
  enum Standing {
    WELL,
    SLOWER,
    /** Enough to back off, but never to be ejected at once. */
    CONGESTED,
    FAR_SLOWER,
    /** Far slower, for a cause that its own leads cannot explain. */
    FAULTY;

    boolean callsForCut() {
      return this != WELL && this != SLOWER;
    }
  }

  /** How many of its partners offer less than their full shares. */
  enum ShortPartners {
    NONE,
    SOME,
    ALL
  }

  /** Finer steps would move leads for less than one of them weighs. */
  private static final int FULL = 4;

  /** The peers' figures are a probe old, and may be about to show the same trouble. */
  private static final long SURE_MILLIS = 300;

  private static final long WELL_MILLIS = 2_000;

  /** Long enough for leads to move, and for the delays to show it. */
  private static final long STEP_MILLIS = 4_000;

  /**
   * A node that only its leads make slow looks well without them, so each relapse costs it more.
   */
  private static final int PROBATION_GROWTH = 8;

  private static final long MOST_PROBATION_MILLIS = 300_000;
  private static final long RELAPSE_MILLIS = 20_000;

  private int quarters = FULL;
  private long probationMillis;
  private long notFarMillis;
  private long slowerMillis = Long.MIN_VALUE / 2;
  private long stepMillis = Long.MIN_VALUE / 2;
  private volatile boolean strained;
  private volatile int percent = 100;

  /** Safe for any thread. It is 0 while the node is ejected. */
  public int percent() {
    return percent;
  }

  /** Safe for any thread. */
  public boolean isStrained() {
    return strained;
  }

  void review(Standing standing, ShortPartners partners, long now) {
    boolean partnersAreShort = partners != ShortPartners.NONE;
    boolean ejected = percent == 0;
    if (!standing.callsForCut()) notFarMillis = now;
    if (now - notFarMillis > SURE_MILLIS) {
      backOff(now);
      ejected |=
          standing == Standing.FAULTY || (standing == Standing.FAR_SLOWER && !partnersAreShort);
    }
    if (strained && standing != Standing.WELL) slowerMillis = now;
    if (now - slowerMillis >= WELL_MILLIS) recover(partners, now);
    percent = ejected && strained ? 0 : 100 * quarters / FULL;
    Invariant.check(percent > 0 || strained || !partnersAreShort, "a needed node is ejected");
  }

  private void backOff(long now) {
    if (!strained) {
      boolean relapse = quarters < FULL || now - stepMillis < RELAPSE_MILLIS;
      probationMillis =
          relapse
              ? Math.min(PROBATION_GROWTH * probationMillis, MOST_PROBATION_MILLIS)
              : WELL_MILLIS;
    } else if (now - stepMillis < STEP_MILLIS) {
      return;
    }
    strained = true;
    quarters = Math.max(0, quarters - 1);
    stepMillis = now;
  }

  private void recover(ShortPartners partners, long now) {
    strained = false;
    // Shares count only beside each other. If all stayed low, the only cut left would be to
    // nothing.
    boolean mayGrow = partners == ShortPartners.ALL || now - slowerMillis >= probationMillis;
    boolean due = mayGrow && now - stepMillis >= STEP_MILLIS;
    if ((due && quarters < FULL) || (partners != ShortPartners.NONE && quarters == 0)) {
      quarters++;
      stepMillis = now;
    }
  }
}
