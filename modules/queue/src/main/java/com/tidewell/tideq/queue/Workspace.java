package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.queue.call.Sends;
import com.tidewell.tideq.queue.lease.LeaseWorkspace;
import com.tidewell.tideq.queue.search.SearchLine;

/**
 * The memory that operations use again and again. All engines on a loop share one: a single shard
 * gets a call too seldom to keep its own in the processor's cache. The pools keep only what has
 * been in use at once, up to the limit for spares.
 */
public final class Workspace {
  private static final int MAX_SPARES = 4096;

  /** About what one slot of each pool takes together. */
  private static final int SLOTS_BYTES = 1200;

  final Sends sends;
  final LeaseWorkspace leases;
  public final SearchLine searches;

  /** It is filled and read within one step, which calls no other operation. */
  final CallHead head = new CallHead();

  public Workspace(long spareBytes, Matcher matcher) {
    int spares = (int) Math.min(MAX_SPARES, spareBytes / 2 / SLOTS_BYTES);
    var bodies = new ArrayPool(spareBytes - (long) spares * SLOTS_BYTES);
    sends = new Sends(spares);
    leases = new LeaseWorkspace(spares, bodies, matcher);
    searches = new SearchLine(matcher);
  }
}
