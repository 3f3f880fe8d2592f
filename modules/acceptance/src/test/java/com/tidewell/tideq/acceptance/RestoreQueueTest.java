package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName;

@Timeout(300)
class RestoreQueueTest {
  private static final Map<String, MessageAttributeValue> ATTRIBUTES =
      Map.of(
          "depot", MessageAttributeValue.builder().dataType("String").stringValue("Łódź").build(),
          "seal",
              MessageAttributeValue.builder()
                  .dataType("Binary")
                  .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                  .build());

  @Test
  void aPurgedAndDeletedQueueComesBackWithWhatItHadAtTheTime(@TempDir Path store) throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "2");
        var sqs = cluster.sdk(1).build()) {
      String tenant = cluster.tideq("tenant", "list").at("/tenants/0/name").asString();
      String url =
          sqs.createQueue(create ->
                  create
                      .queueName("orders.fifo")
                      .attributesWithStrings(Map.of("FifoQueue", "true")))
              .queueUrl();
      cluster.run("backup", "start", "--to", store, "--every=1").succeeds();
      var bodies =
          IntStream.range(0, 150).mapToObj(i -> "{\"order\": \"é" + i + "\"}\n".repeat(i)).toList();
      for (var body : bodies)
        sqs.sendMessage(send ->
            send.queueUrl(url)
                .messageBody(body)
                .messageGroupId("north")
                .messageDeduplicationId("d" + body.length())
                .messageAttributes(ATTRIBUTES));
      var taken = receive(sqs, url);
      for (var done : taken.subList(0, 3)) delete(sqs, url, done);
      String at = awaitCutAfter(cluster, Instant.now());
      sqs.purgeQueue(purge -> purge.queueUrl(url));
      String afterPurge = awaitCutAfter(cluster, Instant.now());
      sqs.deleteQueue(delete -> delete.queueUrl(url));

      String source = tenant + "/orders.fifo";
      assertThat(
              cluster
                  .run("backup", "restore-queue", source, "--into=none.fifo", "--at", afterPurge)
                  .succeeds())
          .contains("Restored 0 messages");
      assertThat(
              cluster
                  .run("backup", "restore-queue", source, "--into=none.fifo", "--at", at)
                  .fails())
          .contains("exists");
      cluster.run("backup", "restore-queue", source, "--into=again.fifo", "--at", at).succeeds();

      String again = sqs.getQueueUrl(get -> get.queueName("again.fifo")).queueUrl();
      var found = new ArrayList<Message>();
      for (var batch = receive(sqs, again); !batch.isEmpty(); batch = receive(sqs, again)) {
        found.addAll(batch);
        batch.forEach(message -> delete(sqs, again, message));
      }
      assertThat(found).extracting(Message::body).isEqualTo(bodies.subList(3, bodies.size()));
      assertThat(found).extracting(Message::messageId).doesNotContain(taken.getLast().messageId());
      for (var message : found) {
        assertThat(message.messageAttributes()).isEqualTo(ATTRIBUTES);
        assertThat(message.attributes())
            .containsEntry(MessageSystemAttributeName.MESSAGE_GROUP_ID, "north");
      }
      assertThat(cluster.tideq("tenant", "show", tenant).path("keys"))
          .as("its keys are revoked")
          .hasSize(1);
    }
  }

  @Test
  void aTenantUndoesItsOwnPurgeAndDeletionWithMessagesThatNoCutHadSeen(@TempDir Path store)
      throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "3");
        var owner = new Tenant(cluster);
        var stranger = new Tenant(cluster)) {
      cluster.run("backup", "start", "--to", store, "--every=5").succeeds();
      String wide = owner.createQueue("jobs", "Width", "3");
      var bodies = IntStream.range(0, 40).mapToObj(i -> i + " job".repeat(5_000)).toList();
      bodies.forEach(body -> owner.send(wide, body));
      var done = owner.take(wide);
      var _ = owner.take(wide);
      owner.delete(wide, done);
      owner.sqs().purgeQueue(purge -> purge.queueUrl(wide));
      owner.send(wide, "after the purge");
      String brief = owner.createQueue("brief");
      owner.send(brief, "only one");
      owner.sqs().deleteQueue(delete -> delete.queueUrl(brief));
      cluster.kill(3);

      assertThat(restoreBeforePurge(owner, "jobs").succeeds()).contains("Restored 39 messages");
      assertThat(bodiesIn(owner, "jobs-again"))
          .containsExactlyInAnyOrderElementsOf(
              bodies.stream().filter(body -> !body.equals(done.body())).toList());
      assertThat(restoreBeforePurge(stranger, "jobs").fails()).contains("no purge or deletion");
      cluster
          .run("backup", "restore-queue", owner.name() + "/brief", "--into=again", "--before-purge")
          .succeeds();
      assertThat(bodiesIn(owner, "again")).containsExactly("only one");
    }
  }

  @Test
  void aMessageWhoseMasterKeyIsGoneIsCountedAndTheOthersComeBack(@TempDir Path store)
      throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var owner = new Tenant(cluster)) {
      cluster.run("backup", "start", "--to", store, "--every=1").succeeds();
      String url = owner.createQueue("jobs");
      var file = cluster.nodeDir(1).resolve("master-keys");
      String firstKey = rotate(cluster);
      int firstEnd = Files.readString(file).length();
      owner.send(url, "old");
      var _ = rotate(cluster);
      owner.send(url, "new");
      owner.sqs().purgeQueue(purge -> purge.queueUrl(url));
      Files.writeString(file, Files.readString(file).substring(firstEnd));
      DevCluster.await(
          "the node has dropped the key",
          () ->
              cluster
                  .admin("ListMasterKeys", Map.of())
                  .path("keys")
                  .valueStream()
                  .filter(key -> key.path("keyId").asString().equals(firstKey))
                  .allMatch(key -> !key.path("lackedBy").isEmpty()));

      assertThat(restoreBeforePurge(owner, "jobs").fails()).contains("1 more could not be read");
      assertThat(bodiesIn(owner, "jobs-again")).containsExactly("new");
    }
  }

  private static String rotate(DevCluster cluster) throws Exception {
    String key = cluster.tideq("encryption", "new-key").path("keyId").asString();
    cluster.tideq("encryption", "use", key);
    return key;
  }

  @Test
  void aPurgeWithNoIdComesBackFromEveryPartOfAWideQueue(@TempDir Path store) throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "3");
        var tenant = new Tenant(cluster)) {
      String url = tenant.createQueue("jobs", "Width", "3");
      cluster.run("backup", "start", "--to", store, "--every=1").succeeds();
      for (int i = 0; i < 30; i++) tenant.send(url, "job " + i);
      try (var client = new Client(1)) {
        byte[] request = "{\"QueueUrl\":\"%s\"}".formatted(url).getBytes(UTF_8);
        var purge =
            new Call(
                tenant.credentials(),
                Actions.sqs("PurgeQueue"),
                request,
                Call.DEFAULT_TIMEOUT,
                null);
        assertThat(client.connection(cluster.endpoint(1)).call(purge).join())
            .matches(outcome -> outcome instanceof Outcome.Answered answer && answer.isSuccess());
      }

      assertThat(restoreBeforePurge(tenant, "jobs").succeeds()).contains("Restored 30 messages");
    }
  }

  @Test
  void aTenantThatTakesADestroyedOnesAccountReadsNothingOfIt(
      @TempDir Path store, @TempDir Path elsewhere) throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var former = new Tenant(cluster)) {
      String url = former.createQueue("jobs");
      former.send(url, "secret");
      cluster.run("backup", "start", "--to", store, "--every=1").succeeds();
      String at = awaitCutAfter(cluster, Instant.EPOCH);
      former.sqs().purgeQueue(purge -> purge.queueUrl(url));
      var saved = elsewhere.resolve("catalog.json");
      cluster.run("catalog", "backup", saved).succeeds();
      String name = former.name();
      cluster.run("tenant", "remove", name, "--now", "--yes").succeeds();
      cluster.run("tenant", "create", name, "--account-id", former.accountId()).succeeds();

      Object[] atCut = {"backup", "restore-queue", name + "/jobs", "--into=x", "--at", at};
      Object[] purged = {"backup", "restore-queue", name + "/jobs", "--into=y", "--before-purge"};
      assertThat(cluster.run(atCut).fails()).contains("has no queue jobs");
      assertThat(cluster.run(purged).fails()).contains("no purge or deletion");

      cluster.run("tenant", "remove", name, "--now", "--yes").succeeds();
      cluster.run("catalog", "restore", saved, "--tenant", name, "--yes").succeeds();
      cluster.run("tenant", "resume", name).succeeds();
      assertThat(cluster.run(atCut).succeeds()).contains("Restored 1 message");
      assertThat(cluster.run(purged).succeeds()).contains("Restored 1 message");
    }
  }

  @Test
  void aTenantThatIsBroughtBackGetsWhatItsRemovalTook(@TempDir Path store, @TempDir Path elsewhere)
      throws Exception {
    assertThat(restoreAfterARemoval(store, elsewhere, /* rotates= */ false).succeeds())
        .contains("Restored 1 message");
  }

  @Test
  @KnownBug(
      "A tenant that `catalog restore` brings back is refused its messages if its keys changed after that backup")
  void soDoesOneWhoseKeyWasRotatedSinceTheCatalogsBackup(
      @TempDir Path store, @TempDir Path elsewhere) throws Exception {
    assertThat(restoreAfterARemoval(store, elsewhere, /* rotates= */ true).output())
        .contains("Restored 1 message");
  }

  private static Program restoreAfterARemoval(Path store, Path elsewhere, boolean rotates)
      throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var former = new Tenant(cluster)) {
      former.send(former.createQueue("jobs"), "order");
      var saved = elsewhere.resolve("catalog.json");
      cluster.run("catalog", "backup", saved).succeeds();
      if (rotates)
        cluster
            .run("key", "rotate", former.credentials().accessKey(), "--grace-seconds=0")
            .succeeds();
      cluster.run("backup", "start", "--to", store, "--every=1").succeeds();
      String name = former.name();
      cluster.run("tenant", "remove", name, "--now", "--yes").succeeds();
      DevCluster.await("its queue is gone", () -> isRestored(cluster, saved, name));
      cluster.run("tenant", "resume", name).succeeds();
      return cluster.run("backup", "restore-queue", name + "/jobs", "--into=y", "--before-purge");
    }
  }

  private static boolean isRestored(DevCluster cluster, Path saved, String tenant) {
    try {
      return cluster.run("catalog", "restore", saved, "--tenant", tenant, "--yes").status() == 0;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Program restoreBeforePurge(Tenant tenant, String name) throws Exception {
    return Program.run(
        tenant.commandEnvironment(),
        "",
        List.of(
            DevCluster.LAUNCHER,
            "backup",
            "restore-queue",
            name,
            "--into",
            name + "-again",
            "--before-purge"));
  }

  private static List<String> bodiesIn(Tenant tenant, String name) {
    var sqs = tenant.sqs(1);
    String url = sqs.getQueueUrl(get -> get.queueName(name)).queueUrl();
    var bodies = new ArrayList<String>();
    for (var batch = receive(sqs, url); !batch.isEmpty(); batch = receive(sqs, url))
      batch.forEach(message -> bodies.add(message.body()));
    return bodies;
  }

  @Test
  void theAdminKeyAloneOpensNoBackup(@TempDir Path store, @TempDir Path elsewhere)
      throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      cluster.run("backup", "start", "--to", store).succeeds();
      assertThat(cluster.admin("GetBackup", Map.of()).propertyNames()).containsExactly("setting");
      var file = Files.copy(cluster.clusterFile(), elsewhere.resolve("cluster.json"));
      assertThat(Program.run(DevCluster.LAUNCHER, "--cluster", file, "backup", "list").fails())
          .contains("founding.yaml");
    }
  }

  private static String awaitCutAfter(DevCluster cluster, Instant moment) throws Exception {
    while (true) {
      var cuts = cluster.tideq("backup", "list");
      String time = cuts.get(cuts.size() - 1).path("time").asString();
      if (Instant.parse(time).isAfter(moment)) return time;
    }
  }

  private static List<Message> receive(SqsClient sqs, String url) {
    return sqs.receiveMessage(get ->
            get.queueUrl(url)
                .maxNumberOfMessages(10)
                .messageAttributeNames("All")
                .messageSystemAttributeNames(MessageSystemAttributeName.ALL))
        .messages();
  }

  private static void delete(SqsClient sqs, String url, Message message) {
    sqs.deleteMessage(delete -> delete.queueUrl(url).receiptHandle(message.receiptHandle()));
  }
}
