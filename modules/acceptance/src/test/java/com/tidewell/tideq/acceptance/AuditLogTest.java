package com.tidewell.tideq.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.contentOf;

import com.tidewell.tideq.client.CallFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(SharedCluster.class)
class AuditLogTest {
  @Test
  void whatShortensOrSharesMessagesIsRecordedWithItsCaller(DevCluster cluster, Tenant tenant)
      throws Exception {
    var sqs = tenant.sqs(1);
    String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
    sqs.setQueueAttributes(r -> r.queueUrl(url).attributesWithStrings(Map.of("DelaySeconds", "1")));
    sqs.setQueueAttributes(r ->
        r.queueUrl(url)
            .attributesWithStrings(Map.of("MessageRetentionPeriod", "60"))
            .overrideConfiguration(c -> c.putHeader("X-Forwarded-For", "192.0.2.7")));
    sqs.addPermission(
        r -> r.queueUrl(url).label("partner").awsAccountIds("123456789012").actions("SendMessage"));
    String policy = tenant.attributes(url).get("Policy").replace(":jobs", ":more");
    sqs.removePermission(r -> r.queueUrl(url).label("partner"));
    sqs.createQueue(r -> r.queueName("more").attributesWithStrings(Map.of("Policy", policy)));

    DevCluster.await("the last line is written", () -> done(cluster, tenant).size() >= 4);
    var done = done(cluster, tenant);
    assertThat(done)
        .extracting(line -> line.path("action").asString())
        .containsExactly("SetQueueAttributes", "AddPermission", "RemovePermission", "CreateQueue");
    assertThat(done).allMatch(line -> line.path("from").asString().startsWith("127.0.0.1:"));
    assertThat(done.get(0).path("MessageRetentionPeriod").asString()).isEqualTo("60");
    assertThat(done.get(0).toString()).doesNotContain("192.0.2.7");
    assertThat(done.get(1).path("AWSAccountIds").asString()).isEqualTo("123456789012");
    assertThat(done.get(3).path("Policy").asString()).isEqualTo(policy);
  }

  @Test
  void aPurgeSaysHowManyMessagesItMet(DevCluster cluster, Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");

    // A count that takes over a second is left out.
    DevCluster.await(
        "a purge has its count",
        () -> {
          tenant.send(url, "in flight");
          tenant.take(url);
          tenant.send(url, "visible");
          tenant.sqs(1).purgeQueue(r -> r.queueUrl(url));
          return done(cluster, tenant).stream()
              .anyMatch(line -> line.path("messages").asInt(0) == 2);
        });
  }

  /** The lines of the tenant's calls that node 1 has carried out. */
  static List<JsonNode> done(DevCluster cluster, Tenant tenant) {
    try {
      return Files.readAllLines(cluster.nodeDir(1).resolve("node.log")).stream()
          .filter(line -> line.contains("\"byKey\":\"" + tenant.credentials().accessKey()))
          .filter(line -> line.endsWith("\"outcome\":\"ok\"}"))
          .map(line -> JsonMapper.shared().readTree(line.substring(line.indexOf('{'))))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aClientsOwnHeaderDoesNotHideTheLineThatAProxyAdded() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var tenant = new Tenant(cluster)) {
      Files.writeString(
          cluster.nodeDir(1).resolve("node.yaml"),
          "trustedProxies: [127.0.0.1]\n",
          StandardOpenOption.APPEND);
      cluster.kill(1);
      cluster.restart(1);
      cluster.awaitReady(1);
      String url = tenant.createQueue("payroll");

      tenant
          .sqs(1)
          .purgeQueue(r ->
              r.queueUrl(url)
                  .overrideConfiguration(
                      c -> c.putHeader("X-Forwarded-For", List.of("192.0.2.1", "192.0.2.7"))));

      DevCluster.await("the line is written", () -> !done(cluster, tenant).isEmpty());
      assertThat(done(cluster, tenant).getFirst().path("forwardedFor").asString())
          .isEqualTo("192.0.2.7");
    }
  }

  @Test
  void paddingDoesNotHideTheQueue(DevCluster cluster, Tenant tenant) throws Exception {
    String url = tenant.createQueue("payroll").replace("127.0.0.1", "a".repeat(400));

    tenant.sqs(1).purgeQueue(r -> r.queueUrl(url));

    DevCluster.await("the line is written", () -> !done(cluster, tenant).isEmpty());
    var line = done(cluster, tenant).getFirst();
    assertThat(line.path("QueueUrl").asString()).matches(".*/\\d{12}/payroll").hasSize(300);
  }

  @Test
  void aTopicsLongPolicyIsRecordedWhole(DevCluster cluster, Tenant tenant) throws Exception {
    String partners =
        LongStream.range(0, 400).mapToObj("\"%012d\""::formatted).collect(joining(","));
    String policy =
        """
        {"Statement":[{"Effect":"Allow","Action":"sns:Publish","Principal":{"AWS":[%s]}}]}\
        """
            .formatted(partners);
    var key = tenant.credentials();
    try (var sns = Publisher.sdk(cluster.endpoint(1), key.accessKey(), key.secretKey())) {
      String topic = sns.createTopic(r -> r.name("loads")).topicArn();
      sns.setTopicAttributes(r -> r.topicArn(topic).attributeName("Policy").attributeValue(policy));
    }

    DevCluster.await(
        "the line is written",
        () -> done(cluster, tenant).stream().anyMatch(line -> line.has("AttributeValue")));
    assertThat(done(cluster, tenant).getLast().path("AttributeValue").asString()).isEqualTo(policy);
  }

  @Test
  void aRestoreSaysWhetherItIsRehearsedAndWhoseGrantsItKeeps(DevCluster cluster, Tenant tenant)
      throws Exception {
    String holder = tenant.accountId() + "=" + tenant.name();
    assertThatExceptionOfType(CallFailedException.class)
        .isThrownBy(() ->
            cluster.admin(
                "RestoreCatalog",
                Map.of("page", "AAAA", "rehearse", 1, "keepGrantsOf", holder, "barActive", 1)))
        .withMessageContaining("damaged");

    String facts = "\"rehearse\":\"1\",\"keepGrantsOf\":\"" + holder + "\",\"barActive\":\"1";
    DevCluster.await(
        "the line is written",
        () ->
            cluster.ids().stream()
                .anyMatch(node ->
                    contentOf(cluster.nodeDir(node).resolve("node.log").toFile()).contains(facts)));
  }
}
