package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Fills a backlog, then times every kind of call on its deepest queue, one call at a time. */
final class CallsRun {
  private static final int LIST_PAGE = 1000;

  private final Session session;
  private final Queues queues;
  private final Bodies bodies;
  private final Caller caller;
  private final Map<String, Timer> timers = new LinkedHashMap<>();

  CallsRun(Session session, Queues queues, Bodies bodies) {
    this.session = session;
    this.queues = queues;
    this.bodies = bodies;
    caller = session.caller(session.mainLoop(), 1);
  }

  CallsReport run() {
    LoadReport fill = new LoadRun(session, Options.Mode.FILL, queues, bodies).run();
    long depth = queues.count()[0];
    int samples = session.options.samples;
    session.say("timing %,d calls of each kind".formatted(samples));
    // The first pass only warms both sides up.
    for (int pass = 0; pass < 2; pass++) {
      timers.clear();
      for (int sample = 0; sample < samples; sample++) {
        timeQueueCalls(queues.get(0).tenant(), "timed-" + sample);
        timeMessageCalls(queues.get(0), sample);
      }
    }
    // A queue is full only once, so purges go down the ranks from the deepest.
    for (int queue = 0; queue < Math.min(samples, queues.size()); queue++) {
      time(queues.get(queue).call("PurgeQueue", Map.of()));
    }
    var millis = new LinkedHashMap<String, Percentiles>();
    timers.forEach((action, timer) -> millis.put(action, requireNonNull(timer.total())));
    return new CallsReport(fill.counts().messages(), depth, millis, fill.checks());
  }

  private void timeQueueCalls(Credentials tenant, String name) {
    String url = time(Queues.byName("CreateQueue", tenant, name)).required("QueueUrl").asString();
    time(Queues.byName("GetQueueUrl", tenant, name));
    time(new Call(tenant, Actions.sqs("ListQueues"), "{}".getBytes(UTF_8)));
    time(new BenchQueue(tenant, name, url).call("DeleteQueue", Map.of()));
  }

  /** Sends one message and deletes one, so the depth stays as it is. */
  private void timeMessageCalls(BenchQueue queue, int sample) {
    time(queue.call("SendMessage", Map.of("MessageBody", body(sample))));
    time(queue.call("GetQueueAttributes", Map.of("AttributeNames", Queues.COUNTS)));
    JsonNode page =
        time(queue.call("ListMessages", Map.of("MaxResults", LIST_PAGE))).required("Messages");
    time(
        queue.call(
            "GetMessage",
            Map.of("MessageId", page.required(page.size() - 1).required("MessageId"))));
    JsonNode receipt =
        time(queue.call("ReceiveMessage", Map.of("WaitTimeSeconds", 20)))
            .requiredAt("/Messages/0/ReceiptHandle");
    time(
        queue.call(
            "ChangeMessageVisibility", Map.of("ReceiptHandle", receipt, "VisibilityTimeout", 60)));
    time(queue.call("DeleteMessage", Map.of("ReceiptHandle", receipt)));
  }

  private String body(int sample) {
    var escaped = ByteBuffer.allocate(bodies.maxEscapedBytes());
    bodies.write(escaped, new Bodies.Label(sample, 0));
    return new String(escaped.array(), 0, escaped.position(), ISO_8859_1).replace("\\", "");
  }

  private JsonNode time(Call call) {
    Timer timer =
        timers.computeIfAbsent(call.target().substring(Actions.sqs("").length()), _ -> new Timer());
    var result = new CompletableFuture<Outcome.Answered>();
    session
        .mainLoop()
        .execute(() -> {
          long startNanos = System.nanoTime();
          caller.call(
              call.withInvocation(Invocation.first()),
              answer -> {
                timer.record(System.nanoTime() - startNanos);
                if (!answer.isSuccess()) {
                  session.troubles.abandon(call, answer);
                }
                result.complete(answer);
              });
        });
    session.await(result::isDone);
    return result.join().json();
  }
}
