package com.tidewell.tideq.base;

import java.util.HashMap;
import java.util.Map;

/** How many bytes of a budget each holder has, and whether {@link FairShare} allows it more. */
public final class Shares {
  private final long limitBytes;
  private final Map<Long, Long> byHolder = new HashMap<>();
  private long usedBytes;

  public Shares(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  public long heldBy(long holder) {
    return byHolder.getOrDefault(holder, 0L);
  }

  public boolean admits(long holder, long moreBytes) {
    return FairShare.admits(heldBy(holder) + moreBytes, usedBytes + moreBytes, limitBytes);
  }

  /** Gives back if negative. */
  public void add(long holder, long bytes) {
    usedBytes += bytes;
    long held = heldBy(holder) + bytes;
    if (held == 0) byHolder.remove(holder);
    else byHolder.put(holder, held);
  }
}
