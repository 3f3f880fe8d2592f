package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.DevCluster.await;
import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.SqsException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An operator at the command line, and a tenant's stock client. */
@ExtendWith(SharedCluster.class)
class TenantAdminTest {
  private final String name = "t-" + UUID.randomUUID();
  private final List<SqsClient> clients = new ArrayList<>();
  private final DevCluster cluster;

  TenantAdminTest(DevCluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void closeClients() {
    clients.forEach(SqsClient::close);
  }

  @Test
  void aTenantIsSuspendedResumedAndRemovedWithItsQueues() throws Exception {
    var key = cluster.tideq("tenant", "create", name, "--account-id", "000000004711");
    assertThat(sdk(1, key).createQueue(r -> r.queueName("jobs")).queueUrl())
        .endsWith("/000000004711/jobs");
    assertThat(cluster.tideq("tenant", "list").findValuesAsString("name")).contains(name);

    cluster.tideq("tenant", "suspend", name);
    awaitOnEveryNode(key, "AccessDenied");
    cluster.tideq("tenant", "resume", name);
    awaitOnEveryNode(key, "");
    cluster.tideq("tenant", "remove", name, "--now", "--yes");
    awaitOnEveryNode(key, "InvalidClientTokenId");

    try (var admin = new BlockingClient(cluster.file())) {
      await(
          "the account is free",
          () -> {
            try {
              var heir =
                  admin.call(
                      cluster.file().admin(),
                      Actions.admin("CreateTenant"),
                      Map.of("name", name, "accountId", "000000004711"));
              assertThat(sdk(2, heir).listQueues().queueUrls()).isEmpty();
              return true;
            } catch (CallFailedException e) {
              assertThat(e.errorCode()).isEqualTo("Rejected");
              return false;
            }
          });
    }
  }

  @Test
  void aRemovedTenantCanBeBroughtBackUntilItsGracePeriodEnds() throws Exception {
    var key = cluster.tideq("tenant", "create", name);
    var sqs = sdk(1, key);
    String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("order"));

    var removed = cluster.tideq("tenant", "remove", name, "--yes");
    assertThat(removed.path("destroyedInSeconds").asInt()).isBetween(604_700, 604_800);
    awaitOnEveryNode(key, "AccessDenied");
    assertThat(cluster.tideq("tenant", "resume", name).has("destroyedInSeconds")).isFalse();
    awaitOnEveryNode(key, "");
    assertThat(sqs.receiveMessage(r -> r.queueUrl(url)).messages()).hasSize(1);

    cluster.admin("RemoveTenant", Map.of("name", name, "graceSeconds", 1));
    awaitOnEveryNode(key, "InvalidClientTokenId");
  }

  @Test
  void anotherTenantGetsNoAccountThatAQueueIsStillSharedWith() throws Exception {
    String account = "000000004712";
    var owner = sdk(1, cluster.tideq("tenant", "create", name + "-owner"));
    String url = owner.createQueue(r -> r.queueName("jobs")).queueUrl();
    cluster.tideq("tenant", "create", name, "--account-id", account);
    owner.addPermission(r -> r.queueUrl(url).label("all").awsAccountIds(account).actions("*"));
    cluster.tideq("tenant", "remove", name, "--now", "--yes");

    try (var admin = new BlockingClient(cluster.file())) {
      var stranger = Map.of("name", name + "-new", "accountId", account);
      assertThatThrownBy(
              () -> admin.call(cluster.file().admin(), Actions.admin("CreateTenant"), stranger))
          .hasMessageContaining("still grants access");
    }

    var returned = sdk(1, cluster.tideq("tenant", "create", name, "--account-id", account));
    assertThat(returned.sendMessage(r -> r.queueUrl(url).messageBody("x")).messageId())
        .isNotEmpty();
    cluster.tideq("tenant", "remove", name, "--now", "--yes");
    owner.removePermission(r -> r.queueUrl(url).label("all"));
    assertThat(id(cluster.tideq("tenant", "create", name + "-new", "--account-id", account)))
        .isNotEmpty();
  }

  @Test
  void aRotatedKeyKeepsItsLimitsAndTheOldOneStops() throws Exception {
    String url =
        sdk(1, cluster.tideq("tenant", "create", name))
            .createQueue(r -> r.queueName("pings-eu"))
            .queueUrl();
    var first = cluster.tideq("key", "create", name, "--rights", "send", "--prefix", "pings-");
    var second = cluster.tideq("key", "rotate", id(first));
    awaitOnEveryNode(first, "");

    var third = cluster.tideq("key", "rotate", id(second), "--grace-seconds", "0");
    cluster.tideq("key", "revoke", id(first));

    awaitOnEveryNode(first, "InvalidClientTokenId");
    awaitOnEveryNode(second, "InvalidClientTokenId");
    var sender = sdk(3, third);
    assertThat(sender.sendMessage(r -> r.queueUrl(url).messageBody("ping")).messageId())
        .isNotEmpty();
    assertRefused("AccessDenied", () -> sender.receiveMessage(r -> r.queueUrl(url)));
    assertRefused("AccessDenied", () -> sender.getQueueUrl(r -> r.queueName("invoices")));
    assertThat(cluster.tideq("key", "list", name).findValuesAsString("accessKey"))
        .contains(id(third))
        .doesNotContain(id(first));
  }

