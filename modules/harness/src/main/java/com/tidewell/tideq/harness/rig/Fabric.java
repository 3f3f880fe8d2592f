package com.tidewell.tideq.harness.rig;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * A routed network of three zones, whose faults act on packets and so hit clients too. Each node
 * has a network namespace. This process's own must be new: it is the router, and holds the clients.
 *
 * <p>Routing rules send a packet through at most one {@code delay-line.c}: a fault's, if either of
 * its ends has one, or else its zone's, if it is bound for another.
 */
public final class Fabric implements AutoCloseable {
  public static final int ZONES = 3;
  public static final String ROUTER = "10.0.0.1";

  /** Both ends of every link have it, so that no fault can fail an ARP request and be noticed. */
  private static final String HARDWARE = "address 02:00:00:00:00:01 arp off mtu 9000";

  /**
   * What befalls each packet, in either direction.
   *
   * @param megabits the limit on both directions together, or 0 for none
   */
  public record Conditions(int delayMicros, double lossPercent, int megabits) {
    public static final Conditions CUT = new Conditions(0, 100, 0);
  }

  private final List<Process> namespaces = new ArrayList<>();
  private final List<Process> lines = new CopyOnWriteArrayList<>();
  private final List<String> faultRules = new ArrayList<>();
  private final Path program;
  private final ZonedCluster.Seating seating;
  private final Report report;

  Fabric(int nodes, int roundTripMicros, ZonedCluster.Seating seating, Path dir, Report report)
      throws IOException {
    this.seating = seating;
    this.report = report;
    Preconditions.checkState(
        Commands.run("ip", "-o", "link", "show", "up").isBlank(),
        "this needs a new network namespace");
    program = dir.resolve("delay-line");
    Commands.compile("delay-line.c", program);
    shell(
        """
        cd /proc/sys/net/ipv4
        echo 1 >ip_forward; echo 0 >conf/all/rp_filter; echo 0 >conf/default/rp_filter
        echo 1 >conf/all/accept_local; echo 1 >tcp_tw_reuse; echo 11000 65000 >ip_local_port_range
        echo 0 >ip_early_demux # It would drop what a line is to carry to a client.
        ip link set lo up; ip address add %s dev lo
        ip rule add pref 100 lookup local; ip rule delete pref 0
        """
            .formatted(ROUTER));
    for (int node = 1; node <= nodes; node++) {
      plugIn(node);
    }
    for (int core = 0; core < seating.network().count(); core++) {
      addLine(new Conditions(roundTripMicros / 2, 0, 0), seating.network());
    }
    for (int zone = 1; zone <= ZONES && roundTripMicros > 0; zone++) {
      int table = zone % lines.size() + 1;
      for (int other = 1; other <= ZONES; other++) {
        if (other == zone) continue;
        shell(
            "ip rule add pref 30 from 10.0.%d.0/24 to 10.0.%d.0/24 lookup %d"
                .formatted(zone, other, table));
      }
    }
  }

  public static int zoneOf(int node) {
    return (node - 1) % ZONES + 1;
  }

  public static String addressOf(int node) {
    return "10.0.%d.%d".formatted(zoneOf(node), node);
  }

  private void plugIn(int node) throws IOException {
    Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
    if (holder.getInputStream().read() < 0) throw new IOException("cannot make a namespace");
    namespaces.add(holder);
    shell(
        """
        ip link add node%1$d %2$s up type veth peer name eth0 %2$s netns %3$d
        ip route add %4$s dev node%1$d src %5$s
        nsenter -t %3$d -n sh -ec 'ip link set lo up; ip link set eth0 up
          ip address add %4$s dev eth0; ip route add default dev eth0'
        """
            .formatted(node, HARDWARE, holder.pid(), addressOf(node), ROUTER));
  }

  /** What to put before a command so that it runs at that node's address. */
  List<String> enter(int node) {
    return List.of("nsenter", "-t", Long.toString(namespaces.get(node - 1).pid()), "-n");
  }

  /** Returns the routing table that leads into the new line. */
  @CanIgnoreReturnValue
  private int addLine(Conditions conditions, Cores cores) throws IOException {
    int table = lines.size() + 1;
    String device = "line" + table;
    shell(
        """
        ip tuntap add %1$s mode tun vnet_hdr; ip link set %1$s mtu 9000 txqueuelen 20000 up
        ip route add default dev %1$s src %3$s table %2$d; ip rule add pref 10 iif %1$s goto 100
        """
            .formatted(device, table, ROUTER));
    if (conditions.megabits() > 0) {
      shell(
          "tc qdisc add dev %s root tbf rate %dmbit burst 128k latency 100ms"
              .formatted(device, conditions.megabits()));
    }
    var command = new ArrayList<>(cores.pin());
    Stream.of(program, device, conditions.delayMicros(), conditions.lossPercent())
        .forEach(word -> command.add(word.toString()));
    lines.add(new ProcessBuilder(command).inheritIO().start());
    shell(
        "timeout 10 sh -c 'until ip link show %s | grep -q LOWER_UP; do sleep 0.01; done'"
            .formatted(device));
    return table;
  }

  /** Applies to all that these nodes exchange with anyone else. */
  public void impair(List<Integer> nodes, Conditions conditions) throws IOException {
    // On the network's cores it would slow every other link too.
    int table = addLine(conditions, seating.clients());
    var rules = new ArrayList<String>();
    for (int node : nodes) {
      for (int other : nodes) {
        rules.add("pref 15 from %s to %s goto 100".formatted(addressOf(node), addressOf(other)));
      }
      rules.add("pref 20 from %s lookup %d".formatted(addressOf(node), table));
      rules.add("pref 20 to %s lookup %d".formatted(addressOf(node), table));
    }
    report.say("give the network of %s %s", nodes, conditions);
    changeRules("add", rules);
    faultRules.addAll(rules);
  }

  public void mend() throws IOException {
    report.say("mend the network");
    changeRules("delete", faultRules);
    faultRules.clear();
  }

  private void changeRules(String verb, List<String> rules) throws IOException {
    Path batch = program.resolveSibling("rules");
    Files.write(batch, Lists.transform(rules, rule -> "rule " + verb + " " + rule));
    Commands.run("ip", "-batch", batch);
  }

  public Stream<ProcessHandle> processes() {
    return lines.stream().map(Process::toHandle);
  }

  private static void shell(String script) throws IOException {
    Commands.run("sh", "-ec", script);
  }

  @Override
  public void close() {
    lines.forEach(Commands::kill);
    namespaces.forEach(Commands::kill);
  }
}
