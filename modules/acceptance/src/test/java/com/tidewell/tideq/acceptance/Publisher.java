package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sns.SnsClient;
import software.amazon.awssdk.services.sns.model.SnsException;

/** A tenant's stock clients of SNS. Each call goes to the next node. */
final class Publisher implements AutoCloseable {
  private final Tenant tenant;
  private final List<SnsClient> sdks;
  private int turn;

  Publisher(Tenant tenant) {
    this.tenant = tenant;
    var key = tenant.credentials();
    sdks =
        tenant.endpoints().stream()
            .map(endpoint -> sdk(endpoint, key.accessKey(), key.secretKey()))
            .toList();
  }

  static SnsClient sdk(URI endpoint, String accessKey, String secretKey) {
    return SnsClient.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .credentialsProvider(() -> AwsBasicCredentials.create(accessKey, secretKey))
        .build();
  }

  static void assertRefused(String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SnsException.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).as(e.getMessage()).isEqualTo(code));
  }

  SnsClient sns() {
    return sdks.get(turn++ % sdks.size());
  }

  String createTopic(String name) {
    var attributes = Map.of("FifoTopic", "" + name.endsWith(".fifo"));
    return sns().createTopic(r -> r.name(name).attributes(attributes)).topicArn();
  }

  /** For raw delivery, unless the attributes say otherwise. They are names and values in turn. */
  @CanIgnoreReturnValue
  String subscribe(String topic, String queue, String... attributes) {
    var all = new HashMap<>(Map.of("RawMessageDelivery", "true"));
    for (int i = 0; i < attributes.length; i += 2) all.put(attributes[i], attributes[i + 1]);
    String arn = queue.startsWith("arn:") ? queue : tenant.arn(queue);
    return sns()
        .subscribe(r -> r.topicArn(topic).protocol("sqs").endpoint(arn).attributes(all))
        .subscriptionArn();
  }

  void publish(String topic, String body) {
    sns().publish(r -> r.topicArn(topic).message(body));
  }

  Map<String, String> subscription(String arn) {
    return sns().getSubscriptionAttributes(r -> r.subscriptionArn(arn)).attributes();
  }

  void awaitDeliveries(String topic) throws InterruptedException {
    DevCluster.await(
        "nothing waits",
        () ->
            "0"
                .equals(
                    sns()
                        .getTopicAttributes(r -> r.topicArn(topic))
                        .attributes()
                        .get("MessagesWaiting")));
  }

  /** Receives and deletes all that one of the tenant's queues holds. */
  List<String> drain(String queue) {
    var bodies = new ArrayList<String>();
    for (var some = tenant.receive(queue); !some.isEmpty(); some = tenant.receive(queue)) {
      for (var message : some) {
        bodies.add(message.body());
        tenant.delete(queue, message);
      }
    }
    return bodies;
  }

  @Override
  public void close() {
    sdks.forEach(SnsClient::close);
  }
}
