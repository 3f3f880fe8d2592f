package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.SimulatedService.ADMIN;
import static com.tidewell.tideq.acceptance.SimulatedService.ADMIN_KEY;
import static com.tidewell.tideq.acceptance.SimulatedService.IAM;
import static com.tidewell.tideq.acceptance.SimulatedService.MONITORING;
import static com.tidewell.tideq.acceptance.SimulatedService.SNS;
import static com.tidewell.tideq.acceptance.SimulatedService.SQS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.acceptance.SimulatedService.Answer;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A queue with a source that is its redrives' destination, a dead-letter queue and a topic, each on
 * a shard of its own, and a request for every action.
 */
final class ActionScene {
  static final String QUEUE = "queue";
  static final String SECOND_PART = "second part";

  private static final String ACCOUNT = "123456789012";
  private static final String ARN = "arn:aws:sqs:us-east-1:" + ACCOUNT + ":";
  private static final String TOPIC = "arn:aws:sns:us-east-1:" + ACCOUNT + ":events";
  private static final String FALLBACK = "{\"deadLetterTargetArn\":\"" + ARN + "dead\"}";

  final SimulatedService service;

  /** By what each is to the queue. */
  final Map<String, Integer> shards = new LinkedHashMap<>();

  private final AccessKey key;
  private final String subscription;

  /** In flight, in the queue's last part, which its dedup ID picks. */
  private final JsonNode held;

  private int dedupId;

  /** Placement is random, so this takes the first seed that keeps all of them apart. */
  static ActionScene of(int width) {
    return IntStream.range(1, 100)
        .mapToObj(seed -> new ActionScene(width, seed))
        .filter(scene -> scene.shards.values().stream().distinct().count() == scene.shards.size())
        .findFirst()
        .orElseThrow();
  }

  private ActionScene(int width, long seed) {
    service = new SimulatedService(seed);
    var made =
        json(
            service.call(
                ADMIN_KEY, ADMIN + "CreateTenant", Map.of("name", "acme", "accountId", ACCOUNT)));
    key =
        new AccessKey(
            made.get("accessKey").asString(),
            made.get("secretKey").asString(),
            Long.parseLong(ACCOUNT));
    must(SQS + "CreateQueue", Map.of("QueueName", "dead"));
    create("jobs", "dead", width);
    create("source", "jobs", 1);
    must(SNS + "CreateTopic", Map.of("Name", "events"));
    subscription =
        must(SNS + "Subscribe", topic("Protocol", "sqs", "Endpoint", ARN + "jobs"))
            .body()
            .replaceAll("(?s).*<SubscriptionArn>|</SubscriptionArn>.*", "");
    must(SQS + "AddPermission", queueGrant("old"));
    must(SNS + "AddPermission", topicGrant("old"));
    held = holdAMessage();

    shards.put("catalog", Admin.CATALOG);
    shards.put(QUEUE, shardOf("jobs"));
    if (width > 1) shards.put(SECOND_PART, route("jobs").parts().getLast().shard());
    shards.put("destination", shardOf("source"));
    shards.put("dead-letter queue", shardOf("dead"));
    shards.put("topic", shardOf(Topics.MARK + "events"));
    IntStream.range(0, SimulatedService.SHARDS)
        .filter(shard -> !shards.containsValue(shard))
        .forEach(shard -> shards.put("shard " + shard, shard));
  }

  private void create(String name, String deadLetters, int width) {
    var attributes = Map.of("RedrivePolicy", redriveTo(deadLetters), "Width", "" + width);
    must(SQS + "CreateQueue", Map.of("QueueName", name, "Attributes", attributes));
  }

  private static String redriveTo(String name) {
    return "{\"deadLetterTargetArn\":\""
        + ARN
        + name
        + "\",\"maxReceiveCount\":"
        + (name.equals("jobs") ? 1 : 9)
        + "}";
  }

  private Queue route(String name) {
    return service.ask(node -> node.directory().queue(Long.parseLong(ACCOUNT), name));
  }

  private int shardOf(String name) {
    return route(name).parts().getFirst().shard();
  }

  private JsonNode holdAMessage() {
    var jobs = route("jobs");
    while (true) {
      must(
          SQS + "SendMessage",
          queue("MessageBody", "job", "MessageDeduplicationId", "" + ++dedupId));
      var message =
          json(must(SQS + "ReceiveMessage", queue("VisibilityTimeout", 600)))
              .requiredAt("/Messages/0");
      if (service
              .ask(node -> node.queues().call(jobs, jobs.parts().getLast(), new Call.Count()))
              .inFlight()
          > 0) return message;
    }
  }

  Answer call(String action, Map<String, ?> params) {
    return service.call(action.startsWith(ADMIN) ? ADMIN_KEY : key, action, params);
  }

  @CanIgnoreReturnValue
  private Answer must(String action, Map<String, ?> params) {
    var answer = call(action, params);
    assertThat(answer.status()).as("%s: %s", action, answer).isEqualTo(200);
    return answer;
  }

