package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Publisher.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Credentials;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tenant's topic, and another's queue. */
@ExtendWith(SharedCluster.class)
class SharedTopicsTest {
  private Tenant owner;
  private Tenant partner;
  private Publisher ownersApp;
  private Publisher partnersApp;
  private String topic;

  @BeforeEach
  void createATopicAndAQueue(Tenant first, Tenant second) {
    owner = first;
    partner = second;
    ownersApp = new Publisher(owner);
    partnersApp = new Publisher(partner);
    topic = ownersApp.createTopic("invoices");
    partner.createQueue("inbox");
  }

  @AfterEach
  void close() {
    ownersApp.close();
    partnersApp.close();
  }

  @Test
  void aPartnerDoesOnlyWhatTheTopicsPolicyAllows() {
    assertRefused("NotFound", () -> partnersApp.subscribe(topic, "inbox"));
    assertRefused("NotFound", () -> partnersApp.publish(topic, "forged"));
    assertRefused("NotFound", () -> partnersApp.sns().deleteTopic(r -> r.topicArn(topic)));

    letThePartner("Subscribe");
    String arn = partnersApp.subscribe(topic, "inbox");
    assertRefused("AuthorizationError", () -> partnersApp.publish(topic, "forged"));
    assertRefused(
        "AuthorizationError",
        () -> partnersApp.sns().setTopicAttributes(r -> r.topicArn(topic).attributeName("Policy")));
    letThePartner("Publish");
    partnersApp.publish(topic, "welcome");

    ownersApp.sns().removePermission(r -> r.topicArn(topic).label("Subscribe"));
    assertThat(partnersApp.sns().listSubscriptions().subscriptions()).hasSize(1);
    partnersApp.sns().unsubscribe(r -> r.subscriptionArn(arn));
    assertRefused("AuthorizationError", () -> partnersApp.subscribe(topic, "inbox"));
    assertThat(partnersApp.sns().listSubscriptions().subscriptions()).isEmpty();
  }

  @Test
  void aPartnersQueueReceivesOnlyWhileItsPolicyAllowsThatTopic() throws Exception {
    assertRefused("AuthorizationError", () -> ownersApp.subscribe(topic, partner.arn("inbox")));
    letThePartner("Subscribe");
    String arn = partnersApp.subscribe(topic, "inbox");

    ownersApp.publish(topic, "under no policy");
    assertThat(partnersApp.subscription(arn)).containsEntry("Obstacle", "denied");
    admit(topic);
    ownersApp.publish(topic, "allowed");
    admit(topic + "-other");
    ownersApp.publish(topic, "under another topic's grant");
    ownersApp.awaitDeliveries(topic);

    assertThat(partnersApp.drain("inbox")).containsExactly("allowed");
  }

  @Test
  void aPartnerOverItsQuotaHoldsUpNobodyAndGetsAllLater(DevCluster cluster) throws Exception {
    admit(topic);
    owner.createQueue("billing");
    ownersApp.subscribe(topic, "billing");
    String arn = ownersApp.subscribe(topic, partner.arn("inbox"));
    var published = publishUntilThePartnerIsFull(cluster, arn);

    DevCluster.await(
        "the other queue has all", () -> owner.counts("billing").getFirst() == published.size());
    assertThat(partner.counts("inbox").getFirst()).isLessThan(published.size());
    partner.sqs().deleteQueue(r -> r.queueUrl("hoard"));
    ownersApp.awaitDeliveries(topic);

    assertThat(partnersApp.drain("inbox")).isEqualTo(published);
  }

  @Test
  void whatWaitsForAQueueThatIsDeletedGoesToTheDeadLetterQueue(DevCluster cluster)
      throws Exception {
    admit(topic);
    owner.createQueue("failed");
    String arn =
        ownersApp.subscribe(
            topic,
            partner.arn("inbox"),
            "RedrivePolicy",
            "{\"deadLetterTargetArn\":\"" + owner.arn("failed") + "\"}");
    var _ = publishUntilThePartnerIsFull(cluster, arn);
    ownersApp.publish(topic, "waiting");

    partner.sqs().deleteQueue(r -> r.queueUrl("inbox"));
    ownersApp.awaitDeliveries(topic);

    assertThat(ownersApp.drain("failed")).contains("waiting").doesNotHaveDuplicates();
  }

