package com.tidewell.tideq.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Loopback ports below the range of outgoing connections. None is given out twice, so a node that a
 * test has killed finds its own still free.
 */
final class FreePorts {
  private static final int PEER_OFFSET = 1_000;

  private static int next = new SplittableRandom().nextInt(12_000, 18_000);

  private FreePorts() {}

  /** The first of a run of client ports that are free, as their peer ports are. */
  static synchronized int take(int count) {
    while (!IntStream.range(next, next + count)
        .allMatch(port -> isFree(port) && isFree(port + PEER_OFFSET))) next++;
    next += count;
    return next - count;
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
