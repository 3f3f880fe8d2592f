package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.rpc.Job;

/**
 * Turns the time that a job has left into the catalog's log time, so that a write which waits on
 * its way lapses with its job. It counts from a time that the catalog has reported, and errs early.
 */
final class Deadlines {
  /** A write loses as much of its time as the report is older than its job. */
  private static final long FRESH_MILLIS = 3_000;

  private final Loop loop;
  private LogTime reported = new LogTime(0, 0);
  private long heardMillis;
  private boolean usable;

  Deadlines(Loop loop) {
    this.loop = loop;
  }

  void hear(LogTime time) {
    reported = time;
    heardMillis = loop.clusterClock().nowMillis();
    usable = true;
  }

  /** The catalog may have another leader. */
  void doubt() {
    usable = false;
  }

  boolean suit(Job<?> job) {
    return usable && job.startMillis() - heardMillis <= FRESH_MILLIS;
  }

  LogTime of(Job<?> job) {
    return reported.plus(Math.max(0, job.millisLeftAt(heardMillis)));
  }
}
