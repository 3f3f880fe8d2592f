package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.server.UserException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The contents of a queues file. The node judges names and attributes, as it does any client's. */
record QueuesFile(List<Queue> queues) {
  private static final String REDRIVE_POLICY = "RedrivePolicy";

  record Queue(
      String name,
      @Nullable String deadLetterQueue,
      @Nullable Integer maxReceiveCount,
      @Nullable Map<String, String> attributes,
      @Nullable Map<String, String> tags) {
    Queue {
      UserException.require(name != null, "each queue needs a name");
      UserException.require(
          maxReceiveCount == null || deadLetterQueue != null,
          "maxReceiveCount needs deadLetterQueue");
      UserException.require(
          deadLetterQueue == null || attributes == null || !attributes.containsKey(REDRIVE_POLICY),
          "give deadLetterQueue or RedrivePolicy, not both");
    }

    private Map<String, Object> creation() {
      var all = new TreeMap<>(Objects.requireNonNullElse(attributes, Map.of()));
      all.remove(REDRIVE_POLICY);
      if (name.endsWith(".fifo")) all.putIfAbsent("FifoQueue", "true");
      return Map.of(
          "QueueName", name, "Attributes", all, "tags", Objects.requireNonNullElse(tags, Map.of()));
    }

    private @Nullable String redrivePolicy(String accountId) {
      if (deadLetterQueue == null)
        return attributes == null ? null : attributes.get(REDRIVE_POLICY);
      return JsonMapper.shared()
          .createObjectNode()
          .put("deadLetterTargetArn", "arn:aws:sqs:us-east-1:" + accountId + ":" + deadLetterQueue)
          .put(
              "maxReceiveCount",
              Objects.requireNonNullElse(maxReceiveCount, QueueOptions.DEFAULT_MAX_RECEIVES))
          .toString();
    }
  }

  QueuesFile {
    UserException.require(queues != null, "queues must be given");
    var names = new HashSet<String>();
    for (var queue : queues)
      UserException.require(names.add(queue.name()), "queue " + queue.name() + " is listed twice");
    for (var queue : queues) {
      var target = queue.deadLetterQueue();
      UserException.require(
          target == null || names.contains(target),
          "queue %s: its deadLetterQueue, %s, is not listed".formatted(queue.name(), target));
    }
  }

  /** Dead-letter queues are tied on last, so the file may have any order. */
  void create(Path file, BlockingClient client, Credentials key, String accountId) {
    var urls = new HashMap<String, String>();
    forEach(
        file,
        queue ->
            urls.put(
                queue.name(),
                client
                    .call(key, Actions.sqs("CreateQueue"), queue.creation())
                    .path("QueueUrl")
                    .asString()));
    forEach(
        file,
        queue -> {
          var policy = queue.redrivePolicy(accountId);
          if (policy == null) return;
          client.call(
              key,
              Actions.sqs("SetQueueAttributes"),
              Map.of(
                  "QueueUrl", Objects.requireNonNull(urls.get(queue.name())),
                  "Attributes", Map.of(REDRIVE_POLICY, policy)));
        });
  }

  private void forEach(Path file, Consumer<Queue> call) {
    for (var queue : queues) {
      try {
        call.accept(queue);
      } catch (CallFailedException e) {
        var reason =
            e.outcome() instanceof Outcome.Answered answer ? answer.errorMessage() : e.getMessage();
        throw new UserException("%s: queue %s: %s".formatted(file, queue.name(), reason), e);
      }
    }
  }
}
