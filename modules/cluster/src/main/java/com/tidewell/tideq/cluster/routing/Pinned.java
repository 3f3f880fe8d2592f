package com.tidewell.tideq.cluster.routing;

/** Their callers' memory that one route's calls pin. It is rationed only while the shard stalls. */
final class Pinned {
  private final Budget budget;
  private long bytes;
  private boolean rationed;

  Pinned(Budget budget) {
    this.budget = budget;
  }

  boolean isRationed() {
    return rationed;
  }

  void setRationed(boolean stalled) {
    if (stalled != rationed) budget.addStalled(stalled ? bytes : -bytes);
    rationed = stalled;
  }

  boolean hasRoomFor(long moreBytes) {
    return !rationed || budget.hasRoomForStalled(moreBytes);
  }

  /** Gives back if negative. */
  void add(long moreBytes) {
    bytes += moreBytes;
    if (rationed) budget.addStalled(moreBytes);
  }
}
