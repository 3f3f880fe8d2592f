package com.tidewell.tideq.server.cli;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.base.ClusterVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "status",
    description = "Show the nodes and shards, what is wrong with them, and what to do.")
final class StatusCommand extends Subcommand implements Callable<Integer> {
  private static final int SHARDS_SHOWN = 20;
  private static final int HANDSHAKES_AT_ONCE = 128;

  @Option(
      names = "--all",
      description =
          "List every shard's leaders, replicas and lag, not only those in trouble or on the move.")
  private boolean all;

  @Option(names = "--check", description = "Exit with 1 if there is a problem.")
  private boolean check;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    var status = UpgradedNodes.of(tideq()).status();
    for (String problem : unfitCertificates(status))
      status.withArrayProperty("problems").add(problem);
    // The verdict comes last, where it stays on the screen.
    output.print(
        status,
        _ ->
            shards(status)
                + nodes(status)
                + progress(status)
                + backup(status)
                + busyQueues(status)
                + "\n\n"
                + verdict(status));
    return check && !status.path("problems").isEmpty() ? 1 : 0;
  }

  /** Peers check a node's ID and not its host, so only a client can see this. */
  private List<String> unfitCertificates(JsonNode status) {
    var cluster = tideq().cluster();
    var up = nodesThat(status, node -> node.path("up").asBoolean());
    var context = Suppliers.memoize(cluster.trust()::sslContext);
    return cluster.nodes().stream()
        .filter(node -> up.contains(node.id()) && "https".equals(node.endpoint().getScheme()))
        .gather(
            Gatherers.mapConcurrent(
                HANDSHAKES_AT_ONCE,
                node ->
                    Optional.of(node)
                        .filter(_ -> ShownCertificate.lacksHost(context.get(), node.endpoint()))))
        .flatMap(Optional::stream)
        .map(node ->
            "Clients cannot call node %d: its certificate does not name %s. Run 'tideq certificates renew %d', or replace its certificateFile."
                .formatted(node.id(), node.endpoint().getHost(), node.id()))
        .toList();
  }

  private static String verdict(JsonNode status) {
    var findings =
        Stream.concat(
                status.path("problems").valueStream().map(JsonNode::asString),
                status.path("warnings").valueStream().map(each -> "Warning: " + each.asString()))
            .toList();
    if (!findings.isEmpty()) return String.join("\n", findings);
    return "All is well: %s up, and %s led and up to date."
        .formatted(
            Terminal.counted(status.path("nodes").size(), "node"),
            Terminal.counted(status.path("shards").size(), "shard"));
  }

  private static Table nodes(JsonNode status) {
    var led = HashMultiset.<Integer>create();
    status.path("shards").forEach(shard -> led.add(shard.at("/state/leader").asInt()));
    var table =
        new Table("NODE", "ENDPOINT", "STATE", "SHARDS LED", "DISK USED", "DISK FREE", "VERSION");
    for (var node : status.path("nodes")) {
      table.row(
          node.path("id"),
          node.path("endpoint").asString(),
          node.path("up").asBoolean() ? "up" : "DOWN",
          led.count(node.path("id").asInt()),
          bytes(node.at("/vitals/diskUsedBytes")),
          bytes(node.at("/vitals/diskRoomBytes")),
          version(node));
    }
    return table;
  }

  private static String backup(JsonNode status) {
    var age =
        status
            .path("nodes")
            .valueStream()
            .map(node -> node.path("vitals").path(NodeStatus.BACKUP_AGE))
            .filter(JsonNode::isNumber)
            .mapToLong(JsonNode::asLong)
            .min();
    if (age.isEmpty()) return "";
    String problem = status.path("backupProblem").asString("");
    boolean hasCut =
        !nodesThat(status, node -> node.path("vitals").path(NodeStatus.BACKUP_HAS_CUT).asInt(0) > 0)
            .isEmpty();
    return (hasCut
                ? "\n\nThe backup's age is %s."
                : "\n\nThe backup began %s ago, and has no cut yet.")
            .formatted(Terminal.age(age.getAsLong()))
        + (problem.isEmpty() ? "" : " Its last attempt at a cut failed: " + problem);
  }

  private static String progress(JsonNode status) {
    var lines = new StringBuilder();
    for (var node : status.path("nodes")) {
      lines.append(progress(node, "fill", "fetching the messages of its new replicas"));
      lines.append(progress(node, "cold", "moving old messages to cold files"));
    }
    return lines.toString();
  }

  private static String progress(JsonNode node, String vital, String work) {
    var left = node.path("vitals").path(vital + "BytesLeft");
    if (left.isMissingNode()) return "";
    long seconds = node.path("vitals").path(vital + "SecondsLeft").asLong(0);
    return "\nNode %d is %s: %s to go%s."
        .formatted(
            node.path("id").asInt(),
            work,
            bytes(left),
            seconds == 0 ? "" : ", in about " + Terminal.age(seconds));
  }

  private static String version(JsonNode node) {
    int version = node.path("version").asInt(0);
    int build = node.path("buildVersion").asInt(0);
    if (version == 0) return "-";
    return (version == ClusterVersion.NONE ? "none" : version)
        + (build > version ? " (ready for " + build + ")" : "");
  }

  private static String bytes(JsonNode count) {
    return count.isMissingNode() ? "-" : Terminal.bytes(count.asLong());
  }

  private String shards(JsonNode status) {
    var catalog = JsonMapper.shared().createObjectNode().put("shard", "catalog");
    catalog
        .put("urgency", status.at("/catalog/urgency").asInt())
        .set("state", status.path("catalog"));
    var every = Stream.concat(Stream.of(catalog), status.path("shards").valueStream());
    var shards =
        (all
                ? every
                : every
                    .filter(shard -> urgency(shard) > 0)
                    .sorted(Comparator.comparingInt(shard -> -urgency(shard))))
            .toList();
    var down = nodesThat(status, node -> !node.path("up").asBoolean());
    var full = nodesThat(status, node -> node.at("/vitals/diskFull").asInt(0) > 0);
    if (shards.isEmpty()) return "";
    int shown = all ? shards.size() : Math.min(shards.size(), SHARDS_SHOWN);
    var table = new Table("SHARD", "STREAM (* leads)", "STATE", "MOVE");
    for (var shard : shards.subList(0, shown))
      table.row(
          shard.path("shard").asString(),
          group(shard.path("stream"), down, full),
          group(shard.path("state"), down, full),
          move(shard));
    return table
        + (shown < shards.size() ? "\nand " + (shards.size() - shown) + " more: see --all" : "")
        + "\n\n";
  }

  private static Set<Integer> nodesThat(JsonNode status, Predicate<JsonNode> test) {
    return status
        .path("nodes")
        .valueStream()
        .filter(test)
        .map(node -> node.path("id").asInt())
        .collect(Collectors.toSet());
  }

  private static int urgency(JsonNode shard) {
    return shard.path("urgency").asInt();
  }

  private static String move(JsonNode shard) {
    int leaving = shard.path("leaving").asInt(0);
    int joining = shard.path("joining").asInt(0);
    return ((leaving == 0 ? "" : "from " + leaving) + (joining == 0 ? "" : " to " + joining))
        .strip();
  }

  private static String busyQueues(JsonNode status) {
    if (status.path("busyQueues").isEmpty()) return "";
    var table = new Table("QUEUE TO WIDEN", "SENDS/S", "WIDTH", "ADVISED");
    for (var queue : status.path("busyQueues")) {
      table.row(
          queue.path("tenant").asString() + "/" + queue.path("name").asString(),
          queue.path("sendsPerSecond"),
          queue.path("width"),
          queue.path("advisedWidth"));
    }
    return "\n\n" + table;
  }

  private static String group(JsonNode group, Set<Integer> down, Set<Integer> full) {
    if (group.isMissingNode()) return "";
    int leader = group.path("leader").asInt();
    var replicas =
        group
            .path("replicas")
            .valueStream()
            .map(replica ->
                down.contains(replica.path("node").asInt())
                    ? replica.path("node") + "(down)" + vote(replica)
                    : replica(replica, leader, full));
    return (leader == 0 ? "NO LEADER " : "") + replicas.collect(Collectors.joining(" "));
  }

  private static String vote(JsonNode replica) {
    return replica.path("learner").asBoolean(false) ? "(no vote)" : "";
  }

  private static String replica(JsonNode replica, int leader, Set<Integer> full) {
    int node = replica.path("node").asInt();
    long lag = replica.path("lag").asLong();
    long missing = replica.path("missingBodies").asLong();
    var leftOut = full.contains(node) ? "(no room)" : "(cut off)";
    return node
        + (node == leader ? "*" : "")
        + (lag > 0 ? "(lag " + lag + ")" : "")
        + vote(replica)
        + (replica.path("suspect").asBoolean() ? "(suspect)" : "")
        + (replica.path("cutOff").asBoolean(false) ? leftOut : "")
        + (missing > 0 ? "(lacks " + missing + ")" : "");
  }
}
