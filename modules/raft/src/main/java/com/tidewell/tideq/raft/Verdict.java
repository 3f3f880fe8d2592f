package com.tidewell.tideq.raft;

import java.util.List;

/**
 * How the replicas' pages compared with the leader's at one entry.
 *
 * @param index the entry, or 0 if the comparison could not be made, or was cut short
 * @param equal the members whose pages equal the leader's, with the leader itself
 * @param unchecked the members that gave no hash
 */
public record Verdict(
    long index, List<Integer> equal, List<Integer> different, List<Integer> unchecked) {
  /** True only if every member was compared, and none differed. */
  public boolean allEqual() {
    return !equal.isEmpty() && different.isEmpty() && unchecked.isEmpty();
  }
}
