package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.harness.load.Protocol;
import java.nio.file.Path;

/**
 * How to run a scenario.
 *
 * @param dir an empty directory, for the nodes, their logs and the history
 * @param small whether to use sizes that suit two cores and a test suite
 * @param seed chooses the faults. Real processes and threads do not replay exactly.
 * @param seconds how long {@code random} and {@code forward} go on making faults
 * @param nodes how many nodes {@code random} has
 */
public record Options(
    Path dir, boolean small, long seed, int seconds, int nodes, Protocol protocol) {
  public Path historyFile() {
    return dir.resolve("history");
  }
}
