package com.tidewell.tideq.server.cli;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The contents of a hosts file: where a new cluster's nodes are to run. */
record Hosts(
    @Nullable Integer plannedNodes,
    @Nullable Integer shards,
    @Nullable Integer cellSize,
    @Nullable String publicUrl,
    boolean behindTlsProxy,
    @Nullable List<String> trustedProxies,
    List<Host> nodes) {
  static final int DEFAULT_PORT = 9324;
  static final int PEER_PORT_OFFSET = 1000;

  private static final int MAX_PORT = 65_535;
  private static final int MAX_NAME_LENGTH = 253;

  /** By RFC 1123. The last label is never a number, so a mistyped address is no name. */
  private static final Pattern HOST_NAME =
      Pattern.compile(
          "((?!-)[a-z0-9-]{1,63}(?<!-)\\.)*(?![0-9]+\\.?$)(?!-)[a-z0-9-]{1,63}(?<!-)\\.?");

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
      host = canonical(host);
      UserException.require(
          zone == null || zone.matches("\\w([\\w. -]*\\w)?"),
          "zone must be a plain name, such as eu-west-1a, not '" + zone + "'");
      UserException.require(
          machine == null || machine.matches("\\w([\\w.:/ -]*\\w)?"),
          "machine must be a plain name, such as rack4-host2, not '" + machine + "'");
    }

    /** Two spellings of one host must not pass for two machines. */
    private static String canonical(String host) {
      if (host.matches("[0-9A-Fa-f:.]+") && InetAddresses.isInetAddress(host)) {
        var address = InetAddresses.forString(host);
        UserException.require(
            !address.isAnyLocalAddress(), "host must be where others reach it, not " + host);
        return InetAddresses.toAddrString(address);
      }
      UserException.require(
          !host.contains("_"),
          "host '"
              + host
              + "' has an underscore, which URLs and certificates do not allow. Use another name, or its address.");
      String name = Ascii.toLowerCase(host);
      UserException.require(
          name.length() <= MAX_NAME_LENGTH && HOST_NAME.matcher(name).matches() && fitsInUrl(name),
          "host must be a name or an IP address, without a port, not '" + host + "'");
      return name;
    }

    private static boolean fitsInUrl(String name) {
      return URI.create("//" + name).getHost() != null;
    }

    /** A final dot changes how a name is looked up, and not what it names. */
    private String bareHost() {
      return CharMatcher.is('.').trimTrailingFrom(host);
    }

    String machineName() {
      return Objects.requireNonNullElse(machine, bareHost());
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
          machineName());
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
      for (int port : List.of(node.clientPort(), node.linkPort())) {
        var address = HostAndPort.fromParts(node.bareHost(), port).toString();
        UserException.require(
            taken.add(address), address + " is used twice. Give each node on a host its own port.");
      }
    }
  }

  /** A second spelling of one zone or machine would put two replicas where they fail together. */
  static void requireOneSpelling(String kind, @Nullable String known, @Nullable String given) {
    UserException.require(
        known == null || known.equals(given) || !known.equalsIgnoreCase(given),
        "%ss '%s' and '%s' differ only in case".formatted(kind, known, given));
  }

  static Hosts onLoopback(int count, int firstPort) {
    var nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new Host(LOOPBACK, firstPort + i, null, null, null, null, null, null));
    return new Hosts(null, null, null, null, false, null, nodes.toList());
  }
}
