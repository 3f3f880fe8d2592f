package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** A filter that 0.3.0 stored passes all that it passed there, until it is changed. */
class StoredFilterTest {
  private static final long ACCOUNT = FakeCatalog.TENANT.account();
  private static final String TOPIC = "arn:aws:sns:eu-west-1:111122223333:events";
  private static final String ID = "5b1d7c1e-8a43-4f0b-9d52-3c6e0a7f1b24";
  private static final String ENTRY = Topics.entryName("events");

  private final TestNode node = new TestNode();

  StoredFilterTest() {
    node.call("CreateQueue", "{'QueueName':'billing'}");
    sns("CreateTopic", Map.of("Name", "events"));
    subscribe(Map.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          MessageAttributes | {'a': [{'exists': false}]}        | x
          MessageBody       | {'a': [{'exists': true}]}         | {'a': ''}
          MessageBody       | {'a': [{'exists': true}]}         | {'a': null}
          MessageBody       | {'a': [{'exists': false}]}        | {'a': [1, {}]}
          MessageBody       | {'a': {'b': [{'exists': false}]}} | {'a': {'b': [1, []]}}
          MessageBody       | {'a': {'b': [{'exists': false}]}} | {'a': [1, {'b': 1}]}
          MessageBody       | {'a': {'b': [{'exists': false}]}} | {'a.b': 1}
          MessageBody       | {'a.b': [{'exists': false}]}      | {'a': {'b': 1}}
          """)
  void existsKeepsItsMeaningUntilTheFilterIsChanged(String scope, String filter, String body) {
    var attributes = storeAsVersion7(scope, filter);
    assertThat(passes(body)).isTrue();

    subscribe(attributes);
    set("FilterPolicy", filter);
    set("RawMessageDelivery", "true");
    assertThat(passes(body)).isTrue();

    set("FilterPolicy", "{'z': [1]}");
    set("FilterPolicy", filter);
    subscribe(attributes);
    assertThat(passes(body)).isFalse();
  }

  @Test
  void itStillStopsWhatItStopped() {
    storeAsVersion7("MessageBody", "{'a': [{'exists': true}], 'b': {'c': [{'exists': false}]}}");

    assertThat(passes("{'a': 1}")).isTrue();
    assertThat(passes("{'a': []}")).isFalse();
    assertThat(passes("{'a': {}}")).isFalse();
    assertThat(passes("{'a': 1, 'b': {'c': [1]}}")).isFalse();
  }

  @Test
  void aWildcardThatCanNoLongerBeSetMayBeSubscribedAgain() {
    subscribe(storeAsVersion7("MessageBody", "{'path': [{'wildcard': 'C:\\\\in\\\\*'}]}"));

    assertThat(passes("{'path': 'C:\\\\in\\\\a'}")).isTrue();
  }

  private Map<String, String> storeAsVersion7(String scope, String filter) {
    String policy = filter.replace('\'', '"');
    var attributes =
        scope.equals("MessageBody")
            ? Map.of("FilterPolicy", policy, "FilterPolicyScope", scope)
            : Map.of("FilterPolicy", policy);
    String document = ID + " " + ACCOUNT + " " + JsonMapper.shared().writeValueAsString(attributes);
    node.catalog
        .update(
            ACCOUNT,
            ENTRY,
            old ->
                old.with(
                    draft -> draft.documents.put("Subscription:111122223333:billing", document)))
        .join();
    return attributes;
  }

  private boolean passes(String body) {
    var topic = node.catalog.update(ACCOUNT, ENTRY, same -> same).join();
    var message = new Payload(new Compression());
    var text = Slice.utf8(body.replace('\'', '"'));
    message.body.set(text.array(), text.start(), text.length());
    return !Audience.of(topic, node.catalog).addresseesOf(message).isEmpty();
  }

  private void subscribe(Map<String, String> attributes) {
    String queue = "arn:aws:sqs::111122223333:billing";
    sns(
        "Subscribe",
        Map.of("TopicArn", TOPIC, "Protocol", "sqs", "Endpoint", queue, "Attributes", attributes));
  }

  private void set(String name, String value) {
    sns(
        "SetSubscriptionAttributes",
        Map.of(
            "SubscriptionArn",
            TOPIC + ":" + ID,
            "AttributeName",
            name,
            "AttributeValue",
            value.replace('\'', '"')));
  }

  private void sns(String action, Map<String, ?> request) {
    String json = JsonMapper.shared().writeValueAsString(request);
    var answer = node.exchange(node.request(FakeCatalog.TENANT, "AmazonSNS." + action, json));
    assertThat(answer.code()).as(answer.body()).isEmpty();
  }
}
