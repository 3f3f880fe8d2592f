package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import tools.jackson.databind.json.JsonMapper;

/** Node 3 accepts the loss of nodes 1 and 2, which then serve by themselves, and so diverge. */
@Timeout(600)
class SalvageTest {
  @TempDir private Path dir;

  @Test
  void everyMessageOfTheLostSideIsReadBesideTheRunningCluster() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "2")) {
      diverge(cluster);
      var to = dir.resolve("salvaged");
      var port = "--port=" + FreePorts.take(3);
      assertThat(cluster.run("salvage", cluster.nodeDir(1), "--to", to, port).fails())
          .contains("in use");

      cluster.kill(1);
      var copy = dir.resolve("copy");
      Program.run("cp", "-a", cluster.nodeDir(1), copy).succeeds();
      String pristine = checksums(copy);
      cluster.kill(2);
      for (int node : List.of(1, 2)) {
        Program.run("rm", "-r", cluster.nodeDir(node).resolve("data")).succeeds();
        cluster.restart(node);
      }
      String own = "--port=" + cluster.endpoint(1).getPort();
      assertThat(cluster.run("salvage", copy, "--to", to, own).fails()).contains("cluster's own");
      assertThat(cluster.run("salvage", dir, "--to", to).fails()).contains("each copy");
      assertThat(cluster.run("salvage", copy, "--to", cluster.clusterFile()).fails())
          .contains("is a file");
      var command = List.<Object>of("salvage", copy, "--to", to, port, "--stand-in-mb=256");

      var orphans = killAmid(cluster, command, to.resolve("scratch/node2/process"));
      var report = cluster.run(Stream.concat(command.stream(), Stream.of("--json")).toArray());

      assertThat(report.json().at("/copies/0/messages").asLong()).isEqualTo(9);
      assertThat(orphans).isNotEmpty().noneMatch(ProcessHandle::isAlive);
      var files = to.resolve("node1/messages");
      assertThat(bodies(files.resolve("dev/jobs.jsonl")))
          .containsExactly("before", "in flight", "delayed", "published");
      assertThat(bodies(files.resolve("dev/lost.fifo.jsonl"))).containsExactly("first", "second");
      assertThat(bodies(files.resolve("dev/failing.jsonl"))).containsExactly("on its last receive");
      assertThat(bodies(files.resolve("dev/dead.jsonl"))).containsExactly("dead letter");
      assertThat(bodies(files.resolve("late/orders.jsonl"))).containsExactly("of a suspended one");
      assertThat(to.resolve("node1/tenants.jsonl")).content().contains("late", "suspended");
      assertThat(to.resolve("scratch")).doesNotExist();
      assertThat(checksums(copy)).isEqualTo(pristine);

      String whole = checksums(to);
      cluster.run(command.toArray()).succeeds();
      assertThat(checksums(to)).isEqualTo(whole);
      cluster.kill(2);
      Program.run("sed", "-i", "s/^id: 2/id: 1/", cluster.nodeDir(2).resolve("node.yaml"));
      assertThat(cluster.run("salvage", cluster.nodeDir(2), "--to", to, port).fails())
          .contains("another copy");

      // The cluster has only its own side, and takes the files.
      cluster.awaitReady(1);
      assertThat(cluster.tideq("peek", "jobs").findValuesAsString("Body"))
          .containsExactly("before");
      cluster.run("catalog", "restore", to.resolve("node1/catalog.backup"), "--yes").succeeds();
      cluster.tideq("import", "lost.fifo", "--from", files + "/dev/lost.fifo.jsonl");
      var imported = cluster.tideq("peek", "lost.fifo");
      assertThat(imported.findValuesAsString("Body")).containsExactly("first", "second");
      assertThat(imported.findValuesAsString("StringValue")).containsExactly("7", "7");
    }
  }

  @Test
  void aCopyWhoseLogIsCutShortIsNotCalledWhole() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      cluster.tideq("queue", "create", "jobs");
      cluster.tideq("send", "jobs", "order");
      cluster.kill(1);
      try (var logs = Files.list(cluster.nodeDir(1).resolve("data/log"))) {
        for (var log : logs.toList()) Program.run("truncate", "-s", "-4096", log).succeeds();
      }

      assertThat(salvage(cluster).fails()).contains("The copy is damaged");
      assertThat(dir.resolve("salvaged/node1/done")).doesNotExist();
    }
  }

  /** A longer retention is cut to seconds above the message's age, just before the node dies. */
  @Test
  void noMessageExpiresWhileItsCopyIsRead() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var sqs = cluster.sdk(1).build()) {
      sqs.createQueue(r -> r.queueName("jobs"));
      var sinceSend = Stopwatch.createStarted();
      sqs.sendMessage(r -> r.queueUrl("jobs").messageBody("order"));
      sqs.createQueue(r -> r.queueName("backlog"));
      var ten =
          IntStream.range(0, 10)
              .mapToObj(i ->
                  SendMessageBatchRequestEntry.builder()
                      .id("e" + i)
                      .messageBody("is read first")
                      .build())
              .toList();
      for (int i = 0; i < 3_000; i++) sqs.sendMessageBatch(r -> r.queueUrl("backlog").entries(ten));
      Thread.sleep(Math.max(0, 60_000 - sinceSend.elapsed().toMillis()));
      sqs.sendMessage(r -> r.queueUrl("jobs").messageBody("brings the log's time up to date"));
      var retention = Map.of("MessageRetentionPeriod", "" + (sinceSend.elapsed().toSeconds() + 4));
      sqs.setQueueAttributes(r -> r.queueUrl("jobs").attributesWithStrings(retention));
      cluster.ids().forEach(cluster::kill);

      salvage(cluster).succeeds();

      assertThat(bodies(dir.resolve("salvaged/node1/messages/dev/jobs.jsonl"))).contains("order");
    }
  }

  private Program salvage(DevCluster cluster) throws Exception {
    return cluster.run(
        "salvage",
        cluster.nodeDir(1),
        "--to",
        dir.resolve("salvaged"),
        "--port=" + FreePorts.take(3),
        "--stand-in-mb=256");
  }

  private static void diverge(DevCluster cluster) throws Exception {
    cluster.tideq("queue", "create", "jobs");
    cluster.tideq("send", "jobs", "before");
    DevCluster.await(
        "node 3 has caught up",
        () ->
            cluster.admin("Status", Map.of()).findValues("lag").stream()
                .allMatch(lag -> lag.asLong() == 0));
    List.of(1, 2).forEach(cluster::kill);
    DevCluster.await(
        "node 3 leads nothing",
        () ->
            cluster.admin("Status", Map.of()).findValues("leader").stream()
                .allMatch(leader -> leader.asInt() == 0));
    cluster.tideq("shard", "accept-loss", "catalog", "--node-count=3", "--gone=1,2", "--yes");
    for (String shard : List.of("0", "1"))
      cluster.tideq("shard", "accept-loss", shard, "--gone=1,2", "--yes");
    cluster.kill(3);
    for (int node : List.of(1, 2)) cluster.restart(node);
    for (int node : List.of(1, 2)) cluster.awaitReady(node);
    try (var sqs = cluster.sdk(1).build()) {
      serve(cluster, sqs);
    }
    cluster.restart(3);
    DevCluster.await(
        "node 1 has diverged",
        () ->
            cluster.admin("Status", Map.of()).at("/nodes/0/vitals/divergedReplicas").asInt(0) == 3);
  }

  private static void serve(DevCluster cluster, SqsClient sqs) throws Exception {
    sqs.sendMessage(r -> r.queueUrl("jobs").messageBody("in flight"));
    sqs.receiveMessage(r -> r.queueUrl("jobs").maxNumberOfMessages(10).visibilityTimeout(3_600));
    sqs.sendMessage(r -> r.queueUrl("jobs").messageBody("delayed").delaySeconds(900));
    cluster.tideq("topic", "create", "events");
    cluster.tideq("topic", "subscribe", "events", "jobs", "--raw");
    cluster.tideq("publish", "events", "published");

    var fifo = Map.of("FifoQueue", "true", "ContentBasedDeduplication", "true");
    sqs.createQueue(r -> r.queueName("lost.fifo").attributesWithStrings(fifo));
    var load = MessageAttributeValue.builder().dataType("Number").stringValue("7").build();
    for (String body : List.of("first", "second"))
      sqs.sendMessage(r ->
          r.queueUrl("lost.fifo")
              .messageBody(body)
              .messageGroupId("truck")
              .messageAttributes(Map.of("load", load)));

    sqs.createQueue(r -> r.queueName("dead"));
    String policy =
        "{\"maxReceiveCount\":1,\"deadLetterTargetArn\":\"arn:aws:sqs:us-east-1:%s:dead\"}"
            .formatted(cluster.file().accountId());
    sqs.createQueue(
        r -> r.queueName("failing").attributesWithStrings(Map.of("RedrivePolicy", policy)));
    sqs.sendMessage(r -> r.queueUrl("failing").messageBody("dead letter"));
    DevCluster.await(
        "it is a dead letter",
        () -> {
          sqs.receiveMessage(r -> r.queueUrl("failing").visibilityTimeout(0));
          return sqs.receiveMessage(r -> r.queueUrl("dead").visibilityTimeout(0)).hasMessages();
        });
    sqs.sendMessage(r -> r.queueUrl("failing").messageBody("on its last receive"));
    sqs.receiveMessage(r -> r.queueUrl("failing").visibilityTimeout(3_600));
    String ban = "{\"Statement\":[{\"Effect\":\"Deny\",\"Principal\":\"*\",\"Action\":\"sqs:*\"}]}";
    sqs.setQueueAttributes(r -> r.queueUrl("dead").attributesWithStrings(Map.of("Policy", ban)));

    var key = cluster.admin("CreateTenant", Map.of("name", "late"));
    try (var late =
        cluster
            .sdk(1, key.path("accessKey").asString(), key.path("secretKey").asString())
            .build()) {
      late.createQueue(r -> r.queueName("orders"));
      late.sendMessage(r -> r.queueUrl("orders").messageBody("of a suspended one"));
    }
    cluster.admin("SuspendTenant", Map.of("name", "late", "goneNodes", List.of(3)));
  }

  /** Gives the nodes that the killed command has left running. */
  private static List<ProcessHandle> killAmid(DevCluster cluster, List<Object> command, Path sign)
      throws Exception {
    var line =
        new ArrayList<>(List.of(DevCluster.LAUNCHER + "", "--cluster=" + cluster.clusterFile()));
    command.forEach(word -> line.add(word.toString()));
    var process = new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    DevCluster.await("a stand-in runs", () -> sign.toFile().length() > 0 || !process.isAlive());
    var children = process.children().toList();
    process.destroyForcibly().waitFor();
    return children;
  }

  private static List<String> bodies(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> JsonMapper.shared().readTree(line).path("Body").asString())
        .toList();
  }

  private static String checksums(Path folder) throws Exception {
    return Program.run("find", folder, "-type", "f", "-exec", "cksum", "{}", "+").succeeds();
  }
}
