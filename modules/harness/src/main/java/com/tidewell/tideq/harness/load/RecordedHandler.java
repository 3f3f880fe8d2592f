package com.tidewell.tideq.harness.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A handler for {@code tideq forward}, which records what it sees as if it had made the calls. An
 * event is a receive that hides for good, a success deletes, and a failure gives back. So a job
 * that runs twice or out of order breaks a promise that the checker knows.
 */
public final class RecordedHandler implements AutoCloseable {
  private static final int FOR_GOOD_MILLIS = 12 * 3_600_000;

  private final TestQueue queue;
  private final HistoryWriter history;
  private final Report report;
  private final BooleanSupplier job;
  private final HttpServer server;
  private final Map<Long, Integer> runs = new ConcurrentHashMap<>();
  private final Set<Long> finished = ConcurrentHashMap.newKeySet();

  /** The job takes its time for a batch, and says whether that has succeeded. */
  public RecordedHandler(TestQueue queue, HistoryWriter history, Report report, BooleanSupplier job)
      throws IOException {
    this.queue = queue;
    this.history = history;
    this.report = report;
    this.job = job;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handle);
    server.start();
  }

  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  public int finished() {
    return finished.size();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      var records = JsonMapper.shared().readTree(exchange.getRequestBody()).path("Records");
      var deliveries = records.valueStream().map(this::delivery).toList();
      history.add(new Event.Receive(now(), FOR_GOOD_MILLIS, deliveries));
      boolean succeeds = job.getAsBoolean();
      var end = now();
      for (var each : deliveries) {
        history.add(
            succeeds
                ? new Event.Delete(end, each.key(), each.receipt())
                : new Event.ChangeVisibility(end, each.key(), each.receipt(), 0));
        if (succeeds) finished.add(each.key());
      }
      exchange.sendResponseHeaders(succeeds ? 200 : 500, -1);
    }
  }

  private Event.Delivery delivery(JsonNode record) {
    String body = record.path("body").asString();
    String attribute =
        record.path("messageAttributes").path(Outgoing.ATTRIBUTE).path("stringValue").asString("");
    long key = Outgoing.keyOf(body);
    return new Event.Delivery(
        key,
        Fingerprint.of(body + attribute),
        Fingerprint.of(record.path("messageId").asString()),
        Fingerprint.of(record.path("receiptHandle").asString()),
        runs.merge(key, 1, Integer::sum));
  }

  private Call now() {
    long nanos = report.nowNanos();
    return new Call(queue.id(), 1, nanos, nanos + 1, Outcome.OK);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
