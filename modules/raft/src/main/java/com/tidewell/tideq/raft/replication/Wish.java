package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.replica.Group;

/**
 * What one lagging member asks for, as long as it goes on asking. That is always a pin. It is a
 * claim on room only for a while, and not once the member has proved to be slower than the traffic.
 * See journal/room-for-catching-up.md.
 */
final class Wish {
  /** It outlasts an election, and a pause of the one that lags. */
  private static final long LAPSE_MILLIS = 10_000;

  /** A member that takes entries is watched for this long at a time. */
  private static final long PERIOD_MILLIS = 10_000;

  private static final long MOST_CLAIM_MILLIS = 180_000;
  private static final long REST_MILLIS = 600_000;

  private record Reading(long tick, long index, long lastIndex, long lagBytes) {}

  private static final Reading GONE = new Reading(0, -1, 0, -1);

  private final Group group;
  private final int peer;
  private Reading periodStart = GONE;
  private long index;
  private long ticks;
  private long askedTick;
  private long restUntilTick;
  private int claimedTicks;
  private boolean mayGain = true;

  Wish(Group group, int peer) {
    this.group = group;
    this.peer = peer;
  }

  long index() {
    return index;
  }

  boolean isClaim() {
    return mayGain && !group.node.slowPeers().contains(peer, group.loop.nowMillis());
  }

  boolean hasLapsed() {
    return ticks - askedTick > group.ticks(LAPSE_MILLIS);
  }

  void tick(boolean areEntriesGone) {
    ticks++;
    if (areEntriesGone) periodStart = GONE;
    if (isClaim() && ++claimedTicks > group.ticks(MOST_CLAIM_MILLIS)) rest();
    if (ticks < restUntilTick) group.node.slowPeers().note(peer, group.loop.nowMillis());
  }

  void renew(long askedIndex, RaftLog log) {
    index = askedIndex;
    askedTick = ticks;
    var now = new Reading(ticks, index, log.lastIndex(), lagBytes(log));
    if (now.lagBytes < 0 || periodStart.lagBytes < 0) {
      // The entries are gone, so a snapshot comes next.
      mayGain = true;
      periodStart = now;
    } else if (index == periodStart.index) {
      // The index stands still while a snapshot is fetched, which says nothing of its pace.
      periodStart = now;
    } else if (ticks - periodStart.tick >= group.ticks(PERIOD_MILLIS)) {
      judge(now);
      periodStart = now;
    }
  }

  private void judge(Reading now) {
    mayGain = now.lagBytes < periodStart.lagBytes;
    long taken = now.index - periodStart.index;
    long written = now.lastIndex - periodStart.lastIndex;
    if (!mayGain && taken < CatchUpThrottle.LEAST_PACE * written) rest();
  }

  private void rest() {
    claimedTicks = 0;
    restUntilTick = ticks + group.ticks(REST_MILLIS);
  }

  /** Negative if the entries are gone. */
  private long lagBytes(RaftLog log) {
    if (index < log.baseIndex()) return -1;
    return index < log.lastIndex() ? log.window().bytesBetween(index, log.lastIndex()) : 0;
  }
}
