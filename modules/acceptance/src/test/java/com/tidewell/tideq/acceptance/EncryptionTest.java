package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;

@Timeout(300)
class EncryptionTest {
  private static final String NO_KEY = "KMS.NotFoundException";

  private static DevCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = DevCluster.start(3);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noBodyAttributeOrDigestIsOnDiskUnlessTheQueueOptsOut() throws Exception {
    try (var tenant = new Tenant(cluster)) {
      var secret = tenant.createQueue("secret.fifo");
      var plain = tenant.createQueue("plain.fifo", "SqsManagedSseEnabled", "false");
      var hidden = traces(tenant, secret, "hidden", "");
      // Only a long body's digest is stored.
      var hiddenLong = traces(tenant, secret, "veiled", ".".repeat(300));
      var shown = traces(tenant, plain, "shown", ".".repeat(300));

      assertThat(shown).allMatch(EncryptionTest::isOnDisk);
      assertThat(hidden).noneMatch(EncryptionTest::isOnDisk);
      assertThat(hiddenLong).noneMatch(EncryptionTest::isOnDisk);
      assertThat(tenant.take(secret).messageAttributes().get("iban").stringValue())
          .isEqualTo("hidden attribute");
    }
  }

  @Test
  void theLargestMessageComesBack() {
    try (var tenant = new Tenant(cluster)) {
      var url = tenant.createQueue("large");
      var noise =
          new SplittableRandom(1)
              .ints(1 << 20, ' ', '~')
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      for (String body : List.of(noise, "\"".repeat(1 << 20))) {
        tenant.send(url, body);
        assertThat(tenant.take(url).body()).isEqualTo(body);
      }
    }
  }

  @Test
  void messagesStayReadableAcrossRotationsAndMovesAndOnANewNode(@TempDir Path newDir)
      throws Exception {
    try (var own = DevCluster.start(3);
        var tenant = new Tenant(own)) {
      var dead = tenant.createQueue("dead", "SqsManagedSseEnabled", "false");
      var jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
      tenant.deadLetter(jobs, dead, "under the first key");
      String id = own.tideq("encryption", "new-key").path("keyId").asString();
      own.kill(3);
      assertThat(own.run("encryption", "use", id).toString()).contains("[3] do not answer");
      own.restart(3);
      own.awaitReady(3);

      own.tideq("encryption", "use", id);

      tenant.send(jobs, "under the second key");
      tenant.sqs().startMessageMoveTask(r -> r.sourceArn(tenant.arn("dead")));
      int joined = own.join(newDir);
      var key = tenant.credentials();
      DevCluster.await("the redrive ends", () -> tenant.counts(jobs).getFirst() == 2);
      try (var sqs = own.sdk(joined, key.accessKey(), key.secretKey()).build()) {
        assertThat(sqs.receiveMessage(r -> r.queueUrl(jobs).maxNumberOfMessages(10)).messages())
            .extracting(Message::body)
            .containsExactlyInAnyOrder("under the first key", "under the second key");
      }
      assertThat(own.run("encryption", "status").toString())
          .containsPattern(id + " +alias/aws/sqs +encrypts +-");
    }
  }

  @Test
  void aMissingKeyGivesAClearErrorAndUsesUpNoReceive() throws Exception {
    try (var tenant = new Tenant(cluster)) {
      var added = cluster.tideq("encryption", "new-key", "--alias", "alias/pay");
      DevCluster.await(
          "the nodes hold the key",
          () -> cluster.admin("ListMasterKeys", Map.of()).toString().contains("alias/pay"));
      assertRefused(
          "InvalidAttributeValue", () -> tenant.createQueue("pay", "KmsMasterKeyId", "alias/pay"));
      cluster.tideq("encryption", "use", added.path("keyId").asString());
      var dead = tenant.createQueue("dead");
      var url =
          tenant.createQueue(
              "pay",
              "KmsMasterKeyId",
              "alias/pay",
              "RedrivePolicy",
              tenant.redrivePolicy("dead", 1));
      var first =
          tenant
              .sqs(2)
              .sendMessage(r -> r.queueUrl(url).messageBody("old").messageDeduplicationId("1"));
      var file = cluster.nodeDir(2).resolve("master-keys");
      String oldKey = Files.readString(file);
      rotate("alias/pay");
      String both = Files.readString(file);

      hold(file, both.substring(oldKey.length()), 1);
      assertRefused(NO_KEY, () -> tenant.sqs(2).receiveMessage(r -> r.queueUrl(url)));
      assertRefused(
          NO_KEY, () -> tenant.sqs(2).receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(20)));
      assertThat(problems()).contains("could not be decrypted");
      hold(file, "", 2);
      assertRefused(NO_KEY, () -> tenant.sqs(2).receiveMessage(r -> r.queueUrl(url)));
      assertRefused(
          NO_KEY, () -> tenant.sqs(2).sendMessage(r -> r.queueUrl(url).messageBody("new")));
      var resent =
          tenant
              .sqs(2)
              .sendMessage(r -> r.queueUrl(url).messageBody("old").messageDeduplicationId("1"));
      assertThat(resent.messageId()).isEqualTo(first.messageId());
      assertThat(problems()).contains("A master key that is in use is missing");
      hold(file, both, 0);

      var message = tenant.take(url);
      assertThat(message.body()).isEqualTo("old");
      assertThat(message.attributesAsStrings()).containsEntry("ApproximateReceiveCount", "1");
      assertThat(tenant.counts(url)).containsExactly(0, 1, 0);
      assertThat(tenant.counts(dead)).containsOnly(0);
    }
  }

  private static void rotate(String alias) throws Exception {
    var key = cluster.tideq("encryption", "new-key", "--alias", alias);
    cluster.tideq("encryption", "use", key.path("keyId").asString());
  }

  private static void hold(Path file, String keys, int lacked) throws Exception {
    Files.writeString(file, keys);
    DevCluster.await(
        "the node has taken up its file",
        () ->
            cluster
                    .admin("ListMasterKeys", Map.of())
                    .path("keys")
                    .valueStream()
                    .filter(key -> !key.path("lackedBy").isEmpty())
                    .count()
                == lacked);
  }

  private static String problems() {
    return cluster.admin("Status", Map.of()).path("problems").toString();
  }

  /** Sends a message, and gives what of it might be found on a disk. */
  private static List<String> traces(Tenant tenant, String url, String word, String padding) {
    var attribute =
        MessageAttributeValue.builder().dataType("String").stringValue(word + " attribute").build();
    var sent =
        tenant
            .sqs()
            .sendMessage(r ->
                r.queueUrl(url)
                    .messageBody(word + " body" + padding)
                    .messageGroupId(word + "-group")
                    .messageDeduplicationId(word + "-order")
                    .messageAttributes(Map.of("iban", attribute)));
    var digest = new String(HashCode.fromString(sent.md5OfMessageBody()).asBytes(), ISO_8859_1);
    return List.of(word + " body", word + " attribute", word + "-group", word + "-order", digest);
  }

  private static boolean isOnDisk(String text) {
    return cluster.ids().stream()
        .anyMatch(node -> holds(cluster.nodeDir(node).resolve("data"), text));
  }

  private static boolean holds(Path path, String text) {
    try {
      if (!Files.isDirectory(path)) return Files.readString(path, ISO_8859_1).contains(text);
      try (var entries = Files.list(path)) {
        return entries.anyMatch(entry -> holds(entry, text));
      }
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
