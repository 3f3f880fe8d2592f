package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Publisher.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sns.model.MessageAttributeValue;
import software.amazon.awssdk.services.sns.model.PublishBatchRequestEntry;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(SharedCluster.class)
class TopicsTest {
  private Tenant tenant;
  private Publisher app;
  private String topic;

  @BeforeEach
  void createATopicAndAQueue(Tenant newTenant) {
    tenant = newTenant;
    app = new Publisher(tenant);
    topic = app.createTopic("invoices");
    tenant.createQueue("billing");
  }

  @AfterEach
  void close() {
    app.close();
  }

  @Test
  void aSearchMatchesTheTopicAndSubjectOnlyWhereACopyShowsThem() throws InterruptedException {
    tenant.createQueue("audit");
    app.subscribe(topic, "billing");
    app.subscribe(topic, "audit", "RawMessageDelivery", "false");
    app.sns().publish(r -> r.topicArn(topic).message("paid").subject("No. 881"));
    app.awaitDeliveries(topic);

    for (String text : List.of("invoice", "881")) {
      assertThat(List.of("billing", "audit"))
          .map(queue -> tenant.call("SearchMessages", Map.of("QueueUrl", queue, "Text", text)))
          .map(found -> found.path("Messages").size())
          .containsExactly(0, 1);
    }
  }

  @Test
  void aSearchFindsANotificationByItsBodyAndByWhatWasPublished() {
    app.subscribe(topic, "billing", "RawMessageDelivery", "false");
    String order = "{\"order\":\"A-1742\"}";
    String id = app.sns().publish(r -> r.topicArn(topic).message(order.repeat(50))).messageId();
    String body = tenant.take("billing").body();
    app.sns().publish(r -> r.topicArn(topic).message("another"));

    assertThat(List.of(id, order, body))
        .map(text -> tenant.call("SearchMessages", Map.of("QueueUrl", "billing", "Text", text)))
        .map(found -> found.path("Messages").size())
        .containsExactly(1, 1, 1);
  }

  @Test
  void oneQueueGetsTheMessageItselfAndAnotherANotification() {
    tenant.createQueue("audit");
    app.subscribe(topic, "billing");
    app.subscribe(topic, "audit", "RawMessageDelivery", "false");
    String body = "{\"total\": \"12 € & <tax>\"}\n";
    var attributes =
        Map.of(
            "kind", text("paid"),
            "seal",
                MessageAttributeValue.builder()
                    .dataType("Binary")
                    .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                    .build());

    String id =
        app.sns()
            .publish(r ->
                r.topicArn(topic).message(body).subject("No. 881").messageAttributes(attributes))
            .messageId();

    var raw = tenant.take("billing");
    assertThat(raw.body()).isEqualTo(body);
    assertThat(raw.messageAttributes()).containsOnlyKeys("kind", "seal");
    var wrapped = tenant.take("audit");
    assertThat(wrapped.messageAttributes()).isEmpty();
    var notification = JsonMapper.shared().readTree(wrapped.body());
    assertThat(
            Stream.of(
                    "/Type",
                    "/MessageId",
                    "/TopicArn",
                    "/Subject",
                    "/Message",
                    "/MessageAttributes/seal/Value")
                .map(at -> notification.at(at).asString()))
        .containsExactly("Notification", id, topic, "No. 881", body, "AP8=");
    assertThat(notification.path("Timestamp").asString()).matches(".{19}\\.\\d{3}Z");
  }

  @Test
  void aTopicsDedupIdSuppressesNoSendToItsSubscriber() throws Exception {
    String ordered = app.createTopic("routes.fifo");
    String url = tenant.createQueue("routes.fifo");
    app.subscribe(ordered, "routes.fifo");
    app.sns()
        .publish(r ->
            r.topicArn(ordered)
                .message("stop")
                .messageGroupId("truck")
                .messageDeduplicationId("1"));
    app.awaitDeliveries(ordered);

    tenant.call(
        "SendMessage",
        Map.of(
            "QueueUrl", url,
            "MessageBody", "stop",
            "MessageGroupId", "truck",
            "MessageDeduplicationId", "1"));

    assertThat(tenant.counts(url).getFirst()).isEqualTo(2);
  }

