package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.sns.SnsClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;

/**
 * A whole cluster's files, as a kill left them, open whole. To keep a new format, copy the archive
 * that this test leaves in {@code target} to {@code src/test/formats}. Never replace a released
 * one.
 */
@Timeout(300)
class StoredDataTest {
  private static final Path MODULE = DevCluster.ROOT.resolve("modules/acceptance");
  private static final String NOTES = "answers.properties";
  private static final String EXPORT = "export.jsonl";
  private static final String BACKUP = "backup.json";
  private static final List<String> MOVING = List.of("a", "b", "c", "d", "e", "f", "g", "h");
  private static final String LARGE_BODY = "pallet 4711; ".repeat(500);

  /**
   * Long enough for a checkpoint, so that some of the data is in pages and some only in the log.
   */
  private static final Duration CHECKPOINT_WAIT = Duration.ofSeconds(8);

  static List<Path> keptFormats() throws IOException {
    try (var archives = Files.list(MODULE.resolve("src/test/formats"))) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("keptFormats")
  void whatAnEarlierBuildStoredOpensWhole(Path archive) throws Exception {
    // From format 9 the log dates a dedup ID, so a kept archive's are in doubt by now.
    check(archive, archive.getFileName().toString().matches("version-[1-8]\\..*"));
  }

  @Test
  void whatThisBuildStoresOpensWhole() throws Exception {
    var archive = MODULE.resolve("target/cluster.tar.gz");
    try (var cluster = DevCluster.start(3, "--shards", "2");
        var sqs = cluster.sdk(1).build();
        var sns = sns(cluster)) {
      var notes = new Properties();
      fill(sqs, "early", notes);
      fillWithTopics(sqs, sns, "early-events", notes);
      fillWithKeys(cluster, sqs, notes);
      writeFiles(cluster, sqs);
      Thread.sleep(CHECKPOINT_WAIT);
      fill(sqs, "late", notes);
      fillWithTopics(sqs, sns, "late-events", notes);
      startATask(sqs);
      try (var out = Files.newOutputStream(cluster.clusterFile().resolveSibling(NOTES))) {
        notes.store(out, null);
      }
      ClusterArchive.pack(cluster, archive);
    }
    check(archive, true);
  }

  private static void fill(SqsClient sqs, String name, Properties notes) {
    sqs.createQueue(r ->
        r.queueName(name)
            .tags(Map.of("team", "dispatch"))
            .attributesWithStrings(Map.of("VisibilityTimeout", "3600")));
    send(sqs, name, "purged");
    sqs.purgeQueue(r -> r.queueUrl(name));
    notes.put(name + ".deletedId", send(sqs, name, "deleted"));
    var finished = receive(sqs, name).getFirst().receiptHandle();
    sqs.deleteMessage(r -> r.queueUrl(name).receiptHandle(finished));
    notes.put(name + ".finished", finished);
    send(sqs, name, "leased");
    notes.put(name + ".leased", receive(sqs, name).getFirst().receiptHandle());
    sqs.sendMessage(r -> r.queueUrl(name).messageBody("delayed").delaySeconds(900));
    var attribute = MessageAttributeValue.builder().dataType("Number").stringValue("7").build();
    sqs.sendMessage(
        r -> r.queueUrl(name).messageBody(LARGE_BODY).messageAttributes(Map.of("dock", attribute)));

    var fifo = name + ".fifo";
    sqs.createQueue(r ->
        r.queueName(fifo)
            .attributesWithStrings(
                Map.of("FifoQueue", "true", "ContentBasedDeduplication", "true")));
    for (var body : List.of("first", "second"))
      sqs.sendMessage(r -> r.queueUrl(fifo).messageBody(body).messageGroupId("truck"));

    sqs.createQueue(r -> r.queueName(name + "-dead"));
    var policy =
        "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":1}"
            .formatted(attributes(sqs, name + "-dead").get("QueueArn"));
    var failing = name + "-failing";
    sqs.createQueue(r ->
        r.queueName(failing)
            .attributesWithStrings(Map.of("RedrivePolicy", policy, "VisibilityTimeout", "0")));
    notes.put(name + ".deadId", send(sqs, failing, "poison"));
    assertThat(receive(sqs, failing)).hasSize(1);
    assertThat(receive(sqs, failing)).isEmpty();

    sqs.createQueue(r -> r.queueName(name + "-gone"));
    sqs.deleteQueue(r -> r.queueUrl(name + "-gone"));
    fillWithChanges(sqs, name + "-changed", notes);
  }

