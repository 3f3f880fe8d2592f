package com.tidewell.tideq.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit on open files. A node stops if storage cannot open one, so those who
 * dial it get only a share.
 *
 * @param links the most that the other members can have open to this node
 */
record OpenFiles(int limit, int links) {
  private static final int MOST = 1 << 24;

  private static final int LEAST_KEPT = 512;

  /** The JVM alone keeps about a hundred open. */
  private static final int FOR_JVM_AND_LOG = 256;

  private static final int LEAST_FOR_A_PORT = 32;
  private static final int MOST_IN_TRANSIT = 1_024;

  /** The JVM has raised the soft limit to the hard one by now. */
  static OpenFiles ofThisProcess() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : MOST;
    return new OpenFiles(limit <= 0 ? MOST : (int) Math.min(limit, MOST), 0);
  }

  /** Each pair of loops has a bulk link and an urgent one. */
  OpenFiles withPeers(int peers, int loops) {
    return new OpenFiles(limit, 2 * peers * loops);
  }

  /** The rest is for storage, the JVM and the peer port. */
  int forClientPort() {
    // Links are opened only as needed, so in a large cluster most never are.
    int needed = FOR_JVM_AND_LOG + forPages() + forStrangers() + Math.min(links, limit / 2);
    return Math.max(LEAST_FOR_A_PORT, limit - Math.max(needed, Math.max(LEAST_KEPT, limit / 4)));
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
