package com.tidewell.tideq.acceptance;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One queue of another SQS service, on loopback. It takes dedup IDs only where SQS does, and
 * forgets them at once.
 */
final class OtherService implements AutoCloseable {
  private static final JsonMapper JSON = JsonMapper.shared();

  /** Bodies, each of which is its message's ID and receipt too. */
  final Queue<String> visible = new ConcurrentLinkedQueue<>();

  final Set<String> inFlight = ConcurrentHashMap.newKeySet();

  /** The bodies whose next send fails, by the service's fault. */
  final Set<String> failsOnce = ConcurrentHashMap.newKeySet();

  /** A batch that has this body gets 503, and is not stored. */
  volatile String stallsAt = "";

  final AtomicInteger stalls = new AtomicInteger();

  /** The bodies whose next batch is stored, and not answered. */
  final Set<String> losesAnswerOnce = ConcurrentHashMap.newKeySet();

  /** If set, the next receive is not answered, and its messages become dead letters. */
  volatile boolean losesLastReceive;

  private int deadLetters;

  /** Someone deletes these as a receive is made. */
  volatile int oldDeadLetters;

  volatile boolean showsDeadLetters = true;
  volatile boolean takesDeletes = true;
  volatile String lastSignature = "";
  private final HttpServer server;

  OtherService() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.create(address, 100, "/", this::serve);
    server.start();
  }

  String url(String queue) {
    return "http://localhost:" + server.getAddress().getPort() + "/123456789012/" + queue;
  }

  synchronized void endTimeouts() {
    visible.addAll(inFlight);
    inFlight.clear();
  }

  private synchronized void serve(HttpExchange exchange) throws IOException {
    var headers = exchange.getRequestHeaders();
    lastSignature = headers.getFirst("Authorization") + headers.getFirst("X-Amz-Security-Token");
    var request = JSON.readTree(exchange.getRequestBody());
    var answer = JSON.createObjectNode();
    int status = 200;
    switch (headers.getFirst("X-Amz-Target")) {
      case "AmazonSQS.ReceiveMessage" -> {
        receive(answer);
        oldDeadLetters = 0;
        if (losesLastReceive) {
          losesLastReceive = false;
          deadLetters += inFlight.size();
          inFlight.clear();
          throw new IOException("hangs up");
        }
      }
      case "AmazonSQS.SendMessageBatch" -> {
        var bodies = request.findValuesAsString("MessageBody");
        if (bodies.contains(stallsAt)) {
          stalls.incrementAndGet();
          status = 503;
        } else {
          send(request, answer);
        }
        if (losesAnswerOnce.removeAll(bodies)) throw new IOException("hangs up");
      }
      case "AmazonSQS.DeleteMessageBatch" -> {
        if (takesDeletes) delete(request, answer);
        else status = 503;
      }
      default ->
          answer
              .putObject("Attributes")
              .put("FifoQueue", Boolean.toString(isFifo(request)))
              .put("ApproximateNumberOfMessages", Integer.toString(visible.size()))
              .put("ApproximateNumberOfMessagesNotVisible", Integer.toString(inFlight.size()));
    }
    if (answer.path("Attributes") instanceof ObjectNode attributes) {
      if (losesLastReceive)
        attributes.put(
            "RedrivePolicy", "{\"deadLetterTargetArn\":\":dead\",\"maxReceiveCount\":1}");
      if (request.path("QueueUrl").asString().endsWith("/dead"))
        attributes
            .removeAll()
            .put("ApproximateNumberOfMessages", Integer.toString(oldDeadLetters + deadLetters));
    }
    if (!showsDeadLetters && request.path("QueueUrl").asString().endsWith("/dead")) {
      status = 403;
      answer.removeAll().put("__type", "AccessDeniedException");
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      JSON.writeValue(exchange.getResponseBody(), answer);
    }
  }

  private void receive(ObjectNode answer) {
    var messages = answer.putArray("Messages");
    while (messages.size() < 10 && !visible.isEmpty()) {
      String body = visible.remove();
      inFlight.add(body);
      messages.addObject().put("MessageId", body).put("ReceiptHandle", body).put("Body", body);
    }
  }

  private void send(JsonNode request, ObjectNode answer) {
    for (var entry : request.path("Entries")) {
      String body = entry.path("MessageBody").asString();
      boolean isInvalid = entry.has("MessageDeduplicationId") != isFifo(request);
      boolean fails = isInvalid || failsOnce.remove(body);
      if (!fails) visible.add(body);
      var result = answer.withArrayProperty(fails ? "Failed" : "Successful").addObject();
      result.put("SenderFault", isInvalid).set("Id", entry.path("Id"));
    }
  }

  private void delete(JsonNode request, ObjectNode answer) {
    for (var entry : request.path("Entries")) {
      inFlight.remove(entry.path("ReceiptHandle").asString());
      answer.withArrayProperty("Successful").add(entry);
    }
  }

  private static boolean isFifo(JsonNode request) {
    return request.path("QueueUrl").asString().endsWith(".fifo");
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
