package com.tidewell.tideq.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit on open files. A node stops if storage cannot open one, so those who
 * dial it get only a share.
 */
record OpenFiles(int limit) {
  private static final int MOST = 1 << 24;

  /** The JVM alone keeps about a hundred open. */
  private static final int LEAST_KEPT = 512;

  private static final int LEAST_FOR_A_PORT = 32;
  private static final int MOST_IN_TRANSIT = 1_024;

  /** The JVM has raised the soft limit to the hard one by now. */
  static OpenFiles ofThisProcess() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : MOST;
    return new OpenFiles(limit <= 0 ? MOST : (int) Math.min(limit, MOST));
  }

  /** The rest is for storage, the JVM and the peer port. */
  int forClientPort() {
    return Math.max(LEAST_FOR_A_PORT, limit - Math.max(LEAST_KEPT, limit / 4));
  }

  /** Less than the port's share, since a new connection is open before an old one has made room. */
  int clientConnections() {
    return forClientPort() - Math.min(MOST_IN_TRANSIT, forClientPort() / 16);
  }

  /** The page database closes and reopens files beyond these. */
  int forPages() {
    return Math.max(LEAST_KEPT, limit / 4) / 4;
  }

  /** For connections to the peer port that have not yet shown the cluster's secret. */
  int forStrangers() {
    return Math.clamp(limit / 16, LEAST_FOR_A_PORT, 4 * MOST_IN_TRANSIT);
  }
}
