package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Publisher.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sns.model.MessageAttributeValue;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(SharedCluster.class)
class TopicFiltersTest {
  private static final String FILTER = "FilterPolicy";
  private static final String SCOPE = "FilterPolicyScope";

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
  void aDotInAKeyIsTheSameAsAnObject() throws Exception {
    subscribeOnBodies(app, "{'detail.kind': ['paid']}");
    var bodies = List.of(json("{'detail': {'kind': 'paid'}}"), json("{'detail.kind': 'paid'}"));

    bodies.forEach(body -> app.publish(topic, body));
    app.publish(topic, json("{'detail': {'kind': 'due'}}"));

    assertThat(delivered()).isEqualTo(bodies);
  }

  @Test
  void aBodyMatchesHoweverDeepOrLongItsOtherPartsAre() throws Exception {
    subscribeOnBodies(app, "{'kind': ['paid']}");

    for (String other :
        List.of(
            "'a':" + "[".repeat(50_000) + "]".repeat(50_000),
            "'\\ud800':1",
            "'a':" + "9".repeat(50_000),
            "'" + "a".repeat(100_000) + "':1"))
      app.publish(topic, json("{" + other + ", 'kind': 'paid'}"));

    assertThat(delivered().size()).isEqualTo(4);
  }

  @Test
  void existsNeedsAValueAndItsNegationSomeAttribute() throws Exception {
    tenant.createQueue("others");
    subscribeOnBodies(app, "{'kind': [{'exists': true}]}");
    app.subscribe(topic, "others", FILTER, json("{'kind': [{'exists': false}]}"));

    for (String kind : List.of("null", "''", "0"))
      app.publish(topic, json("{'kind':" + kind + "}"));
    publish("with a depot", Map.of("depot", value("String", "Leeds")));

    assertThat(delivered()).containsExactly(json("{'kind':0}"));
    assertThat(app.drain("others")).containsExactly("with a depot");
  }

  @Test
  void anArrayOfNumbersMatchesByAnyOfThem() throws Exception {
    app.subscribe(topic, "billing", FILTER, json("{'price': [{'numeric': ['>', 7]}]}"));

    publish("dear", Map.of("price", value("Number.Array", "[7, 8.5]")));
    publish("cheap", Map.of("price", value("Number.Array", "[6, 7]")));

    assertThat(delivered()).containsExactly("dear");
    assertRefused(
        "ParameterValueInvalid",
        () -> publish("x", Map.of("price", value("Number.Array", "[true]"))));
  }

  @Test
  void aMessageMayHaveAHundredAttributes() {
    tenant.createQueue("audit");
    app.subscribe(topic, "billing", FILTER, json("{'a99': ['v']}"));
    app.subscribe(topic, "audit", "RawMessageDelivery", "false");
    var attributes = new HashMap<String, MessageAttributeValue>();
    for (int i = 0; i < 100; i++) attributes.put("a" + i, value("String", "v"));

    app.sns()
        .publish(r -> r.topicArn(topic).subject("s").message("x").messageAttributes(attributes));

    assertThat(tenant.take("billing").messageAttributes()).hasSize(100);
    assertThat(JsonMapper.shared().readTree(tenant.take("audit").body()).path("MessageAttributes"))
        .hasSize(100);
    attributes.put("more", value("String", "v"));
    assertRefused("InvalidParameter", () -> publish("x", attributes));
  }

  @Test
  void aRemovedFilterTakesItsScopeAlong() throws Exception {
    String arn = app.subscribe(topic, "billing", SCOPE, "MessageBody", FILTER, json("{'a': [1]}"));

    for (String filter : List.of("", json("{'kind': ['paid']}")))
      app.sns()
          .setSubscriptionAttributes(
              r -> r.subscriptionArn(arn).attributeName(FILTER).attributeValue(filter));
    publish("invoice 881", Map.of("kind", value("String", "paid")));

    assertThat(delivered()).containsExactly("invoice 881");
  }

  @Test
  void aLongWildcardIsOneComparison() throws Exception {
    subscribeOnBodies(app, "{'note': [{'wildcard': '*" + "a".repeat(7_000) + "b*'}]}");

    for (String end : List.of("a", "b"))
      app.publish(topic, json("{'note': '" + "a".repeat(200_000) + end + "'}"));

    assertThat(delivered()).map(body -> body.contains("b")).containsExactly(true);
  }

  @Test
  void aPartnersCostlyFilterRefusesNoPublishAndLosesNothing(Tenant partner) throws Exception {
    app.subscribe(topic, "billing");
    app.sns()
        .addPermission(r ->
            r.topicArn(topic)
                .label("p")
                .awsAccountIds(partner.accountId())
                .actionNames("Subscribe"));
    partner.createQueue(
        "billing",
        "Policy",
        json(
            "{'Statement': {'Effect': 'Allow', 'Principal': {'Service': 'sns.amazonaws.com'}, 'Action': '*'}}"));
    try (var partnersApp = new Publisher(partner)) {
      subscribeOnBodies(partnersApp, "{'a': [" + "{'prefix': 'x'},".repeat(149) + "1]}");

      app.publish(topic, json("{'a': [" + "'y',".repeat(20_000) + "1]}"));
      app.publish(topic, json("{'a': ['y']}"));

      assertThat(delivered().size()).isEqualTo(2);
      assertThat(partnersApp.drain("billing").size()).isEqualTo(1);
    }
  }

  private void subscribeOnBodies(Publisher subscriber, String filter) {
    subscriber.subscribe(topic, "billing", SCOPE, "MessageBody", FILTER, json(filter));
  }

  private void publish(String body, Map<String, MessageAttributeValue> attributes) {
    app.sns().publish(r -> r.topicArn(topic).message(body).messageAttributes(attributes));
  }

  private List<String> delivered() throws InterruptedException {
    app.awaitDeliveries(topic);
    return app.drain("billing");
  }

  private static MessageAttributeValue value(String type, String text) {
    return MessageAttributeValue.builder().dataType(type).stringValue(text).build();
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
