package com.tidewell.tideq.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Corners of SNS that apps and their tests rely on. */
@ExtendWith(SharedCluster.class)
class SnsParityTest {
  @Test
  void aFilterMayHave150ValuesOnOneKeyAndOneOnAnother(Tenant tenant) {
    String url = tenant.createQueue("loads");
    String depots = IntStream.range(0, 150).mapToObj(Integer::toString).collect(joining(","));
    String filter = "{\"depot\": [" + depots + "], \"urgent\": [true]}";
    try (var app = new Publisher(tenant)) {
      String topic = app.createTopic("events");
      app.subscribe(topic, "loads", "FilterPolicyScope", "MessageBody", "FilterPolicy", filter);

      app.publish(topic, "{\"depot\": 150, \"urgent\": true}");
      app.publish(topic, "{\"depot\": 149, \"urgent\": true}");
    }
    assertThat(tenant.take(url).body()).contains("149");
    assertThat(tenant.receive(url)).isEmpty();
  }

  @Test
  void aTopicShowsItsDeliveryPolicyAndASubscriptionItsPrincipal(Tenant tenant) {
    tenant.createQueue("loads");
    try (var app = new Publisher(tenant)) {
      String topic = app.createTopic("events");
      String subscription = app.subscribe(topic, "loads");

      assertThat(
              app.sns()
                  .getTopicAttributes(r -> r.topicArn(topic))
                  .attributes()
                  .get("EffectiveDeliveryPolicy"))
          .contains("\"numRetries\":3");
      assertThat(
              app.sns()
                  .getSubscriptionAttributes(r -> r.subscriptionArn(subscription))
                  .attributes())
          .containsEntry("SubscriptionPrincipal", "arn:aws:iam::" + tenant.accountId() + ":root");
    }
  }
}
