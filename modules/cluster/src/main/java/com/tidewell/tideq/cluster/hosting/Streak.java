package com.tidewell.tideq.cluster.hosting;

/** For how long a condition has held at every tick. */
final class Streak {
  private boolean holds;
  private long sinceMillis;

  /** Gives -1 if it does not hold. */
  long update(boolean condition, long now) {
    if (!holds) sinceMillis = now;
    holds = condition;
    return holds ? now - sinceMillis : -1;
  }
}
