package com.tidewell.tideq.harness.rig;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A free block of loopback ports. They lie below the range that outgoing connections take, so that
 * a restarted node finds its own still free.
 */
final class Ports implements AutoCloseable {
  /** With more, the ports of the proxies would not fit into a block. */
  static final int MOST_NODES = 9;

  private static final int BLOCK = 100;
  private static final int PEER_OFFSET = 1000;

  private final int base;

  /** Tells other runs that the block is taken, also while its nodes are down. */
  private final ServerSocket reservation;

  private Ports(int base, ServerSocket reservation) {
    this.base = base;
    this.reservation = reservation;
  }

  static Ports reserve() throws IOException {
    String chosen = System.getenv("TIDEQ_FAULTS_PORT");
    var thousands = chosen == null ? List.of(24_000, 26_000) : List.of(Integer.parseInt(chosen));
    for (int thousand : thousands) {
      for (int base = thousand; base < thousand + PEER_OFFSET; base += BLOCK) {
        try {
          var ports = new Ports(base, listen(base + BLOCK - 1));
          if (ports.areFree()) {
            return ports;
          }
          ports.close();
        } catch (IOException _) {
          // Another run has this block.
        }
      }
    }
    throw new IOException("no block of ports is free in the 2,000 from any of " + thousands);
  }

  static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
  }

  private boolean areFree() {
    return IntStream.range(base, base + BLOCK - 1).allMatch(Ports::isFree)
        && IntStream.rangeClosed(1, MOST_NODES).map(this::peer).allMatch(Ports::isFree);
  }

  private static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  int firstClient() {
    return base;
  }

  int peer(int node) {
    return base + PEER_OFFSET + node - 1;
  }

  int proxy(int from, int to) {
    return base + from * MOST_NODES + to;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
