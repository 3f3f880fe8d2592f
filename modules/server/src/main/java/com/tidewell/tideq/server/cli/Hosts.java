package com.tidewell.tideq.server.cli;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The contents of a hosts file: where a new cluster's nodes are to run. */
record Hosts(
    @Nullable Integer plannedNodes,
    @Nullable Integer shards,
    @Nullable Integer cellSize,
    @Nullable String publicUrl,
    boolean behindTlsProxy,
    List<Host> nodes) {
  static final int DEFAULT_PORT = 9324;
  static final int PEER_PORT_OFFSET = 1000;

  private static final int MAX_PORT = 65_535;
  private static final String LOOPBACK = "127.0.0.1";

  /**
   * One node. Several may share a host.
   *
   * @param machine which nodes fail together, if not just those with the same host
   */
  record Host(
      String host,
      @Nullable Integer port,
      @Nullable Integer peerPort,
      @Nullable String zone,
      @Nullable String machine,
      @Nullable Integer memoryMb,
      @Nullable Integer threads,
      @Nullable Long maxDiskMb) {
    Host {
      UserException.require(host != null && !host.isBlank(), "each node needs a host");
      UserException.require(
          InetAddresses.isInetAddress(host) || host.matches("[A-Za-z0-9][A-Za-z0-9.-]*"),
          "host must be a name or an IP address, without a port, not '" + host + "'");
      UserException.require(
          zone == null || zone.matches("\\w([\\w. -]*\\w)?"),
          "zone must be a plain name, such as eu-west-1a, not '" + zone + "'");
    }

    int clientPort() {
      return checked(Objects.requireNonNullElse(port, DEFAULT_PORT));
    }

    int linkPort() {
      return checked(Objects.requireNonNullElse(peerPort, clientPort() + PEER_PORT_OFFSET));
    }

    /** A loopback node stays private. Any other may be known by an address that it does not own. */
    String listenAddress(int listenPort) {
      return NodeConfig.isLoopback(host) ? address(listenPort) : "0.0.0.0:" + listenPort;
    }

    String address(int atPort) {
      return HostAndPort.fromParts(host, atPort).toString();
    }

    NodeConfig.Member member(int id, boolean https) {
      return new NodeConfig.Member(
          id,
          address(linkPort()),
          (https ? "https://" : "http://") + address(clientPort()),
          zone,
          Objects.requireNonNullElse(machine, host));
    }

    private static int checked(int port) {
      UserException.require(
          port > 0 && port <= MAX_PORT, "port " + port + " is not from 1 to " + MAX_PORT);
      return port;
    }
  }

  Hosts {
    UserException.require(nodes != null && !nodes.isEmpty(), "a cluster needs at least one node");
    UserException.require(
        shards == null || plannedNodes == null, "give shards or plannedNodes, not both");
    if (cellSize != null) NodeConfig.requireCellSize(cellSize);
    var taken = new HashSet<String>();
    for (var node : nodes) {
      for (var address : List.of(node.address(node.clientPort()), node.address(node.linkPort()))) {
        UserException.require(
            taken.add(address), address + " is used twice. Give each node on a host its own port.");
      }
    }
  }

  static Hosts onLoopback(int count, int firstPort) {
    var nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new Host(LOOPBACK, firstPort + i, null, null, null, null, null, null));
    return new Hosts(null, null, null, null, false, nodes.toList());
  }
}
