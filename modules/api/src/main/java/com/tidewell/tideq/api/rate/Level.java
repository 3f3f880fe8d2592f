package com.tidewell.tideq.api.rate;

import java.util.function.IntSupplier;

/** A quota of things that are open at once. Their count is another's, and is read once a round. */
public final class Level extends Allotment {
  private volatile IntSupplier open = () -> 0;
  private volatile int lastQuota = 1;

  Level(long key, Rates rates) {
    super(key, rates);
  }

  public void follow(IntSupplier count) {
    open = count;
  }

  /**
   * How many this node may have. Ask as one opens, unless there are only a {@link Rates#sliceOf
   * slice}.
   */
  public int limit(int quota) {
    if (quota != lastQuota) lastQuota = quota;
    int limit = (int) Math.max(1, Math.round(quota * share()));
    if (open.getAsInt() >= limit) noteRefusal();
    else list();
    return limit;
  }

  @Override
  public long takeSpentNanos(long roundMillis) {
    return roundMillis * NANOS_PER_MILLI * open.getAsInt() / lastQuota;
  }

  @Override
  public void noteReported() {
    if (open.getAsInt() > 0) list();
  }
}