  @Test
  void aSuspendedPartnersQueueTakesNoCopyUntilItIsResumed(DevCluster cluster) throws Exception {
    admit(topic);
    owner.createQueue("billing");
    ownersApp.subscribe(topic, "billing");
    String arn = ownersApp.subscribe(topic, partner.arn("inbox"));
    cluster.admin("SuspendTenant", Map.of("name", partner.name()));

    for (String body : List.of("first", "second")) {
      ownersApp.publish(topic, body);
      owner.take("billing");
    }

    assertThat(ownersApp.subscription(arn))
        .containsEntry("MessagesWaiting", "2")
        .containsEntry("Obstacle", "suspended");
    cluster.tideq("tenant", "resume", partner.name());
    ownersApp.awaitDeliveries(topic);
    assertThat(partnersApp.drain("inbox")).containsExactly("first", "second");
  }

  @Test
  void aSuspendedPartnersQueueCannotBeSubscribed(DevCluster cluster) {
    admit(topic);
    cluster.admin("SuspendTenant", Map.of("name", partner.name()));

    assertThatThrownBy(() -> ownersApp.subscribe(topic, partner.arn("inbox")))
        .hasMessageContaining("suspended");
    assertThat(ownersApp.sns().listSubscriptionsByTopic(r -> r.topicArn(topic)).subscriptions())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"suspended", "does not allow"})
  void suspensionAndDenialBindTheCallsOnASubscription(String refusal, DevCluster cluster) {
    letThePartner("Subscribe");
    String arn = partnersApp.subscribe(topic, "inbox");
    if (refusal.equals("suspended")) {
      cluster.admin("SuspendTenant", Map.of("name", owner.name()));
    } else {
      String denial =
          "{\"Statement\":{\"Effect\":\"Deny\",\"Principal\":\"*\",\"Action\":\"sns:*\"}}";
      ownersApp
          .sns()
          .setTopicAttributes(
              r -> r.topicArn(topic).attributeName("Policy").attributeValue(denial));
    }

    assertThatThrownBy(() ->
            partnersApp
                .sns()
                .setSubscriptionAttributes(r ->
                    r.subscriptionArn(arn)
                        .attributeName("RawMessageDelivery")
                        .attributeValue("false")))
        .hasMessageContaining(refusal);
    partnersApp.sns().unsubscribe(r -> r.subscriptionArn(arn));
    assertThat(partnersApp.sns().listSubscriptions().subscriptions()).isEmpty();
  }

  @Test
  void aKeyWithAPrefixIsShownOnlyTheQueuesThatHaveIt(DevCluster cluster) {
    admit(topic);
    ownersApp.subscribe(topic, partner.arn("inbox"));
    for (String name : List.of("fraud-watch", "invoices-due")) {
      owner.createQueue(name);
      ownersApp.subscribe(topic, name);
    }
    var made = cluster.admin("CreateKey", Map.of("tenant", owner.name(), "prefix", "invoices"));
    var key = new Credentials(made.path("accessKey").asString(), made.path("secretKey").asString());

    try (var client = new BlockingClient(cluster.file())) {
      var listed =
          client.call(key, "AmazonSNS.ListSubscriptionsByTopic", Map.of("TopicArn", topic));

      assertThat(listed.findValuesAsString("Endpoint")).containsExactly(owner.arn("invoices-due"));
    }
  }

  private List<String> publishUntilThePartnerIsFull(DevCluster cluster, String arn)
      throws Exception {
    var _ = cluster.tideq("quota", "set", partner.name(), "--stored-mb", "1");
    byte[] noise = new byte[300_000];
    new Random(1).nextBytes(noise);
    var filler =
        Map.of(
            "QueueUrl",
            partner.createQueue("hoard"),
            "MessageBody",
            Base64.getEncoder().encodeToString(noise));
    for (int i = 0; i < 3; i++) partner.call("SendMessage", filler);
    var published = new ArrayList<String>();
    DevCluster.await(
        "the partner is full",
        () -> {
          published.add("invoice " + published.size());
          ownersApp.publish(topic, published.getLast());
          return "full".equals(ownersApp.subscription(arn).get("Obstacle"));
        });
    return published;
  }

  private void letThePartner(String action) {
    ownersApp
        .sns()
        .addPermission(r ->
            r.topicArn(topic).label(action).awsAccountIds(partner.accountId()).actionNames(action));
  }

  private void admit(String topicArn) {
    partner.set(
        "inbox",
        "Policy",
        """
        {"Statement": [{"Effect": "Allow", "Principal": {"Service": "sns.amazonaws.com"}, "Action": "sqs:SendMessage",
                        "Condition": {"ArnEquals": {"aws:SourceArn": "%s"}}}]}\
        """
            .formatted(topicArn));
  }
}
