package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.disk.Mark;

/** What the machine's memory shows of a disk at a start. */
enum Age {
  /** It holds all that the node has promised. */
  CURRENT,
  /**
   * The machine has rebooted, or the disk may last have run elsewhere or under a build with no
   * marks.
   */
  UNKNOWN,
  /** It lacks something that the node has promised. */
  OLD;

  /** A node that was stopped for longer may have run on another machine, and returned. */
  private static final long LONGEST_STOP_MILLIS = 300_000;

  static Age of(BootHistory history, Mark mark, ClusterVersion version) {
    if (!mark.isNeeded()) return CURRENT;
    boolean hasPromised = mark.run() != Mark.NONE && mark.run() != Mark.FORMATTED;
    long last = history.previousBoot();
    // Data with no version may have run under a build that keeps no mark. That may have rebuilt the
    // disk since, or written past it.
    boolean marksAllRuns = version.atLeast(ClusterVersion.V9);
    if (!marksAllRuns && last > mark.nextRun()) return UNKNOWN;
    if (hasPromised && history.rankIfForgotten(new Sighting(mark.run(), mark.address())) != 0)
      return OLD;
    if (mark.stoppedMillis() > LONGEST_STOP_MILLIS) return UNKNOWN;
    return marksAllRuns && (last == mark.run() || last == mark.nextRun()) ? CURRENT : UNKNOWN;
  }
}
