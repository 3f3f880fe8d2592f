package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one route's calls: their own bytes, and what they pin of their callers'. The latter
 * is rationed only while the shard stalls.
 */
final class RouteMemory {
  /** Longer than most syncs and collections. */
  private static final long SHORT_STALL_MILLIS = 50;

  private static final int USUAL_TIMES = 8;

  private final Budget budget;
  private final Holdings holdings;
  private final Responsiveness shard;
  private long bytes;
  private long pinnedBytes;
  private boolean rationed;

  RouteMemory(Budget budget, Holdings holdings, Responsiveness shard) {
    this.budget = budget;
    this.holdings = holdings;
    this.shard = shard;
  }

  /** Charges the call to the budgets, or says why not. */
  @Nullable Refusal reserve(PendingCall call, boolean isAlone) {
    // One call may always wait, or nothing would show that a stall is over.
    if (!isAlone && call.pinnedBytes > 0 && !mayPin(call.pinnedBytes))
      return Refusal.NO_ROOM_TO_WAIT;
    if (isOverShare(call) || !budget.take(call.bytes, bytes)) {
      budget.noteShortage(call.startMillis);
      // The cluster's own calls pass their refusals on, perhaps to a node of the last release.
      return call.account == 0 ? Refusal.OVERLOADED : Refusal.NO_MEMORY;
    }
    bytes += call.bytes;
    pin(call.pinnedBytes);
    holdings.add(call);
    return null;
  }

  void release(PendingCall call) {
    holdings.remove(call);
    bytes -= call.bytes;
    pin(-call.pinnedBytes);
    budget.giveBack(call.bytes);
  }

  /**
   * For how long a silent shard keeps its memory: only briefly, once calls have lacked some. One
   * that is always slow is not called silent for that.
   */
  long patienceMillis(long now) {
    if (!budget.hasBeenShortSince(now - STALL_MILLIS)) return STALL_MILLIS;
    return Math.clamp(USUAL_TIMES * shard.usualMillis(), SHORT_STALL_MILLIS, STALL_MILLIS);
  }

  boolean isRationed() {
    return rationed;
  }

  void setRationed(boolean stalled) {
    if (stalled != rationed) budget.addStalled(stalled ? pinnedBytes : -pinnedBytes);
    rationed = stalled;
  }

  boolean mayPin(long moreBytes) {
    return !rationed || budget.hasRoomForStalled(moreBytes);
  }

  /** Calls that wait out an outage have a budget of their own. */
  private boolean isOverShare(PendingCall call) {
    return holdings.isOverShare(call) && shard.hasServedSince(call.startMillis - STALL_MILLIS);
  }

  /** Gives back if negative. */
  private void pin(long moreBytes) {
    pinnedBytes += moreBytes;
    if (rationed) budget.addStalled(moreBytes);
  }
}