  @Test
  void aRetriedRevocationSucceedsOnAnotherNode() throws Exception {
    String key = id(cluster.tideq("tenant", "create", name));
    var file = ClusterFile.read(cluster.clusterFile());
    byte[] json = JsonMapper.shared().writeValueAsBytes(Map.of("accessKey", key));
    var call =
        new Call(file.admin(), Actions.admin("RevokeKey"), json).withInvocation(Invocation.first());

    try (var client = new Client(1, file.trust())) {
      assertThat(answer(client, 1, call).isSuccess()).isTrue();
      assertThat(id(answer(client, 2, call.nextAttempt()).json())).isEqualTo(key);
      assertThat(answer(client, 3, call.withInvocation(Invocation.first())).errorCode())
          .isEqualTo("Rejected");
    }
  }

  @Test
  void aRefusedRetryOfAChangeThatSucceededIsToldWhy() throws Exception {
    var invocation = Invocation.first();
    var forAnotherAccount = creation(Map.of("name", name, "accountId", "000000004713"));

    try (var client = new Client(1, cluster.file().trust())) {
      answer(client, 1, creation(Map.of("name", name)).withInvocation(invocation));
      var refused = answer(client, 2, forAnotherAccount.withInvocation(invocation.next()));

      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.json().path("message").asString())
          .contains("An earlier attempt may have taken effect", "TenantExists");
    }
  }

  @Test
  void aRetriedCreationGetsAKeyOfItsTenantAndNoneOfALaterOne() throws Exception {
    var call = creation(Map.of("name", name)).withInvocation(Invocation.first());

    try (var client = new Client(1, cluster.file().trust())) {
      var lost = answer(client, 1, call).json();
      var retried = answer(client, 2, call.nextAttempt()).json();
      assertThat(retried.path("accountId")).isEqualTo(lost.path("accountId"));
      assertThat(sdk(2, retried).listQueues().queueUrls()).isEmpty();

      cluster.admin("RemoveTenant", Map.of("name", name, "graceSeconds", 0));
      var heirs =
          cluster.admin("CreateTenant", Map.of("name", name, "accountId", lost.path("accountId")));

      assertThat(answer(client, 3, call.nextAttempt().nextAttempt()).status()).isEqualTo(503);
      assertThat(cluster.tideq("key", "list", name).findValuesAsString("accessKey"))
          .containsExactly(id(heirs));
    }
  }

  @Test
  void aRetryGivesNoOrphanToATenantThatHasJustTakenItsName() throws Exception {
    cluster.admin("CreateTenant", Map.of("name", name));
    replaceTenant();
    byte[] json = JsonMapper.shared().writeValueAsBytes(Map.of("id", "0-999", "tenant", name));
    var call =
        new Call(cluster.file().admin(), Actions.admin("RestoreOrphan"), json)
            .withInvocation(Invocation.first());

    try (var client = new Client(1, cluster.file().trust())) {
      assertThat(answer(client, 1, call).errorMessage()).contains("no orphan");
      assertThat(answer(client, 2, call.nextAttempt()).errorMessage()).contains("another tenant");
    }
  }

  @Test
  void aRepeatWithAnIdButNoNumberGetsNoKeyOfALaterTenant() {
    var request = Wire.json("{'tenant':'" + name + "'}");
    String[] id = {"amz-sdk-invocation-id", UUID.randomUUID().toString()};
    var admin = cluster.file().admin();
    cluster.admin("CreateTenant", Map.of("name", name));

    try (var wire = new Wire(cluster.endpoint(1))) {
      Supplier<Integer> attempt =
          () -> wire.call(Wire.Protocol.JSON, admin, "Admin.CreateKey", request, id).status();
      assertThat(List.of(attempt.get(), attempt.get())).containsOnly(200);
      replaceTenant();

      assertThat(attempt.get()).isEqualTo(503);
    }
  }

  private void replaceTenant() {
    cluster.admin("RemoveTenant", Map.of("name", name, "graceSeconds", 0));
    cluster.admin("CreateTenant", Map.of("name", name));
  }

  private Call creation(Map<String, String> request) throws IOException {
    byte[] json = JsonMapper.shared().writeValueAsBytes(request);
    return new Call(cluster.file().admin(), Actions.admin("CreateTenant"), json);
  }

  private Outcome.Answered answer(Client client, int node, Call call) {
    return (Outcome.Answered) client.connection(cluster.endpoint(node)).call(call).join();
  }

  @Test
  void theSdkRidesOutARateQuotaAndReportsTheOthers() throws Exception {
    var sqs = sdk(1, cluster.tideq("tenant", "create", name));
    String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
    cluster.tideq(
        "quota", "set", name, "--queues", "1", "--stored-mb", "1", "--requests-per-second", "5");

    await(
        "no queue can be added",
        () ->
            errorOf(() -> sqs.createQueue(r -> r.queueName("q" + UUID.randomUUID())))
                .equals("OverLimit"));
    for (int i = 0; i < 8; i++) sqs.sendMessage(r -> r.queueUrl(url).messageBody("small"));
    String incompressible =
        new Random(1).ints(300_000, 'A', 'z').mapToObj(Character::toString).collect(joining());
    await(
        "the tenant is full",
        () ->
            errorOf(() -> sqs.sendMessage(r -> r.queueUrl(url).messageBody(incompressible)))
                .equals("OverLimit"));
    sqs.purgeQueue(r -> r.queueUrl(url));
    await(
        "there is room again",
        () -> errorOf(() -> sqs.sendMessage(r -> r.queueUrl(url).messageBody("small"))).isEmpty());
  }

  @Test
  void aRefusedCallWritesNoMoreThanTwiceItsSizeToTheAuditLog() throws Exception {
    var sqs = sdk(1, cluster.tideq("tenant", "create", name));
    String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
    String policy = "\u007f".repeat(8_000);

    assertThatThrownBy(() ->
            sqs.setQueueAttributes(
                r -> r.queueUrl(url).attributesWithStrings(Map.of("Policy", policy))))
        .isInstanceOf(SqsException.class);

    int written =
        Files.readAllLines(cluster.nodeDir(1).resolve("node.log")).stream()
            .filter(line -> line.contains("SetQueueAttributes") && line.contains(name))
            .mapToInt(String::length)
            .sum();
    assertThat(written).isLessThan(2 * policy.length() + 2_000);
  }

  @Test
  void theAuditLogKeepsTextAsTextAndNoFileHoldsASecret() throws Exception {
    var key = cluster.tideq("tenant", "create", name);
    var sqs = sdk(1, key);
    String url = sqs.createQueue(r -> r.queueName("jobs")).queueUrl();
    String odd =
        "x\"}\n{\"action\":\"\u2028${java:os}/" + key.path("accountId").asString() + "/jobs";
    sqs.purgeQueue(r -> r.queueUrl(odd));
    sqs.deleteQueue(r -> r.queueUrl(url));

    var done =
        Files.readAllLines(cluster.nodeDir(1).resolve("node.log")).stream()
            .filter(line -> line.contains(" audit: ") && line.contains(name))
            .map(line -> JsonMapper.shared().readTree(line.substring(line.indexOf('{'))))
            .filter(entry -> entry.path("outcome").asString().equals("ok"))
            .toList();
    assertThat(done)
        .extracting(entry -> entry.path("action").asString())
        .containsExactly("CreateTenant", "PurgeQueue", "DeleteQueue");
    assertThat(done.get(1).path("QueueUrl").asString()).isEqualTo(odd);
    assertThat(filesHolding(id(key)))
        .as("the search works")
        .anyMatch(file -> file.startsWith(cluster.nodeDir(1).resolve("data")));
    assertThat(filesHolding(key.path("secretKey").asString())).isEmpty();
  }

  private List<Path> filesHolding(String text) throws IOException {
    var found = new ArrayList<Path>();
    for (var file : MoreFiles.fileTraverser().breadthFirst(cluster.nodeDir(1))) {
      try {
        if (Files.isRegularFile(file) && Files.readString(file, ISO_8859_1).contains(text))
          found.add(file);
      } catch (NoSuchFileException _) {
        // The node is running, and has just freed it.
      }
    }
    return found;
  }

  private void awaitOnEveryNode(JsonNode key, String error) throws InterruptedException {
    for (int node : cluster.ids()) {
      var sqs = sdk(node, key);
      await(
          "node " + node + " answers '" + error + "'",
          () -> errorOf(sqs::listQueues).equals(error));
    }
  }

  private static String errorOf(Runnable call) {
    try {
      call.run();
      return "";
    } catch (SqsException e) {
      return e.awsErrorDetails().errorCode();
    }
  }

  private static String id(JsonNode key) {
    return key.path("accessKey").asString();
  }

  private SqsClient sdk(int node, JsonNode key) {
    clients.add(cluster.sdk(node, id(key), key.path("secretKey").asString()).build());
    return clients.getLast();
  }
}
