package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.ListMessageMoveTasksResultEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SqsException;
import tools.jackson.databind.JsonNode;

/** A new tenant with stock clients. Each call goes to the next node, so no test favours one. */
final class Tenant implements AutoCloseable {
  private final String name = "t-" + UUID.randomUUID();
  private final DevCluster cluster;
  private final BlockingClient plain;
  private final Credentials credentials;
  private final String accountId;
  private final List<SqsClient> sdks;
  private int turn;

  Tenant(DevCluster cluster) {
    this.cluster = cluster;
    plain = new BlockingClient(cluster.file());
    var made =
        plain.call(cluster.file().admin(), Actions.admin("CreateTenant"), Map.of("name", name));
    credentials =
        new Credentials(made.get("accessKey").asString(), made.get("secretKey").asString());
    accountId = made.get("accountId").asString();
    sdks =
        cluster.ids().stream()
            .map(
                node -> cluster.sdk(node, credentials.accessKey(), credentials.secretKey()).build())
            .toList();
  }

  static void assertRefused(String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SqsException.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).as(e.getMessage()).isEqualTo(code));
  }

  String name() {
    return name;
  }

  String accountId() {
    return accountId;
  }

  Credentials credentials() {
    return credentials;
  }

  BlockingClient dial() {
    return new BlockingClient(cluster.file());
  }

  List<URI> endpoints() {
    return cluster.file().endpoints();
  }

  /** Points a stock client in another process at this tenant, and at nothing of the user's. */
  Map<String, String> commandEnvironment() {
    return Map.of(
        "TIDEQ_ENDPOINT",
        endpoints().getFirst().toString(),
        "TIDEQ_ACCESS_KEY",
        credentials().accessKey(),
        "TIDEQ_SECRET_KEY",
        credentials().secretKey());
  }

  Map<String, String> awsEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoints().getFirst().toString(),
        "AWS_ACCESS_KEY_ID",
        credentials().accessKey(),
        "AWS_SECRET_ACCESS_KEY",
        credentials().secretKey(),
        "AWS_DEFAULT_REGION",
        "us-east-1",
        "AWS_REGION",
        "us-east-1",
        "AWS_EC2_METADATA_DISABLED",
        "true",
        "AWS_CONFIG_FILE",
        "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE",
        "/dev/null");
  }

  SqsClient sqs() {
    return sqs(turn++ % sdks.size() + 1);
  }

  SqsClient sqs(int node) {
    return sdks.get(node - 1);
  }

  /** For our own actions, and for requests that the SDK would not make. */
  @CanIgnoreReturnValue
  JsonNode call(String action, Map<String, ?> request) {
    return plain.call(credentials, Actions.sqs(action), request);
  }

  /** The error's shape, such as {@code QueueDoesNotExist}, or empty if the call succeeds. */
  String errorOf(String action, Map<String, ?> request) {
    try {
      call(action, request);
      return "";
    } catch (CallFailedException e) {
      return e.errorCode();
    }
  }

  /** Takes the attributes as names and values in turn, and gives the queue's URL. */
  @CanIgnoreReturnValue
  String createQueue(String name, String... attributes) {
    var all = new HashMap<String, String>();
    if (name.endsWith(".fifo")) all.put("FifoQueue", "true");
    for (int i = 0; i < attributes.length; i += 2) all.put(attributes[i], attributes[i + 1]);
    return sqs().createQueue(r -> r.queueName(name).attributesWithStrings(all)).queueUrl();
  }

  String arn(String name) {
    return "arn:aws:sqs:us-east-1:" + accountId + ":" + name;
  }

  String redrivePolicy(String target, int maxReceiveCount) {
    return "{\"deadLetterTargetArn\":\""
        + arn(target)
        + "\",\"maxReceiveCount\":"
        + maxReceiveCount
        + "}";
  }

  void set(String url, String attribute, String value) {
    sqs().setQueueAttributes(r -> r.queueUrl(url).attributesWithStrings(Map.of(attribute, value)));
  }

  Map<String, String> attributes(String url) {
    return sqs()
        .getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings("All"))
        .attributesAsStrings();
  }

  /** The visible, in-flight and delayed messages. */
  List<Integer> counts(String url) {
    var all = attributes(url);
    return Stream.of("", "NotVisible", "Delayed")
        .map(kind -> Integer.valueOf(all.get("ApproximateNumberOfMessages" + kind)))
        .toList();
  }

  @CanIgnoreReturnValue
  String send(String url, String body) {
    return sqs().sendMessage(r -> r.queueUrl(url).messageBody(body)).messageId();
  }

  /** Takes up to ten messages with all their attributes, without waiting. */
  List<Message> receive(String url) {
    return sqs()
        .receiveMessage(r ->
            r.queueUrl(url)
                .maxNumberOfMessages(10)
                .messageSystemAttributeNamesWithStrings("All")
                .messageAttributeNames("All"))
        .messages();
  }

  /** Waits for one message. */
  @CanIgnoreReturnValue
  Message take(String url) {
    var messages =
        sqs()
            .receiveMessage(r ->
                r.queueUrl(url)
                    .waitTimeSeconds(20)
                    .messageSystemAttributeNamesWithStrings("All")
                    .messageAttributeNames("All"))
            .messages();
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  void delete(String url, Message message) {
    sqs().deleteMessage(r -> r.queueUrl(url).receiptHandle(message.receiptHandle()));
  }

  void hide(String url, Message message, int seconds) {
    sqs()
        .changeMessageVisibility(
            r -> r.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(seconds));
  }

  /** Has a message use up its one delivery, and waits until it is in the dead-letter queue. */
  void deadLetter(String url, String deadUrl, String body) throws InterruptedException {
    send(url, body);
    hide(url, take(url), 0);
    DevCluster.await(
        "it is a dead letter", () -> receive(url).isEmpty() && counts(deadUrl).getFirst() == 1);
  }

  ListMessageMoveTasksResultEntry latestMoveTask(String queue) {
    return sqs().listMessageMoveTasks(r -> r.sourceArn(arn(queue))).results().getFirst();
  }

  @Override
  public void close() {
    sdks.forEach(SqsClient::close);
    plain.close();
  }
}
