package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.load.Status;
import com.tidewell.tideq.harness.rig.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Watches the servers' side of a trial: who leads, what they log, and the CPU time of all involved.
 */
final class Observer implements AutoCloseable {
  private static final Pattern ACCUSATION =
      Pattern.compile("finds (?:that )?its leader, node (\\d+), (?:silent|gets nowhere)");

  private final NavigableMap<Long, Status> statuses = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, String> cpu = new ConcurrentSkipListMap<>();
  private final Map<ProcessHandle, Long> cpuMillis = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().factory());
  private final Stage stage;
  private final List<Integer> healthy;
  private final long earlierAccusations;

  Observer(Stage stage, List<Integer> faulty) throws IOException {
    this.stage = stage;
    healthy = stage.wire.nodes().stream().filter(node -> !faulty.contains(node)).toList();
    earlierAccusations = loggedAccusations();
    var _ = timer.scheduleWithFixedDelay(this::askStatus, 0, 1, TimeUnit.SECONDS);
    var _ = timer.scheduleAtFixedRate(this::readCpu, 0, 1, TimeUnit.SECONDS);
  }

  private void askStatus() {
    healthy.stream()
        .flatMap(node -> stage.admin.statusFrom(node).stream())
        .findFirst()
        .ifPresent(status -> statuses.put(System.currentTimeMillis(), status));
  }

  private void readCpu() {
    boolean first = cpuMillis.isEmpty();
    var line = new StringBuilder();
    for (NodeProcess node : stage.cluster.nodes()) {
      line.append("%3d ".formatted(percentOfCore(node.handle().stream())));
    }
    line.append(
        "| %3d %3d %3d"
            .formatted(
                percentOfCore(stage.cluster.fabric().processes()),
                percentOfCore(stage.generatorProcesses()),
                percentOfCore(stage.balancerProcess())));
    if (!first) cpu.put(System.currentTimeMillis(), line.toString());
  }

  private long percentOfCore(Stream<ProcessHandle> processes) {
    long usedMillis = 0;
    for (ProcessHandle process : processes.toList()) {
      long before = cpuMillis.getOrDefault(process, 0L);
      long now = process.info().totalCpuDuration().map(Duration::toMillis).orElse(before);
      cpuMillis.put(process, now);
      usedMillis += now - before;
    }
    return usedMillis / 10;
  }

  /**
   * Percent of a core for each node, the network, the generators and the balancer, in the second
   * nearest that end.
   */
  String cpuAt(long millis) {
    var entry = cpu.floorEntry(millis + 500);
    return entry == null ? "" : entry.getValue();
  }

  /** How many shards each node led then. */
  List<Long> leadsAt(long millis) {
    var entry = statuses.floorEntry(millis);
    List<Status.Shard> shards = entry == null ? List.of() : entry.getValue().shards();
    return stage.wire.nodes().stream()
        .map(node -> shards.stream().filter(shard -> shard.state().leader() == node).count())
        .toList();
  }

  /** The terms begun in all groups, by elections and by hand-overs alike. */
  long newTerms() {
    return terms(statuses.lastEntry().getValue()) - terms(statuses.firstEntry().getValue());
  }

  private static long terms(Status status) {
    return status.groups().stream().mapToLong(Status.Group::term).sum();
  }

  /** How often the node was seen to gain the lead of a shard in that span. */
  int leadsGained(int node, Timeline span) {
    var seen = List.copyOf(statuses.subMap(span.fromMillis(), span.toMillis()).values());
    var leaders = new HashMap<Integer, Integer>();
    int gained = 0;
    for (Status status : seen) {
      for (Status.Shard shard : status.shards()) {
        int leader = shard.state().leader();
        Integer before = leader == 0 ? null : leaders.put(shard.shard(), leader);
        if (leader == node && before != null && before != node) gained++;
      }
    }
    return gained;
  }

  long shardsMoved() {
    return statuses.values().stream()
        .flatMap(status -> status.shards().stream())
        .filter(shard -> shard.joining() != 0)
        .map(Status.Shard::shard)
        .distinct()
        .count();
  }

  /** How often a replica on a healthy node set out to depose a leader on another. */
  long accusations() throws IOException {
    return loggedAccusations() - earlierAccusations;
  }

  private long loggedAccusations() throws IOException {
    long count = 0;
    for (int node : healthy) {
      count +=
          ACCUSATION
              .matcher(Files.readString(stage.cluster.node(node).log()))
              .results()
              .filter(found -> healthy.contains(Integer.valueOf(found.group(1))))
              .count();
    }
    return count;
  }

  @Override
  public void close() {
    timer.close();
  }
}
