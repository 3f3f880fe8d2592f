package com.tidewell.tideq.server.cli;

import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description = "Show the nodes, and each shard's leaders, replicas and lag.")
final class StatusCommand extends Subcommand implements Runnable {
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    output.print(
        tideq().admin("Status", Map.of()),
        status -> nodes(status) + "\n\n" + groups(status) + busyQueues(status));
  }

  private static Table nodes(JsonNode status) {
    var table = new Table("NODE", "ENDPOINT", "STATE");
    for (var node : status.path("nodes")) {
      table.row(
          node.path("id"),
          node.path("endpoint").asString(),
          node.path("up").asBoolean() ? "up" : "DOWN");
    }
    return table;
  }

  private static Table groups(JsonNode status) {
    var table = new Table("SHARD", "STREAM (* leads)", "STATE");
    table.row("catalog", "", group(status.path("catalog")));
    for (var shard : status.path("shards")) {
      table.row(shard.path("shard"), group(shard.path("stream")), group(shard.path("state")));
    }
    return table;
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

  private static String group(JsonNode group) {
    int leader = group.path("leader").asInt();
    var replicas = group.path("replicas").valueStream().map(replica -> replica(replica, leader));
    return (leader == 0 ? "NO LEADER " : "") + replicas.collect(Collectors.joining(" "));
  }

  private static String replica(JsonNode replica, int leader) {
    int node = replica.path("node").asInt();
    long lag = replica.path("lag").asLong();
    return node
        + (node == leader ? "*" : "")
        + (lag > 0 ? "(lag " + lag + ")" : "")
        + (replica.path("suspect").asBoolean() ? "(suspect)" : "");
  }
}
