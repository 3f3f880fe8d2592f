package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.replica.Group;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds new entries to a little less than a lagging follower takes, so that it gains on them.
 *
 * <p>A follower with the same disk and links as the others can never gain on a load that saturates
 * those. Under any other load it lags because it is slower, and is left behind: what was held back
 * for it would only pile up in front of a group that has room. So is one that is much slower.
 */
final class CatchUpThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpThrottle.class);

  /** A follower is watched for this long at a time, so a short lag holds nothing back. */
  private static final int PERIOD_SECONDS = 5;

  /** New entries may come at this share of the follower's pace. */
  private static final double NEW_SHARE = 0.8;

  /** The least that a follower must take, as a share of the group's usual pace. */
  static final double LEAST_PACE = 0.75;

  private final int group;
  private final int follower;
  private final int periodTicks;
  private int ticks;
  private long lastAtStart;
  private long syncedAtStart;

  /** What the group wrote in the latest period in which nothing was held back. */
  private long usualEntries;

  /** Whether it was at its own limit for most of that period. */
  private boolean isUsuallyFull;

  private int fullTicks;
  private boolean heldBack;
  private double entriesPerTick = Double.POSITIVE_INFINITY;
  private double limitIndex = Double.POSITIVE_INFINITY;

  CatchUpThrottle(Group group, int follower) {
    this.group = group.id;
    this.follower = follower;
    periodTicks = group.ticks(1000L * PERIOD_SECONDS);
  }

  /** Whether the leader's log may grow past that index now. */
  boolean admitsAfter(long lastIndex) {
    if (lastIndex < limitIndex) return true;
    heldBack = true;
    return false;
  }

  /**
   * @param backlog the committed entries that wait to be sent to a follower that is being fed
   * @param isFull whether the group has been at its own limit in this tick
   */
  void tick(long lastIndex, long syncedIndex, long backlog, boolean isFull) {
    if (isFull) fullTicks++;
    if (backlog <= 0 || syncedIndex == 0) {
      ticks = 0;
      heldBack = false;
      entriesPerTick = Double.POSITIVE_INFINITY;
    } else if (ticks++ % periodTicks == 0) {
      if (ticks > 1) judge(lastIndex - lastAtStart, syncedIndex - syncedAtStart, backlog);
      lastAtStart = lastIndex;
      syncedAtStart = syncedIndex;
      fullTicks = 0;
    }
    limitIndex = Math.min(limitIndex, (double) lastIndex) + entriesPerTick;
  }

  private void judge(long written, long taken, long backlog) {
    if (heldBack)
      LOG.info(
          "Group {} has held new entries back for node {}, which lacks {}: {} came in {} s, where {} were usual, and it took {}",
          group,
          follower,
          backlog,
          written,
          PERIOD_SECONDS,
          usualEntries,
          taken);
    else {
      usualEntries = written;
      isUsuallyFull = 2 * fullTicks > periodTicks;
    }
    boolean farBehind = heldBack || backlog > usualEntries / PERIOD_SECONDS;
    boolean withinReach = usualEntries > 0 && taken >= LEAST_PACE * usualEntries;
    // A limit above the mean pace would still hold back every burst.
    boolean gainsUnaided = !heldBack && NEW_SHARE * taken >= written;
    entriesPerTick =
        isUsuallyFull && farBehind && withinReach && !gainsUnaided
            ? NEW_SHARE * taken / periodTicks
            : Double.POSITIVE_INFINITY;
    heldBack = false;
  }
}
