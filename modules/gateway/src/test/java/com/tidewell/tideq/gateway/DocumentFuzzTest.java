package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** A damaged document or ARN is refused, or else is stored and then fails no call. */
class DocumentFuzzTest {
  private static final int ROUNDS = 3_000;
  private static final String QUEUE = "arn:aws:sqs:eu-west-1:111122223333:jobs";
  private static final String TOPIC = "arn:aws:sns:eu-west-1:111122223333:events";
  private static final String POLICY =
      """
      {"Version":"2012-10-17","Statement":[{"Sid":"a","Effect":"Allow","Resource":"%s",\
      "Principal":{"AWS":["444455556666"],"Service":"sns.amazonaws.com"},"Action":["sqs:Send*"],\
      "Condition":{"ArnLike":{"aws:SourceArn":"arn:aws:sns:*:*:e?e*s"},"Bool":{"aws:SecureTransport":true}}}]}\
      """
          .formatted(QUEUE);
  private static final String FILTER =
      """
      {"a.b":["x",1,null,{"prefix":"x"},{"wildcard":"*x*y"},{"cidr":"10.0.0.0/8"}],\
      "$or":[{"c":[{"numeric":[">",1,"<",9]}]},{"a":{"d":[{"anything-but":["x",2]},{"exists":true}]}}]}\
      """;
  private static final String BODY =
      """
      {"default":"{}","a":[{"b":["10.0.0.1",1.5,"\\u00e9"],"d":null}],"a.b":"xy","c":3}\
      """;
  private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|[\\w.]+|.");
  private static final Pattern WORD = Pattern.compile("\\w+|.");
  private static final List<String> PIECES =
      List.of(
          ("|[]|{}|[[]]|[{}]|null|true|0|-0|1e999|1e99999999999|\"\"|\"*\"|\".\"|\"$or\"|\"${a}\"|\"\\ud800\"|\"\\u0000\""
                  + "|\"::/0\"|\"::ffff:1.2.3.4/99\"|*|?|.|:|/|%|é|😀|\\|\"|,|99999999999999999999")
              .split("\\|", -1));

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestNode node = new TestNode();
  private final String subscription;

  DocumentFuzzTest() {
    call("SQS.CreateQueue", Map.of("QueueName", "jobs"));
    call("SNS.CreateTopic", Map.of("Name", "events"));
    var scope = Map.of("FilterPolicyScope", "MessageBody", "FilterPolicy", FILTER);
    var made =
        call(
            "SNS.Subscribe",
            Map.of("TopicArn", TOPIC, "Protocol", "sqs", "Endpoint", QUEUE, "Attributes", scope));
    subscription = JsonMapper.shared().readTree(made.body()).get("SubscriptionArn").asString();
  }

  @Test
  void policies() {
    int taken = 0;
    for (int round = 0; round < ROUNDS; round++) {
      var change = Map.of("QueueUrl", "jobs", "Attributes", Map.of("Policy", damaged(POLICY)));
      if (call("SQS.SetQueueAttributes", change).status() != 200) continue;
      taken++;
      assertThat(call("SNS.Publish", Map.of("TopicArn", TOPIC, "Message", BODY)).code()).isEmpty();
      call("SQS.SendMessage", Map.of("QueueUrl", "jobs", "MessageBody", "x"));
      call("SQS.RemovePermission", Map.of("QueueUrl", "jobs", "Label", "a"));
    }
    assertThat(taken).isBetween(50, ROUNDS - 50);
  }

  @Test
  void filters() {
    int taken = 0;
    for (int round = 0; round < ROUNDS; round++) {
      if (setFilter(subscription, damaged(FILTER)).status() != 200) continue;
      taken++;
      assertThat(call("SNS.Publish", Map.of("TopicArn", TOPIC, "Message", BODY)).code()).isEmpty();
    }
    assertThat(taken).isBetween(50, ROUNDS - 50);
  }

  @Test
  void bodies() {
    for (int round = 0; round < ROUNDS; round++) {
      String body = damaged(BODY);
      assertThat(call("SNS.Publish", Map.of("TopicArn", TOPIC, "Message", body)).code()).isEmpty();
      call("SNS.Publish", Map.of("TopicArn", TOPIC, "Message", body, "MessageStructure", "json"));
    }
  }

  @Test
  void arns() {
    for (int round = 0; round < ROUNDS / 3; round++) {
      call("SNS.Publish", Map.of("TopicArn", damaged(TOPIC), "Message", "x"));
      call(
          "SNS.Subscribe",
          Map.of("TopicArn", TOPIC, "Protocol", "sqs", "Endpoint", damaged(QUEUE)));
      setFilter(damaged(subscription), FILTER);
    }
  }

  private String damaged(String text) {
    for (int edits = random.nextInt(1, 3); edits > 0 && !text.isEmpty(); edits--) {
      List<MatchResult> parts =
          (random.nextBoolean() ? TOKEN : WORD).matcher(text).results().toList();
      var part = parts.get(random.nextInt(parts.size()));
      String piece = PIECES.get(random.nextInt(PIECES.size()));
      text = text.substring(0, part.start()) + piece + text.substring(part.end());
    }
    return text;
  }

  private Answer setFilter(String arn, String filter) {
    return call(
        "SNS.SetSubscriptionAttributes",
        Map.of("SubscriptionArn", arn, "AttributeName", "FilterPolicy", "AttributeValue", filter));
  }

  private Answer call(String action, Map<String, ?> request) {
    String json = JsonMapper.shared().writeValueAsString(request);
    var answer = node.exchange(node.request(FakeCatalog.TENANT, "Amazon" + action, json));
    assertThat(answer.status()).as("%s %s: %s", action, json, answer.body()).isLessThan(500);
    return answer;
  }
}
