package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.api.Refusal;
import org.jspecify.annotations.Nullable;

/** Knows where an accepted loss may have taken the key of a send that lives on elsewhere. */
@FunctionalInterface
public interface LostSends {
  /**
   * What a send with that attempt tag is told unless its key is found. Mostly null: it is stored.
   */
  @Nullable Refusal unlessFound(long subject, long attempt);
}
