package com.tidewell.tideq.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How long each kind of call takes, one at a time, on a cluster that holds a backlog.
 *
 * @param deepestQueue the messages in the queue on which calls were timed
 * @param checks those of the fill
 */
record CallsReport(long messages, long deepestQueue, Map<String, Percentiles> millis, Checks checks)
    implements Report {
  @Override
  public List<String> lines() {
    var lines = new ArrayList<String>();
    lines.add(
        "%,d messages held, %,d in the deepest queue; %s"
            .formatted(messages, deepestQueue, checks.line()));
    lines.add(Percentiles.HEADING);
    millis.forEach((action, percentiles) -> lines.add(percentiles.row(action)));
    return lines;
  }

  @Override
  public boolean passed() {
    return checks.passed();
  }
}
