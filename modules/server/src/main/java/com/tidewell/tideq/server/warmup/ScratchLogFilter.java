package com.tidewell.tideq.server.warmup;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** Drops the scratch cluster's log and audit lines, which would pass for the real node's. */
public final class ScratchLogFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    return Rehearsal.THREADS.equals(Thread.currentThread().getThreadGroup())
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