  @Test
  void aFifoTopicKeepsItsOrderAndKnowsAResend() throws Exception {
    String ordered = app.createTopic("routes.fifo");
    tenant.createQueue("routes.fifo");
    app.subscribe(ordered, "routes.fifo");
    app.subscribe(ordered, "billing", "RawMessageDelivery", "false");
    var bodies = IntStream.range(0, 10).mapToObj(i -> "stop-" + i).toList();
    var entries =
        bodies.stream()
            .map(body ->
                PublishBatchRequestEntry.builder()
                    .id(body)
                    .message(body)
                    .messageGroupId("truck")
                    .messageDeduplicationId(body)
                    .messageAttributes(Map.of("kind", text("stop")))
                    .build())
            .toList();

    var first =
        app.sns().publishBatch(r -> r.topicArn(ordered).publishBatchRequestEntries(entries));
    var again =
        app.sns().publishBatch(r -> r.topicArn(ordered).publishBatchRequestEntries(entries));
    app.awaitDeliveries(ordered);

    assertThat(again.successful()).hasSize(10).isEqualTo(first.successful());
    assertThat(app.drain("routes.fifo")).isEqualTo(bodies);
    assertThat(app.drain("billing"))
        .hasSize(10)
        .anyMatch(body -> body.contains(first.successful().getFirst().sequenceNumber()));
    assertRefused("InvalidParameter", () -> app.publish(ordered, "no group"));
    assertRefused("InvalidParameter", () -> app.subscribe(topic, "routes.fifo"));
  }

  @Test
  void aChangeOfASubscriptionHoldsForTheNextPublishOnAnyNode() throws Exception {
    app.publish(topic, "too early");
    String arn = app.subscribe(topic, "billing", "FilterPolicy", "{\"kind\": [\"paid\"]}");
    assertThat(app.subscribe(topic, "billing", "FilterPolicy", "{\"kind\":[\"paid\"]}"))
        .isEqualTo(arn);
    assertRefused("InvalidParameter", () -> app.subscribe(topic, "billing", "FilterPolicy", "{}"));

    for (String kind : List.of("paid", "void"))
      app.sns()
          .publish(
              r -> r.topicArn(topic).message(kind).messageAttributes(Map.of("kind", text(kind))));
    app.sns()
        .setSubscriptionAttributes(r ->
            r.subscriptionArn(arn)
                .attributeName("FilterPolicyScope")
                .attributeValue("MessageBody"));
    Stream.of("{\"kind\":\"paid\"}", "{\"kind\":\"void\"}", "paid")
        .forEach(body -> app.publish(topic, body));
    app.sns().unsubscribe(r -> r.subscriptionArn(arn));
    app.publish(topic, "{\"kind\":\"paid\",\"late\":true}");
    app.awaitDeliveries(topic);

    assertThat(app.drain("billing")).containsExactly("paid", "{\"kind\":\"paid\"}");
    assertRefused("NotFound", () -> app.subscription(arn));
  }

  @Test
  void aLateRetryOfSubscribeNamesNoSubscriptionThatItDidNotAskFor(DevCluster cluster)
      throws Exception {
    var attributes = Map.of("RawMessageDelivery", "false");
    var request =
        Map.of(
            "TopicArn",
            topic,
            "Protocol",
            "sqs",
            "Endpoint",
            tenant.arn("billing"),
            "Attributes",
            attributes);
    var call =
        new Call(
                tenant.credentials(),
                Actions.sns("Subscribe"),
                JsonMapper.shared().writeValueAsBytes(request))
            .withInvocation(Invocation.first());
    var retry = call.nextAttempt();
    try (var client = new Client(1, ClusterFile.read(cluster.clusterFile()).trust())) {
      Function<Call, Outcome.Answered> ask =
          each -> (Outcome.Answered) client.connection(cluster.endpoint(1)).call(each).join();
      String arn = ask.apply(call).json().path("SubscriptionArn").asString();
      assertThat(ask.apply(retry).json().path("SubscriptionArn").asString()).isEqualTo(arn);

      app.sns().unsubscribe(r -> r.subscriptionArn(arn));
      assertThat(ask.apply(retry.nextAttempt()).status()).isEqualTo(503);
      app.subscribe(topic, "billing");
      assertThat(ask.apply(retry.nextAttempt().nextAttempt()).status()).isEqualTo(503);
    }
  }

  @Test
  void whileItsQueueIsGoneAMessageGoesToTheSubscriptionsDeadLetterQueue() throws Exception {
    tenant.createQueue("failed");
    String arn =
        app.subscribe(
            topic,
            "billing",
            "RedrivePolicy",
            "{\"deadLetterTargetArn\":\"" + tenant.arn("failed") + "\"}");

    tenant.sqs().deleteQueue(r -> r.queueUrl("billing"));
    app.publish(topic, "in between");
    assertThat(app.subscription(arn)).containsEntry("Obstacle", "deleted");
    tenant.createQueue("billing");
    app.publish(topic, "to the new queue");
    app.awaitDeliveries(topic);

    assertThat(app.drain("failed")).containsExactly("in between");
    assertThat(app.drain("billing")).containsExactly("to the new queue");
  }