  /** A name's second queue, with changed settings, a redriven message and a changed lease. */
  private static void fillWithChanges(SqsClient sqs, String name, Properties notes) {
    sqs.createQueue(r -> r.queueName(name));
    send(sqs, name, "forgotten");
    sqs.deleteQueue(r -> r.queueUrl(name));
    sqs.createQueue(r -> r.queueName(name).tags(Map.of("old", "1")));
    sqs.untagQueue(r -> r.queueUrl(name).tagKeys("old"));
    sqs.tagQueue(r -> r.queueUrl(name).tags(Map.of("new", "2")));
    sqs.createQueue(r -> r.queueName(name + "-dead"));
    var deadArn = attributes(sqs, name + "-dead").get("QueueArn");
    var policy = "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":1}".formatted(deadArn);
    sqs.setQueueAttributes(r ->
        r.queueUrl(name)
            .attributesWithStrings(Map.of("RedrivePolicy", policy, "VisibilityTimeout", "0")));
    send(sqs, name, "redriven");
    assertThat(receive(sqs, name)).hasSize(1);
    assertThat(receive(sqs, name)).isEmpty();
    sqs.startMessageMoveTask(r -> r.sourceArn(deadArn));
    var redriven =
        sqs.receiveMessage(r -> r.queueUrl(name).waitTimeSeconds(20).visibilityTimeout(60))
            .messages();
    sqs.setQueueAttributes(
        r -> r.queueUrl(name).attributesWithStrings(Map.of("RedrivePolicy", "")));
    var receipt = redriven.getFirst().receiptHandle();
    sqs.changeMessageVisibility(
        r -> r.queueUrl(name).receiptHandle(receipt).visibilityTimeout(3600));
    notes.put(name + ".leased", receipt);
  }

  /** A fair queue with a long delay, and a topic's copy that has passed a filter. */
  private static void fillWithTopics(SqsClient sqs, SnsClient sns, String name, Properties notes) {
    sqs.createQueue(r -> r.queueName(name));
    String topic = sns.createTopic(r -> r.name(name)).topicArn();
    var attributes =
        Map.of(
            "RawMessageDelivery", "true",
            "FilterPolicyScope", "MessageBody",
            "FilterPolicy", "{\"paid\":[{\"numeric\":[\">\",0]}]}");
    String arn = attributes(sqs, name).get("QueueArn");
    sns.subscribe(r -> r.topicArn(topic).protocol("sqs").endpoint(arn).attributes(attributes));
    sqs.sendMessage(r -> r.queueUrl(name).messageBody("tomorrow").delaySeconds(86_400));
    sqs.sendMessage(r -> r.queueUrl(name).messageBody("grouped").messageGroupId("depot"));
    sns.publish(r -> r.topicArn(topic).message("{\"paid\":1}"));
    notes.put(name + ".topic", topic);
  }

  /** A queue under its own master key, a rotated default key, and a limited and a revoked key. */
  private static void fillWithKeys(DevCluster cluster, SqsClient sqs, Properties notes)
      throws Exception {
    for (var alias : List.of("alias/pay", "alias/aws/sqs")) {
      var key = cluster.tideq("encryption", "new-key", "--alias", alias);
      cluster.run("encryption", "use", key.path("keyId").asString()).succeeds();
    }
    sqs.createQueue(
        r -> r.queueName("pay").attributesWithStrings(Map.of("KmsMasterKeyId", "alias/pay")));
    send(sqs, "pay", "under-its-own-key");
    for (var name : List.of("sender", "revoked")) {
      var key = cluster.tideq("key", "create", "dev", "--rights", "send", "--prefix", "pay");
      notes.put(name + ".id", key.path("accessKey").asString());
      notes.put(name + ".secret", key.path("secretKey").asString());
    }
    cluster.run("key", "revoke", notes.get("revoked.id")).succeeds();
  }

  private static void checkKeys(DevCluster cluster, SqsClient sqs, Properties notes) {
    try (var sender = sdkOf(cluster, "sender", notes);
        var revoked = sdkOf(cluster, "revoked", notes)) {
      send(sender, "pay", "from-a-limited-key");
      assertThatThrownBy(() -> receive(sender, "pay")).hasMessageContaining("403");
      assertThatThrownBy(() -> send(revoked, "pay", "refused")).hasMessageContaining("403");
    }
    assertThat(receive(sqs, "pay"))
        .extracting(Message::body)
        .containsExactly("under-its-own-key", "from-a-limited-key");
  }

  private static SqsClient sdkOf(DevCluster cluster, String key, Properties notes) {
    return cluster
        .sdk(1, notes.getProperty(key + ".id"), notes.getProperty(key + ".secret"))
        .build();
  }

  /** An export and a backup of the catalog, of a queue that is then deleted. */
  private static void writeFiles(DevCluster cluster, SqsClient sqs) throws Exception {
    sqs.createQueue(r -> r.queueName("saved").tags(Map.of("team", "billing")));
    send(sqs, "saved", "exported");
    cluster
        .run("export", "saved", "--to", cluster.clusterFile().resolveSibling(EXPORT), "--yes")
        .succeeds();
    cluster.run("catalog", "backup", cluster.clusterFile().resolveSibling(BACKUP)).succeeds();
    sqs.deleteQueue(r -> r.queueUrl("saved"));
  }

  private static void checkFiles(DevCluster cluster, SqsClient sqs) throws Exception {
    cluster
        .run("catalog", "restore", cluster.clusterFile().resolveSibling(BACKUP), "--yes")
        .succeeds();
    cluster
        .run("import", "saved", "--from", cluster.clusterFile().resolveSibling(EXPORT), "--yes")
        .succeeds();
    assertThat(sqs.listQueueTags(r -> r.queueUrl("saved")).tags()).containsEntry("team", "billing");
    assertThat(receive(sqs, "saved")).extracting(Message::body).containsExactly("exported");
  }

  /** It is still running as the nodes are killed. */
  private static void startATask(SqsClient sqs) {
    sqs.createQueue(r -> r.queueName("moving"));
    sqs.createQueue(r -> r.queueName("moved"));
    String source = attributes(sqs, "moving").get("QueueArn");
    var policy = "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":9}".formatted(source);
    sqs.setQueueAttributes(
        r -> r.queueUrl("moved").attributesWithStrings(Map.of("RedrivePolicy", policy)));
    MOVING.forEach(body -> send(sqs, "moving", body));
    String target = attributes(sqs, "moved").get("QueueArn");
    sqs.startMessageMoveTask(
        r -> r.sourceArn(source).destinationArn(target).maxNumberOfMessagesPerSecond(1));
  }

  private static void checkTheTask(SqsClient sqs) throws InterruptedException {
    String source = attributes(sqs, "moving").get("QueueArn");
    DevCluster.await(
        "the task ends",
        () ->
            sqs.listMessageMoveTasks(r -> r.sourceArn(source))
                .results()
                .getFirst()
                .status()
                .equals("COMPLETED"));
    assertThat(receive(sqs, "moved")).extracting(Message::body).isEqualTo(MOVING);
    assertThat(receive(sqs, "moving")).isEmpty();
  }

  private static void checkTopics(SqsClient sqs, SnsClient sns, String name, Properties notes)
      throws InterruptedException {
    for (var body : List.of("{\"paid\":0}", "{\"paid\":2}"))
      sns.publish(r -> r.topicArn(notes.getProperty(name + ".topic")).message(body));
    DevCluster.await(
        "the copies arrive",
        () -> attributes(sqs, name).get("ApproximateNumberOfMessages").equals("3"));
    assertThat(receive(sqs, name))
        .extracting(Message::body)
        .containsExactlyInAnyOrder("grouped", "{\"paid\":1}", "{\"paid\":2}");
    assertThat(attributes(sqs, name)).containsEntry("ApproximateNumberOfMessagesDelayed", "1");
  }

  private static SnsClient sns(DevCluster cluster) {
    return Publisher.sdk(
        cluster.endpoint(1), cluster.file().accessKey(), cluster.file().secretKey());
  }

  private static void check(Path archive, boolean seemsNew) throws Exception {
    try (var cluster = ClusterArchive.start(archive);
        var sqs = cluster.sdk(2).build();
        var sns = sns(cluster)) {
      var notes = new Properties();
      try (var in = Files.newInputStream(cluster.clusterFile().resolveSibling(NOTES))) {
        notes.load(in);
      }
      for (var name : List.of("early", "late")) {
        if (seemsNew)
          assertThat(send(sqs, name, "deleted")).isEqualTo(notes.get(name + ".deletedId"));
        else
          assertThatThrownBy(() -> send(sqs, name, "deleted"))
              .hasMessageContaining("A message was stored under this deduplication ID");
        check(sqs, name, notes);
      }
      // The archive of format 1 has none of these.
      for (var name : List.of("early-changed", "late-changed")) {
        if (notes.containsKey(name + ".leased")) checkChanges(sqs, name, notes);
      }
      // Nor have those before format 7 these.
      for (var name : List.of("early-events", "late-events")) {
        if (notes.containsKey(name + ".topic")) checkTopics(sqs, sns, name, notes);
      }
      // Nor have those before format 8 these.
      if (notes.containsKey("sender.id")) {
        checkKeys(cluster, sqs, notes);
        checkTheTask(sqs);
        checkFiles(cluster, sqs);
      }
    }
  }

  private static void check(SqsClient sqs, String name, Properties notes) {
    assertThat(sqs.listQueueTags(r -> r.queueUrl(name)).tags()).containsEntry("team", "dispatch");
    assertThat(attributes(sqs, name))
        .containsEntry("VisibilityTimeout", "3600")
        .containsEntry("ApproximateNumberOfMessages", "1")
        .containsEntry("ApproximateNumberOfMessagesNotVisible", "1")
        .containsEntry("ApproximateNumberOfMessagesDelayed", "1");
    for (var receipt : List.of(".finished", ".leased")) {
      sqs.deleteMessage(r -> r.queueUrl(name).receiptHandle(notes.getProperty(name + receipt)));
    }
    assertThat(receive(sqs, name))
        .singleElement()
        .satisfies(message -> {
          assertThat(message.body()).isEqualTo(LARGE_BODY);
          assertThat(message.messageAttributes().get("dock").stringValue()).isEqualTo("7");
        });
    assertThat(receive(sqs, name + ".fifo"))
        .extracting(Message::body)
        .containsExactly("first", "second");
    assertThat(receive(sqs, name + "-dead"))
        .extracting(Message::messageId)
        .containsExactly(notes.getProperty(name + ".deadId"));
    assertThatThrownBy(() -> sqs.getQueueUrl(r -> r.queueName(name + "-gone")))
        .isInstanceOf(QueueDoesNotExistException.class);
  }

  private static void checkChanges(SqsClient sqs, String name, Properties notes) {
    assertThat(sqs.listQueueTags(r -> r.queueUrl(name)).tags()).isEqualTo(Map.of("new", "2"));
    assertThat(attributes(sqs, name))
        .doesNotContainKey("RedrivePolicy")
        .containsEntry("ApproximateNumberOfMessages", "0")
        .containsEntry("ApproximateNumberOfMessagesNotVisible", "1");
    var receipt = notes.getProperty(name + ".leased");
    sqs.changeMessageVisibility(r -> r.queueUrl(name).receiptHandle(receipt).visibilityTimeout(0));
    assertThat(receive(sqs, name)).extracting(Message::body).containsExactly("redriven");
    assertThat(receive(sqs, name + "-dead")).isEmpty();
    var deadArn = attributes(sqs, name + "-dead").get("QueueArn");
    assertThat(sqs.listMessageMoveTasks(r -> r.sourceArn(deadArn)).results()).hasSize(1);
  }

  private static String send(SqsClient sqs, String queue, String body) {
    return sqs.sendMessage(r -> r.queueUrl(queue).messageBody(body).messageDeduplicationId(body))
        .messageId();
  }

  private static List<Message> receive(SqsClient sqs, String queue) {
    return sqs.receiveMessage(r ->
            r.queueUrl(queue)
                .maxNumberOfMessages(10)
                .messageAttributeNames("All")
                .waitTimeSeconds(1))
        .messages();
  }

  private static Map<String, String> attributes(SqsClient sqs, String queue) {
    return sqs.getQueueAttributes(r -> r.queueUrl(queue).attributeNames(QueueAttributeName.ALL))
        .attributesAsStrings();
  }
}
