package com.tidewell.tideq.simulator;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How the run of one seed ended.
 *
 * @param failure null if it passed; otherwise it starts with the name of the check that failed
 * @param digest differs between two runs that went differently
 * @param tally how often each kind of call, fault and rare path occurred
 */
record Report(long seed, @Nullable String failure, long digest, SortedMap<String, Long> tally) {
  Report failing(String why) {
    return new Report(seed, why, digest, tally);
  }

  String headline() {
    return "seed %d: %s"
        .formatted(seed, failure == null ? "passed" : failure.lines().findFirst().orElse(""));
  }
}
