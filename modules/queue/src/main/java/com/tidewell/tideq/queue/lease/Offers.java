package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Messages that stay reserved for a long poll while its gateway finds room for them. Otherwise one
 * large message would send every poll of its queue back for room.
 */
final class Offers {
  /** A few round trips. Then the next poll is told. */
  static final long HOLD_MILLIS = 20;

  private final Loop loop;

  /** What ends each reservation, by the receive's attempt. */
  private final Long2ObjectMap<Runnable> open = new Long2ObjectOpenHashMap<>();

  Offers(Loop loop) {
    this.loop = loop;
  }

  void hold(long attempt, Runnable release) {
    end(attempt);
    open.put(attempt, release);
    loop.schedule(
        HOLD_MILLIS,
        () -> {
          if (open.remove(attempt, release)) release.run();
        });
  }

  void end(long attempt) {
    var release = open.isEmpty() ? null : open.remove(attempt);
    if (release != null) release.run();
  }
}