  @Test
  void structuredMessagesAreDuplicatesOnlyIfTheyAreEqualThroughout() throws Exception {
    var attributes = Map.of("FifoTopic", "true", "ContentBasedDeduplication", "true");
    String orders =
        app.sns().createTopic(r -> r.name("orders.fifo").attributes(attributes)).topicArn();
    tenant.createQueue("jobs.fifo");
    app.subscribe(orders, "jobs.fifo");

    for (int order : List.of(1, 2, 1)) {
      String message =
          JsonMapper.shared()
              .writeValueAsString(Map.of("default", "order " + order, "sqs", "plan"));
      app.sns()
          .publish(r ->
              r.topicArn(orders).messageGroupId("g").messageStructure("json").message(message));
    }
    app.awaitDeliveries(orders);

    assertThat(app.drain("jobs.fifo")).containsExactly("plan", "plan");
  }

  @Test
  void aNotificationNamesItsTopicAsThePublisherDid() {
    app.subscribe(topic, "billing", "RawMessageDelivery", "false");
    String abroad = topic.replace("us-east-1", "eu-west-1");

    app.publish(abroad, "invoice 881");

    assertThat(tenant.take("billing").body()).contains(abroad);
  }

  @Test
  void aCopyHasItsQueuesDelay() throws Exception {
    app.subscribe(topic, "billing");
    tenant.set("billing", "DelaySeconds", "600");

    app.publish(topic, "later");
    app.awaitDeliveries(topic);

    assertThat(tenant.counts("billing")).containsExactly(0, 0, 1);
  }

  @Test
  void theLargestMessageIsReceivedAndOneWhoseNotificationWouldBeLargerIsRefused() {
    assertRefused("InvalidParameter", () -> app.publish(topic, "x".repeat((256 << 10) + 1)));
    app.sns()
        .setTopicAttributes(
            r -> r.topicArn(topic).attributeName("MaximumMessageSize").attributeValue("1048576"));
    app.subscribe(topic, "billing", "RawMessageDelivery", "false");

    for (String body : List.of("\"".repeat(523_000), "x".repeat(1_047_000))) {
      app.publish(topic, body);
      assertThat(
              JsonMapper.shared()
                  .readTree(tenant.take("billing").body())
                  .path("Message")
                  .asString())
          .isEqualTo(body);
    }
    assertRefused("InvalidParameter", () -> app.publish(topic, "\"".repeat(525_000)));
  }

  @Test
  void noCallOnQueuesReachesATopic() {
    assertThat(tenant.sqs().listQueues().queueUrls()).hasSize(1);
    assertThat(tenant.sqs().listQueues(r -> r.queueNamePrefix("~")).queueUrls()).isEmpty();
    for (String action : List.of("SendMessage", "ReceiveMessage", "PurgeQueue", "DeleteQueue"))
      assertThat(tenant.errorOf(action, Map.of("QueueUrl", "~invoices", "MessageBody", "x")))
          .isEqualTo("QueueDoesNotExist");
    assertThat(tenant.errorOf("ListMessages", Map.of("QueueUrl", "~invoices")))
        .isEqualTo("QueueDoesNotExist");
    assertRefused("InvalidParameter", () -> app.subscribe(topic, "~invoices"));
  }

  @Test
  void listingsArePaged() {
    for (int i = 0; i < 101; i++) {
      tenant.createQueue("depot-" + i);
      app.subscribe(topic, "depot-" + i);
      app.subscribe(app.createTopic("news-" + i), "billing");
    }

    assertThat(app.sns().listTopicsPaginator().topics()).hasSize(102).doesNotHaveDuplicates();
    assertThat(app.sns().listSubscriptionsPaginator().subscriptions())
        .hasSize(202)
        .doesNotHaveDuplicates();
    assertThat(app.sns().listSubscriptionsByTopicPaginator(r -> r.topicArn(topic)).subscriptions())
        .hasSize(101)
        .doesNotHaveDuplicates();
  }

  @Test
  void theCommandLineCarriesAMessageAndShowsItsTopic() throws Exception {
    String arn = tideq("topic", "create", "news");
    String subscription =
        tideq(
            "topic", "subscribe", "news", "billing", "--raw", "--filter", "{\"kind\": [\"paid\"]}");

    assertThat(tideq("publish", arn, "invoice 881", "--attribute", "kind=paid")).hasSize(36);

    assertThat(tenant.take("billing").body()).isEqualTo("invoice 881");
    assertThat(tideq("topic", "list")).containsPattern("news +1 +0 +-");
    assertThat(tideq("topic", "show", "news")).containsPattern("billing +0 +- +- +" + subscription);
    assertThat(tideq("topic", "unsubscribe", subscription)).isEqualTo("Unsubscribed.");
    assertThat(tideq("topic", "delete", "news", "--yes")).isEqualTo("Deleted news.");
    assertRefused("NotFound", () -> app.publish(arn, "late"));
  }

  private String tideq(String... arguments) throws Exception {
    var command =
        Stream.concat(Stream.of(DevCluster.ROOT.resolve("bin/tideq")), Stream.of(arguments));
    return Program.run(tenant.commandEnvironment(), "", command.toList()).succeeds();
  }

  private static MessageAttributeValue text(String value) {
    return MessageAttributeValue.builder().dataType("String").stringValue(value).build();
  }
}
