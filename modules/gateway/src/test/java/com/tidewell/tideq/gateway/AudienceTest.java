package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.Subscriptions;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Whom a gateway addresses, when two subscriptions share a dead-letter queue. */
class AudienceTest {
  private static final long ACCOUNT = FakeCatalog.TENANT.account();
  private static final QueueSettings DEFAULTS =
      QueueSettings.plain(new Rules(false, 345_600, 120_000, null), 30, 1 << 20);
  private static final String DENIAL =
      """
      {"Statement": [{"Effect": "Deny", "Principal": "*", "Action": "sqs:SendMessage"}]}\
      """;

  private final FakeCatalog catalog = new FakeCatalog(() -> 0);
  private final Queue billing = create("billing", settingsWith(DENIAL.replace("Deny", "Allow")));
  private final Queue audit = create("audit", billing.settings());
  private final Queue spare = create("spare", billing.settings());

  @Test
  void aDeadLetterQueueThatStandsInForOneSubscriptionIsStillAnothersFallback() {
    assertThat(addressees(topicWith(QueueLink.to(audit).broken())))
        .containsExactly(
            addressee(billing).withFallback(addressee(spare)),
            addressee(spare).withFallback(addressee(spare)));
  }

  @Test
  void aDeadLetterQueueThatIsAbsentIsStillNamed() {
    var absent = QueueLink.to(spare).broken();

    assertThat(addressees(topicWith(absent)))
        .extracting(Addressee::fallback)
        .containsOnly(Addressee.of(absent, false));
  }

  @Test
  void oneVersionOfATopicHasOneAudienceWhateverANodeHasHeardOfANewPolicy() {
    var topic = topicWith(QueueLink.to(billing));
    var onALaggingNode = addressees(topic);

    catalog.update(ACCOUNT, "billing", _ -> settingsWith(DENIAL), null).join();
    catalog.amidAChange = billing;

    assertThat(addressees(topic.withVersion(topic.version()))).isEqualTo(onALaggingNode);
  }

  @Test
  void aNodeThatCannotKnowTheOldPolicyAddressesNobodyUntilTheLinkHasFollowed() {
    var topic = topicWith(QueueLink.to(billing));
    var denying = catalog.update(ACCOUNT, "billing", _ -> settingsWith(DENIAL), null).join();
    catalog.amidAChange = denying;

    assertThatThrownBy(() -> addressees(topic))
        .isInstanceOfSatisfying(
            SqsException.class, e -> assertThat(e.error()).isEqualTo(SqsError.UNAVAILABLE));

    var mended = topic.withSettings(topic.settings().with(QueueLink.to(denying)::putInto), 0);
    assertThat(addressees(mended))
        .extracting(Addressee::part)
        .containsExactly(audit.parts().getFirst(), spare.parts().getFirst());
  }

  private Queue topicWith(QueueLink link) {
    var redrive =
        Map.of(
            "RedrivePolicy", "{\"deadLetterTargetArn\":\"" + QueueName.of(spare).arn("x") + "\"}");
    var settings = DEFAULTS;
    for (var queue : List.of(billing, audit)) {
      var subscription = Subscription.of(ACCOUNT, QueueName.of(queue)).with(redrive);
      settings = Subscriptions.put(settings, subscription, List.of(queue, spare));
    }
    return create(Topics.entryName("invoices"), settings.with(link::putInto));
  }

  private static QueueSettings settingsWith(String policy) {
    return DEFAULTS.with(draft -> draft.documents.put("Policy", policy));
  }

  private Queue create(String name, QueueSettings settings) {
    return catalog.create(ACCOUNT, name, settings).join();
  }

  private List<Addressee> addressees(Queue topic) {
    return Audience.of(topic, catalog).addresseesOf(new Payload(new Compression()));
  }

  private static Addressee addressee(Queue queue) {
    return Addressee.of(QueueLink.to(queue), false);
  }
}
