package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.server.BackupRuntime;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the nodes of a restored cluster go. Each keeps its ID, and the names of its zone and its
 * machine, since the placement goes by those.
 *
 * @param founding with the founders at their new addresses
 * @param hosts by node
 * @param joined the nodes that are no founders, at their new addresses
 */
record NewSite(
    Founding founding, SortedMap<Integer, Hosts.Host> hosts, List<NodeConfig.Member> joined) {
  /**
   * The nodes take the hosts in the order of their IDs.
   *
   * @param taken further addresses of the old site
   * @param isRehearsal whether that serves on, so that nothing here may lead to it
   */
  static NewSite of(
      Founding old,
      Collection<Member> changed,
      Hosts planned,
      Collection<String> taken,
      boolean isRehearsal) {
    var members = new TreeMap<Integer, Member>();
    old.founders().forEach(founder -> members.put(founder.id(), founder.toFounder().asMember()));
    changed.forEach(member -> members.put(member.id(), member));
    var living =
        members.values().stream().filter(each -> each.role() != Member.Role.REMOVED).toList();
    UserException.require(
        living.size() == planned.nodes().size(),
        "the cut has %s, and the hosts file lists %d. Give each of these a host, in this order: %s"
            .formatted(
                Terminal.counted(living.size(), "node"),
                planned.nodes().size(),
                living.stream().map(NewSite::describe).collect(Collectors.joining(", "))));
    boolean keepsUrl = planned.publicUrl() == null && !isRehearsal;
    boolean isProxied = planned.behindTlsProxy() || (keepsUrl && old.behindTlsProxy());
    var hosts = new TreeMap<Integer, Hosts.Host>();
    var moved = new TreeMap<Integer, NodeConfig.Member>();
    for (var member : living) {
      var host = inPlaceOf(member, planned.nodes().get(hosts.size()));
      boolean https = !isProxied && (old.tlsOnLoopback() || !NodeConfig.isLoopback(host.host()));
      hosts.put(member.id(), host);
      moved.put(member.id(), host.member(member.id(), https));
    }
    var former = new ArrayList<>(taken);
    members.values().forEach(member -> former.addAll(List.of(member.peer(), member.endpoint())));
    var wanted = new ArrayList<String>();
    moved.values().forEach(member -> wanted.addAll(List.of(member.endpoint(), member.peer())));
    if (isRehearsal && old.publicUrl() != null) former.add(old.publicUrl());
    if (isRehearsal && planned.publicUrl() != null) wanted.add(planned.publicUrl());
    requireNewAddresses(former, wanted);
    requireZonesKept(living, planned.nodes());
    var founders = new ArrayList<NodeConfig.Member>();
    for (var founder : old.founders()) {
      String nowhere = nowhereBeside(planned.nodes().getFirst());
      var now = moved.remove(founder.id());
      founders.add(
          new NodeConfig.Member(
              founder.id(),
              now == null ? nowhere : now.peer(),
              now == null ? "http://" + nowhere : now.endpoint(),
              founder.zone(),
              founder.machine()));
    }
    var founding =
        new Founding(
            old.secret(),
            old.shards(),
            old.cellSize(),
            keepsUrl ? old.publicUrl() : planned.publicUrl(),
            old.tlsOnLoopback(),
            isProxied,
            planned.trustedProxies() != null || isRehearsal
                ? planned.trustedProxies()
                : old.trustedProxies(),
            founders,
            old.authority());
    return new NewSite(founding, hosts, List.copyOf(moved.values()));
  }

  NodeConfig config(int node) {
    return founding.config(node, host(node), joined);
  }

  Hosts.Host host(int node) {
    var host = hosts.get(node);
    if (host == null) throw new UserException("the cut has no node " + node);
    return host;
  }

  /** As the backup knows a site. */
  List<String> addresses() {
    return BackupRuntime.siteOf(founding.founders());
  }

  List<NodeConfig.Member> members() {
    return Stream.concat(founding.founders().stream(), joined.stream())
        .filter(member -> hosts.containsKey(member.id()))
        .toList();
  }

  private static Hosts.Host inPlaceOf(Member member, Hosts.Host host) {
    return new Hosts.Host(
        host.host(),
        host.port(),
        host.peerPort(),
        Strings.emptyToNull(member.zone()),
        Strings.emptyToNull(member.machine()),
        host.memoryMb(),
        host.threads(),
        host.maxDiskMb());
  }

  /** Nobody calls a removed founder, but no two sites may give it the same address. */
  private static String nowhereBeside(Hosts.Host host) {
    int hash = Hashing.sha256().hashString(host.address(host.linkPort()), UTF_8).asInt();
    return NodeConfig.isLoopback(host.host())
        ? InetAddresses.fromInteger(127 << 24 | hash >>> 8).getHostAddress() + ":1"
        : "removed-%08x.invalid:1".formatted(hash);
  }

  /** The two sites have one secret, and tell each other apart only by their addresses. */
  private static void requireNewAddresses(Collection<String> old, List<String> wanted) {
    var taken = old.stream().map(NewSite::socketOf).collect(Collectors.toSet());
    for (var address : wanted) {
      UserException.require(
          !taken.contains(socketOf(address)),
          "%s is an address of the old site, whose nodes may serve again. Use another host name, or other ports."
              .formatted(address));
    }
  }

  /** One spelling of what a URL, or a host and port, leads to. */
  private static String socketOf(String address) {
    var url = Endpoints.parse(address.contains("://") ? address : "http://" + address);
    int port = Endpoints.portOf(url);
    String host = CharMatcher.is('.').trimTrailingFrom(Ascii.toLowerCase(url.getHost()));
    return (host.equals("localhost") ? "127.0.0.1" : host) + ":" + port;
  }

  /**
   * Nodes of one old zone must stay together, or a zone's loss could take two replicas of a shard.
   */
  private static void requireZonesKept(List<Member> old, List<Hosts.Host> hosts) {
    var zones = new HashMap<String, String>();
    for (int i = 0; i < old.size(); i++) {
      var zone = hosts.get(i).zone();
      if (zone == null) continue;
      UserException.require(
          zones.computeIfAbsent(old.get(i).zone(), _ -> zone).equals(zone),
          "nodes that shared a zone must share one again. List the hosts for these nodes, in this order: "
              + old.stream().map(NewSite::describe).collect(Collectors.joining(", ")));
    }
  }

  private static String describe(Member member) {
    return member.id() + (member.zone().isEmpty() ? "" : " (" + member.zone() + ")");
  }
}
