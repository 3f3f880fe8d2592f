package com.tidewell.tideq.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.tidewell.tideq.simulator.world.Trace;
import org.slf4j.LoggerFactory;

/** Puts what the nodes log into a trace, at its simulated time. It serves one run per process. */
final class NodeLog extends AppenderBase<ILoggingEvent> {
  private final Trace trace;

  private NodeLog(Trace trace) {
    this.trace = trace;
  }

  static void routeTo(Trace trace) {
    var appender = new NodeLog(trace);
    appender.start();
    var logger = (Logger) LoggerFactory.getLogger("com.tidewell");
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
  }

  @Override
  protected void append(ILoggingEvent event) {
    trace.say("log", "%s", event.getFormattedMessage());
  }
}
