package com.tidewell.tideq.server.cli;

import com.google.common.collect.HashMultiset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description = "Show the nodes and shards, what is wrong with them, and what to do.")
final class StatusCommand extends Subcommand implements Callable<Integer> {
  private static final int SHARDS_SHOWN = 20;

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
    var status = tideq().admin("Status", Map.of()).asObject();
    var diagnosis = new Diagnosis(status);
    var problems = diagnosis.problems();
    problems.forEach(status.putArray("problems")::add);
    // The verdict comes last, where it stays on the screen.
    output.print(
        status,
        _ ->
            shards(diagnosis)
                + nodes(status)
                + busyQueues(status)
                + "\n\n"
                + verdict(status, problems));
    return check && !problems.isEmpty() ? 1 : 0;
  }

  private static String verdict(JsonNode status, List<String> problems) {
    if (!problems.isEmpty()) return String.join("\n", problems);
    return "All is well: %s up, and %s led and up to date."
        .formatted(
            Terminal.counted(status.path("nodes").size(), "node"),
            Terminal.counted(status.path("shards").size(), "shard"));
  }

  private static Table nodes(JsonNode status) {
    var led = HashMultiset.<Integer>create();
    status.path("shards").forEach(shard -> led.add(shard.at("/state/leader").asInt()));
    var table = new Table("NODE", "ENDPOINT", "STATE", "SHARDS LED", "DISK USED", "DISK FREE");
    for (var node : status.path("nodes")) {
      table.row(
          node.path("id"),
          node.path("endpoint").asString(),
          node.path("up").asBoolean() ? "up" : "DOWN",
          led.count(node.path("id").asInt()),
          bytes(node.at("/vitals/diskUsedBytes")),
          bytes(node.at("/vitals/diskRoomBytes")));
    }
    return table;
  }

  private static String bytes(JsonNode count) {
    return count.isMissingNode() ? "-" : Terminal.bytes(count.asLong());
  }

  private String shards(Diagnosis diagnosis) {
    var shards = all ? diagnosis.shards() : diagnosis.notableShards();
    if (shards.isEmpty()) return "";
    int shown = all ? shards.size() : Math.min(shards.size(), SHARDS_SHOWN);
    var table = new Table("SHARD", "STREAM (* leads)", "STATE", "MOVE");
    for (var shard : shards.subList(0, shown))
      table.row(
          shard.name(),
          group(shard.stream(), diagnosis),
          group(shard.state(), diagnosis),
          move(shard));
    return table
        + (shown < shards.size() ? "\nand " + (shards.size() - shown) + " more: see --all" : "")
        + "\n\n";
  }

  private static String move(Diagnosis.Shard shard) {
    return ((shard.leaving() == 0 ? "" : "from " + shard.leaving())
            + (shard.joining() == 0 ? "" : " to " + shard.joining()))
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

  private static String group(JsonNode group, Diagnosis diagnosis) {
    if (group.isMissingNode()) return "";
    int leader = group.path("leader").asInt();
    var replicas =
        group
            .path("replicas")
            .valueStream()
            .map(replica ->
                diagnosis.isDown(replica)
                    ? replica.path("node") + "(down)"
                    : replica(replica, leader));
    return (leader == 0 ? "NO LEADER " : "") + replicas.collect(Collectors.joining(" "));
  }

  private static String replica(JsonNode replica, int leader) {
    int node = replica.path("node").asInt();
    long lag = replica.path("lag").asLong();
    long missing = Diagnosis.missingBodies(replica);
    return node
        + (node == leader ? "*" : "")
        + (lag > 0 ? "(lag " + lag + ")" : "")
        + (replica.path("suspect").asBoolean() ? "(suspect)" : "")
        + (missing > 0 ? "(lacks " + missing + ")" : "");
  }
}
