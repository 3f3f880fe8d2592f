package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.CallFailedException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "topic", description = "Create, list and delete topics, and subscribe queues.")
final class TopicCommand extends Subcommand {
  private static final String WAITING = "MessagesWaiting";

  @Command(
      description = "Create a topic, and print its ARN. A name that ends in .fifo makes it FIFO.")
  void create(@Parameters(paramLabel = "NAME") String name, @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      var request =
          Map.of("Name", name, "Attributes", Map.of("FifoTopic", "" + name.endsWith(".fifo")));
      output.print(
          session.callSns("CreateTopic", request), made -> made.path("TopicArn").asString());
    }
  }

  @Command(description = "List topics, with what waits in them.")
  void list(@Mixin Output output) {
    var answer = JsonMapper.shared().createObjectNode();
    var topics = answer.putArray("Topics");
    try (var session = new TenantSession(tideq())) {
      session
          .topicArns()
          .forEach(arn -> {
            try {
              topics.add(
                  session
                      .callSns("GetTopicAttributes", Map.of("TopicArn", arn))
                      .path("Attributes"));
            } catch (CallFailedException e) {
              output.note(nameIn(arn) + ": " + e.getMessage());
              topics.addObject().put("TopicArn", arn);
            }
          });
    }
    output.print(
        answer,
        _ -> {
          var table = new Table("NAME", "SUBSCRIPTIONS", "WAITING", "OLDEST");
          for (var topic : topics)
            table.row(
                nameIn(topic.path("TopicArn").asString()),
                topic.path("SubscriptionsConfirmed").asString("?"),
                topic.path(WAITING).asString("?"),
                oldest(topic));
          return table;
        });
  }

  @Command(description = "Show a topic's subscriptions, with what waits for each.")
  void show(@Parameters(paramLabel = "TOPIC") String topic, @Mixin Output output) {
    var answer = JsonMapper.shared().createObjectNode();
    var all = answer.putArray("Subscriptions");
    try (var session = new TenantSession(tideq())) {
      session
          .listSns(
              "ListSubscriptionsByTopic",
              Map.of("TopicArn", session.topicArn(topic)),
              "Subscriptions")
          .forEach(all::add);
    }
    output.print(
        answer,
        _ -> {
          var table = new Table("QUEUE", "WAITING", "OLDEST", "OBSTACLE", "SUBSCRIPTION");
          for (var each : all)
            table.row(
                nameIn(each.path("Endpoint").asString()),
                each.path(WAITING).asString(),
                oldest(each),
                each.path("Obstacle").asString("-"),
                each.path("SubscriptionArn").asString());
          return table;
        });
  }

  @Command(description = "Subscribe a queue to a topic, and print the subscription's ARN.")
  void subscribe(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Parameters(paramLabel = "QUEUE") String queue,
      @Option(
              names = "--raw",
              description = "Deliver the message alone, and no notification in JSON.")
          boolean raw,
      @Option(
              names = "--filter",
              paramLabel = "JSON",
              defaultValue = "",
              description = "A filter policy, on attributes.")
          String filter,
      @Option(names = "--on-body", description = "Apply the filter to the body instead.")
          boolean onBody,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      var attributes =
          Map.of(
              "RawMessageDelivery",
              "" + raw,
              "FilterPolicy",
              filter,
              "FilterPolicyScope",
              onBody ? "MessageBody" : "MessageAttributes");
      String endpoint = queue.startsWith("arn:") ? queue : session.arn(queue);
      var request =
          Map.of(
              "TopicArn",
              session.topicArn(topic),
              "Protocol",
              "sqs",
              "Endpoint",
              endpoint,
              "Attributes",
              attributes);
      output.print(
          session.callSns("Subscribe", request), made -> made.path("SubscriptionArn").asString());
    }
  }

  @Command(description = "End a subscription. What was published before still reaches its queue.")
  void unsubscribe(
      @Parameters(paramLabel = "SUBSCRIPTION", description = "Its ARN, from 'topic show'.")
          String arn,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      // Unsubscribe alone would succeed for a mistyped ARN.
      session.callSns("GetSubscriptionAttributes", Map.of("SubscriptionArn", arn));
      output.print(
          session.callSns("Unsubscribe", Map.of("SubscriptionArn", arn)), _ -> "Unsubscribed.");
    }
  }

  @Command(description = "Delete a topic, with its subscriptions.")
  void delete(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    try (var session = new TenantSession(tideq())) {
      var request = Map.of("TopicArn", session.topicArn(topic));
      confirmation.require("deletes the topic " + topic + ", and all its subscriptions", topic);
      output.print(session.callSns("DeleteTopic", request), _ -> "Deleted " + topic + ".");
    }
  }

  private static String nameIn(String arn) {
    return arn.substring(arn.lastIndexOf(':') + 1);
  }

  private static String oldest(JsonNode figures) {
    return figures.path(WAITING).asLong(0) == 0
        ? "-"
        : Terminal.age(figures.path("OldestWaitingSeconds").asLong());
  }
}
