package com.tidewell.tideq.simulator.world;

import com.tidewell.tideq.harness.history.Call;
import java.util.TreeMap;

/** When disks were damaged, and when every copy was next seen to be sound. */
public final class Damages {
  /** A receive leaves a message out for so long after it could not be read. */
  private static final long ASIDE_NANOS = 1_000_000_000;

  private final TreeMap<Long, Long> endByStart = new TreeMap<>();

  void add(long nowNanos) {
    endByStart.put(nowNanos, Call.NEVER);
  }

  public void areMended(long nowNanos) {
    endByStart.replaceAll((_, end) -> Math.min(end, nowNanos + ASIDE_NANOS));
  }

  public boolean mayAffect(long sentNanos, Call receive) {
    return endByStart.subMap(sentNanos, receive.endNanos()).values().stream()
        .anyMatch(end -> receive.startNanos() < end);
  }
}
