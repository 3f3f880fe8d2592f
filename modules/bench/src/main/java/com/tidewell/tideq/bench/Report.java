package com.tidewell.tideq.bench;

import java.util.List;

/** A benchmark's result. Its components are the members that {@code --json} prints. */
sealed interface Report permits LoadReport, IdleReport, CallsReport, TopicReport, CountReport {
  /** The result for a person to read. */
  List<String> lines();

  /** Whether every check held. */
  boolean passed();
}