  private static JsonNode json(Answer answer) {
    return JsonMapper.shared().readTree(answer.body());
  }

  /** Makes what the action works on, and gives its parameters. */
  Map<String, ?> prepare(String action) {
    String name = action.substring(action.indexOf('.') + 1);
    if (action.startsWith(SQS)) return forQueue(name);
    if (action.startsWith(SNS)) return forTopic(name);
    if (action.startsWith(IAM)) return forKeys(name);
    if (action.startsWith(MONITORING)) return forMetrics(name);
    return action.startsWith(ADMIN) ? forOperator(name) : Map.of();
  }

  private Map<String, ?> forQueue(String action) {
    String receipt = held.get("ReceiptHandle").asString();
    var message = queue("MessageId", held.get("MessageId").asString());
    var task =
        Map.of(
            "SourceArn",
            ARN + "jobs",
            "DestinationArn",
            ARN + "source",
            "MaxNumberOfMessagesPerSecond",
            1);
    return switch (action) {
      case "SendMessage" -> queue("MessageBody", "job", "MessageDeduplicationId", "" + dedupId);
      case "SendMessageBatch" ->
          batch(Map.of("Id", "a", "MessageBody", "job", "MessageDeduplicationId", "" + dedupId));
      case "DeleteMessage" -> queue("ReceiptHandle", receipt);
      case "DeleteMessageBatch" -> batch(Map.of("Id", "a", "ReceiptHandle", receipt));
      case "ChangeMessageVisibility" -> queue("ReceiptHandle", receipt, "VisibilityTimeout", 900);
      case "ChangeMessageVisibilityBatch" ->
          batch(Map.of("Id", "a", "ReceiptHandle", receipt, "VisibilityTimeout", 900));
      case "GetMessage" -> message;
      case "DeleteMessageById" -> {
        must(
            SQS + "ChangeMessageVisibility",
            queue("ReceiptHandle", receipt, "VisibilityTimeout", 0));
        yield withRevision(message);
      }
      case "RedriveMessageById" -> withRevision(queue("MessageId", makeADeadLetter()));
      case "ReadQueueBackup" -> queue("From", "Cut");
      case "SearchMessages" -> queue("Text", "job");
      case "GetQueueAttributes" -> queue("AttributeNames", List.of("All"));
      case "CreateQueue" ->
          Map.of("QueueName", "jobs", "Attributes", Map.of("RedrivePolicy", redriveTo("dead")));
      case "GetQueueUrl" -> Map.of("QueueName", "jobs");
      case "ListQueues", "GetUsage" -> Map.of();
      case "SetQueueAttributes" ->
          queue("Attributes", Map.of("DelaySeconds", "5", "RedrivePolicy", redriveTo("dead")));
      case "TagQueue" -> queue("Tags", Map.of("team", "billing"));
      case "UntagQueue" -> queue("TagKeys", List.of("team"));
      case "AddPermission" -> queueGrant("new");
      case "RemovePermission" -> queue("Label", "old");
      case "StartMessageMoveTask" -> task;
      case "ListMessageMoveTasks" -> Map.of("SourceArn", ARN + "jobs");
      case "CancelMessageMoveTask" -> {
        for (int i = 0; i < 30; i++)
          must(
              SQS + "SendMessage",
              queue("MessageBody", "job", "MessageDeduplicationId", "more" + i));
        yield Map.of(
            "TaskHandle",
            json(must(SQS + "StartMessageMoveTask", task)).get("TaskHandle").asString());
      }
      default -> queue();
    };
  }

  private String makeADeadLetter() {
    var sent = must(SQS + "SendMessage", Map.of("QueueUrl", "source", "MessageBody", "poison"));
    for (int i = 0; i < 2; i++)
      must(SQS + "ReceiveMessage", Map.of("QueueUrl", "source", "VisibilityTimeout", 0));
    service.simulation.runFor(2_000);
    return json(sent).get("MessageId").asString();
  }

  private Map<String, ?> withRevision(Map<String, Object> message) {
    return with(
        message,
        "Revision",
        json(must(SQS + "GetMessage", message)).requiredAt("/Message/Revision").asString());
  }

  private Map<String, ?> forTopic(String action) {
    String entry = "PublishBatchRequestEntries.member.1.";
    return switch (action) {
      case "Publish" -> topic("Message", "event");
      case "PublishBatch" -> topic(entry + "Id", "a", entry + "Message", "event");
      case "CreateTopic" -> Map.of("Name", "events");
      case "SetTopicAttributes" ->
          topic("AttributeName", "DisplayName", "AttributeValue", "Events");
      case "AddPermission" -> topicGrant("new");
      case "RemovePermission" -> topic("Label", "old");
      case "TagResource" ->
          Map.of(
              "ResourceArn", TOPIC, "Tags.member.1.Key", "team", "Tags.member.1.Value", "billing");
      case "UntagResource" -> Map.of("ResourceArn", TOPIC, "TagKeys.member.1", "team");
      case "ListTagsForResource" -> Map.of("ResourceArn", TOPIC);
      case "Subscribe" -> {
        must(SNS + "Unsubscribe", Map.of("SubscriptionArn", subscription));
        yield topic(
            "Protocol",
            "sqs",
            "Endpoint",
            ARN + "jobs",
            "Attributes.entry.1.key",
            "RedrivePolicy",
            "Attributes.entry.1.value",
            FALLBACK);
      }
      case "Unsubscribe", "GetSubscriptionAttributes" -> Map.of("SubscriptionArn", subscription);
      case "SetSubscriptionAttributes" ->
          Map.of(
              "SubscriptionArn",
              subscription,
              "AttributeName",
              "RedrivePolicy",
              "AttributeValue",
              FALLBACK);
      case "ListTopics", "ListSubscriptions" -> Map.of();
      default -> topic();
    };
  }

