package com.tidewell.tideq.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Just enough of Tideq in memory to run the benchmark on, and to break its promises on request. */
final class FakeQueues {
  /** What to do, once, to the message that is sent as number {@link #VICTIM}. */
  enum Fault {
    NONE,
    LOSE,
    DUPLICATE,
    CHANGE,
    MISROUTE,
    HAND_OUT_TWICE
  }

  private static final int VICTIM = 5;

  private record Message(String body, boolean handOutTwice) {}

  private record Claim(String url, Message message) {}

  private final Map<String, LinkedBlockingDeque<Message>> queues = new ConcurrentHashMap<>();
  private final Map<String, Claim> claims = new ConcurrentHashMap<>();
  private final Map<String, String> deadLetterUrls = new ConcurrentHashMap<>();
  private final Set<String> staleReceipts = ConcurrentHashMap.newKeySet();
  private final Set<String> tenantNames = ConcurrentHashMap.newKeySet();
  final AtomicInteger sent = new AtomicInteger();
  final AtomicInteger tenants = new AtomicInteger();
  final Queue<JsonNode> requests = new ConcurrentLinkedQueue<>();
  volatile Fault fault = Fault.NONE;

  /** Returns the answer's members; an error has a {@code __type}. */
  Map<String, ?> handle(String action, JsonNode request) {
    requests.add(request);
    String url = request.path("QueueUrl").asString("");
    return switch (action) {
      case "NodeInfo" -> Map.of("cpuMillis", System.nanoTime() / 1_000_000);
      case "CreateTenant" ->
          tenantNames.add(request.required("name").asString())
              ? Map.of("accessKey", "key" + tenants.incrementAndGet(), "secretKey", "secret")
              : Map.of("__type", "sqs#TenantExists");
      case "CreateQueue", "GetQueueUrl" -> create(request);
      case "ChangeMessageVisibility" -> changeVisibility(request);
      case "SendMessage" -> send(url, List.of(request));
      case "SendMessageBatch" -> send(url, request.required("Entries"));
      case "ReceiveMessage" -> receive(url, request.path("MaxNumberOfMessages").asInt(1));
      case "DeleteMessage" ->
          delete(request) ? Map.of() : Map.of("__type", "sqs#ReceiptHandleIsInvalid");
      case "DeleteMessageBatch" -> deleteBatch(request.required("Entries"));
      case "GetQueueAttributes" -> Map.of("Attributes", counts(url));
      case "PurgeQueue" -> purge(url);
      case "ListMessages" -> Map.of("Messages", List.of(Map.of("MessageId", "any")));
      case "ListQueues", "DeleteQueue", "GetMessage" -> Map.of();
      default -> Map.of("__type", "sqs#InvalidAction");
    };
  }

  int held() {
    return claims.size() + queues.values().stream().mapToInt(LinkedBlockingDeque::size).sum();
  }

  private Map<String, ?> create(JsonNode request) {
    String url = "http://fake/" + request.required("QueueName").asString();
    var policy = request.at("/Attributes/RedrivePolicy");
    if (policy.isString()) {
      var arn = Json.MAPPER.readTree(policy.asString()).required("deadLetterTargetArn").asString();
      deadLetterUrls.put(url, "http://fake/" + arn.substring(arn.lastIndexOf(':') + 1));
    }
    queues.putIfAbsent(url, new LinkedBlockingDeque<>());
    return Map.of("QueueUrl", url);
  }

  /** A message that is released is a dead letter at once. */
  private Map<String, ?> changeVisibility(JsonNode request) {
    if (request.required("VisibilityTimeout").asInt() > 0) return Map.of();
    var claim = claims.remove(request.required("ReceiptHandle").asString());
    if (claim == null) return Map.of("__type", "sqs#ReceiptHandleIsInvalid");
    queues.get(deadLetterUrls.get(claim.url())).add(claim.message());
    return Map.of();
  }

  private Map<String, ?> purge(String url) {
    queues.get(url).clear();
    return Map.of();
  }

  private Map<String, ?> send(String url, Iterable<JsonNode> entries) {
    var queue = queues.get(url);
    for (JsonNode entry : entries) {
      var message = new Message(entry.required("MessageBody").asString(), false);
      switch (sent.incrementAndGet() == VICTIM ? fault : Fault.NONE) {
        case NONE -> queue.add(message);
        case LOSE -> {}
        case DUPLICATE -> queue.addAll(List.of(message, message));
        case CHANGE -> queue.add(new Message(flipOneCharacter(message.body()), false));
        case MISROUTE ->
            queues
                .get(url.endsWith("-0") ? "http://fake/queue-1" : "http://fake/queue-0")
                .add(message);
        case HAND_OUT_TWICE -> queue.add(new Message(message.body(), true));
      }
    }
    return Map.of();
  }

  private static String flipOneCharacter(String body) {
    char[] characters = body.toCharArray();
    int middle = characters.length / 2;
    characters[middle] = (char) (characters[middle] ^ 1);
    return new String(characters);
  }

  private Map<String, ?> receive(String url, int max) {
    var queue = queues.get(url);
    var taken = new ArrayList<Message>();
    try {
      Optional.ofNullable(queue.poll(200, TimeUnit.MILLISECONDS)).ifPresent(taken::add);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    queue.drainTo(taken, max - taken.size());
    return taken.isEmpty()
        ? Map.of()
        : Map.of("Messages", taken.stream().map(message -> claim(url, message)).toList());
  }

  private Map<String, ?> claim(String url, Message message) {
    String receipt = UUID.randomUUID().toString();
    if (message.handOutTwice()) {
      staleReceipts.add(receipt);
      queues.get(url).addFirst(new Message(message.body(), false));
    } else {
      claims.put(receipt, new Claim(url, message));
    }
    return Map.of("ReceiptHandle", receipt, "Body", message.body(), "MD5OfBody", "unchecked");
  }

  private boolean delete(JsonNode entry) {
    String receipt = entry.required("ReceiptHandle").asString();
    claims.remove(receipt);
    return !staleReceipts.contains(receipt);
  }

  private Map<String, ?> deleteBatch(JsonNode entries) {
    return Map.of(
        "Failed",
        entries
            .valueStream()
            .filter(entry -> !delete(entry))
            .map(entry ->
                Map.of(
                    "Id",
                    entry.required("Id"),
                    "Code",
                    "ReceiptHandleIsInvalid",
                    "SenderFault",
                    true))
            .toList());
  }

  private Map<String, String> counts(String url) {
    long inFlight = claims.values().stream().filter(claim -> claim.url().equals(url)).count();
    return Map.of(
        Queues.COUNTS.get(0),
        "" + queues.get(url).size(),
        Queues.COUNTS.get(1),
        "" + inFlight,
        Queues.COUNTS.get(2),
        "0");
  }
}