  private static Map<String, ?> forMetrics(String action) {
    String query = "MetricDataQueries.member.1.";
    String stat = action.equals("GetMetricData") ? query + "MetricStat." : "";
    String metric = stat.isEmpty() ? "" : stat + "Metric.";
    return Map.of(
        metric + "Namespace",
        "AWS/SQS",
        metric + "MetricName",
        "NumberOfMessagesSent",
        metric + "Dimensions.member.1.Name",
        "QueueName",
        metric + "Dimensions.member.1.Value",
        "jobs",
        stat + "Period",
        60,
        stat + (stat.isEmpty() ? "Statistics.member.1" : "Stat"),
        "Sum",
        query + "Id",
        "a",
        "StartTime",
        "2027-01-01T00:00:00Z",
        "EndTime",
        "2027-01-02T00:00:00Z");
  }

  private Map<String, ?> forKeys(String action) {
    return switch (action) {
      case "UpdateAccessKey", "DeleteAccessKey", "GetAccessKeyLastUsed" ->
          Map.of("AccessKeyId", key.id(), "Status", "Inactive");
      default -> Map.of();
    };
  }

  private Map<String, ?> forOperator(String action) {
    return switch (action) {
      case "CreateTenant" -> Map.of("name", "globex");
      case "DescribeTenant", "SuspendTenant", "ResumeTenant" -> Map.of("name", "acme");
      case "RemoveTenant" -> Map.of("name", "acme", "graceSeconds", 0);
      case "SetQuotas" -> Map.of("name", "acme", "queues", 50);
      case "CreateKey" -> Map.of("tenant", "acme");
      case "CreateRole" ->
          Map.of(
              "tenant",
              "acme",
              "name",
              "app",
              "issuer",
              "https://localhost",
              "subject",
              "s",
              "audience",
              "a");
      case "DeleteRole" -> {
        must(ADMIN + "CreateRole", forOperator("CreateRole"));
        yield Map.of("tenant", "acme", "name", "app");
      }
      case "RevokeAdminKey" ->
          Map.of(
              "accessKey",
              json(must(ADMIN + "CreateAdminKey", Map.of("role", "watch")))
                  .get("accessKey")
                  .asString());
      case "RotateKey", "RevokeKey" -> Map.of("accessKey", key.id());
      case "UseMasterKey" ->
          Map.of(
              "keyId",
              json(must(ADMIN + "ListMasterKeys", Map.of())).findValue("keyId").asString());
      case "QueueInfo" -> Map.of("tenant", "acme", "name", "jobs");
      case "AddNode" -> Map.of("id", 4, "peer", "peer4:1", "endpoint", "http://node4");
      case "DrainNode", "UndrainNode", "RemoveNode", "CanStopNode", "VouchForDisk" ->
          Map.of("id", 3);
      case "VerifyShard", "DeleteLostMessages", "PreviewLoss", "AcceptLoss" ->
          Map.of("shard", "" + shards.get("topic"));
      case "AddShards" -> Map.of("total", 1);
      case "RestoreOrphan", "DeleteOrphan" -> Map.of("id", "1");
      default -> Map.of();
    };
  }

  private static Map<String, ?> queueGrant(String label) {
    return queue(
        "Label", label, "AWSAccountIds", List.of(ACCOUNT), "Actions", List.of("SendMessage"));
  }

  private static Map<String, ?> topicGrant(String label) {
    return topic(
        "Label", label, "AWSAccountId.member.1", ACCOUNT, "ActionName.member.1", "Publish");
  }

  private static Map<String, ?> batch(Map<String, ?> entry) {
    return queue("Entries", List.of(entry));
  }

  private static Map<String, Object> queue(Object... pairs) {
    return with(Map.of("QueueUrl", "jobs"), pairs);
  }

  private static Map<String, Object> topic(Object... pairs) {
    return with(Map.of("TopicArn", TOPIC), pairs);
  }

  private static Map<String, Object> with(Map<String, Object> some, Object... pairs) {
    var all = new HashMap<>(some);
    for (int i = 0; i < pairs.length; i += 2) all.put((String) pairs[i], pairs[i + 1]);
    return all;
  }
}
