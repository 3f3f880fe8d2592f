package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@ExtendWith(SharedCluster.class)
class ForwardTest {
  private record Answer(int status, String body) {}

  private static final Answer DONE = new Answer(200, "");

  @TempDir private Path dir;
  private final List<JsonNode> records = new CopyOnWriteArrayList<>();
  private Tenant tenant;
  private int port;
  private HttpServer server;
  private Process command;

  @BeforeEach
  void takeTenant(Tenant newTenant) throws IOException {
    tenant = newTenant;
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
  }

  @AfterEach
  void end() {
    command.destroyForcibly();
    if (server != null) server.stop(0);
  }

  @Test
  void portThatCannotExistIsRefusedBeforeAnyMessageFails() throws Exception {
    tenant.createQueue("jobs");
    port = 90_000;

    forward("jobs");

    assertThat(command.waitFor(1, TimeUnit.MINUTES)).isTrue();
    assertThat(dir.resolve("printed")).content().contains("the port in --to");
  }

  @Test
  void handlerThatStartsLateGetsLambdasEventOnTheFirstReceive() throws Exception {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "0");
    var tag =
        MessageAttributeValue.builder()
            .dataType("Binary")
            .binaryValue(SdkBytes.fromUtf8String("hi"));
    var sent =
        tenant
            .sqs()
            .sendMessage(send ->
                send.queueUrl(url)
                    .messageBody("für \"Leeds\"")
                    .messageAttributes(Map.of("tag", tag.build())));
    forward("jobs");
    DevCluster.await("it waits", () -> printed().contains("takes no connection"));

    serve(_ -> DONE);

    awaitEmpty(url);
    assertThat(records).hasSize(1);
    var record = records.getFirst();
    assertThat(record.path("messageId").asString()).isEqualTo(sent.messageId());
    assertThat(record.path("body").asString()).isEqualTo("für \"Leeds\"");
    assertThat(record.path("md5OfBody").asString()).isEqualTo(sent.md5OfMessageBody());
    assertThat(record.at("/attributes/ApproximateReceiveCount").asString()).isEqualTo("1");
    assertThat(record.at("/messageAttributes/tag/binaryValue").asString()).isEqualTo("aGk=");
    assertThat(record.path("eventSourceARN").asString()).isEqualTo(tenant.arn("jobs"));
    assertThat(record.path("awsRegion").asString()).isEqualTo("us-east-1");
  }

  @Test
  void noAnswerInDoubtDeletesAMessage() throws Exception {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "0");
    tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody("job"));
    var answers =
        List.of(
            new Answer(500, ""),
            new Answer(302, ""),
            new Answer(200, "<html>Sign in</html>"),
            new Answer(200, "{\"errorMessage\":\"boom\",\"errorType\":\"KeyError\"}"),
            new Answer(200, "{\"batchItemFailures\":[{\"itemIdentifier\":\"other\"}]}"),
            new Answer(200, "{\"batchItemFailures\":[{\"ItemId\":\"other\"}]}"),
            new Answer(200, "{\"batchItemFailures\":\"all\"}"),
            new Answer(200, "{\"batchItemFailures\":null}"));
    serve(_ -> answers.get(records.size() - 1));

    forward("jobs");

    awaitEmpty(url);
    assertThat(records).hasSameSizeAs(answers);
    assertThat(printed()).contains("status 500", "neither empty nor JSON", "KeyError");
  }

  @Test
  void fifoGroupStaysBehindItsFailedMessage() throws Exception {
    String url =
        tenant.createQueue(
            "jobs.fifo", "VisibilityTimeout", "1", "ContentBasedDeduplication", "true");
    for (String body : List.of("a1", "a2", "a3", "b1"))
      tenant
          .sqs()
          .sendMessage(
              send -> send.queueUrl(url).messageBody(body).messageGroupId(body.substring(0, 1)));
    var finished = new CopyOnWriteArrayList<String>();
    serve(batch -> {
      String failedId = "";
      for (var record : batch) {
        String body = record.path("body").asString();
        if (body.equals("a2") && record.at("/attributes/ApproximateReceiveCount").asInt() == 1)
          failedId = record.path("messageId").asString();
        else if (failedId.isEmpty() || body.startsWith("b")) finished.add(body);
      }
      return failedId.isEmpty()
          ? DONE
          : new Answer(200, "{\"batchItemFailures\":[{\"itemIdentifier\":\"" + failedId + "\"}]}");
    });

    forward("jobs.fifo");

    awaitEmpty(url);
    assertThat(finished)
        .containsOnlyOnce("b1")
        .filteredOn(body -> body.startsWith("a"))
        .containsExactly("a1", "a2", "a3");
  }

  @Test
  void slowJobStaysHiddenAndIsFinishedAfterTheWordToStop() throws Exception {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "1");
    tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody("job"));
    serve(_ -> {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(9));
      command.destroy();
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      return DONE;
    });

    forward("jobs", "--workers", "2", "--visibility-seconds", "6");

    assertThat(command.waitFor(Duration.ofMinutes(2))).isTrue();
    assertThat(records).hasSize(1);
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
    assertThat(printed()).contains("Handled 1 message, with 0 failures.");
  }

  @Test
  void handlersOwnTimeoutStandsThroughRenewalsAndAFailure() throws Exception {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "0");
    for (String body : List.of("backs off", "fails"))
      tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody(body));
    serve(batch -> {
      if (records.size() > 2) return DONE;
      String receipt = batch.at("/0/receiptHandle").asString();
      tenant
          .sqs()
          .changeMessageVisibility(
              change -> change.queueUrl(url).receiptHandle(receipt).visibilityTimeout(600));
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      return new Answer(500, "");
    });

    forward("jobs", "--visibility-seconds", "12");

    DevCluster.await(
        "only the one that backs off is left",
        () -> records.size() > 2 && tenant.counts(url).equals(List.of(0, 1, 0)));
    assertThat(records)
        .map(record -> record.path("body").asString())
        .containsExactly("backs off", "fails", "fails");
  }

  @Test
  void handlersShorterTimeoutStandsToo() throws Exception {
    String url = tenant.createQueue("jobs", "VisibilityTimeout", "3600");
    tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody("job"));
    serve(batch -> {
      if (records.size() > 1) return DONE;
      String receipt = batch.at("/0/receiptHandle").asString();
      tenant
          .sqs()
          .changeMessageVisibility(
              change -> change.queueUrl(url).receiptHandle(receipt).visibilityTimeout(2));
      return new Answer(500, "");
    });

    forward("jobs", "--visibility-seconds", "3600");

    awaitEmpty(url);
    assertThat(records).hasSize(2);
  }

  @Test
  void jobThatIsPurgedWhileItsHandlerIsDownIsNeverPosted() throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody("wrong"));
    forward("jobs");
    DevCluster.await("it waits", () -> printed().contains("takes no connection"));

    tenant.sqs().purgeQueue(purge -> purge.queueUrl(url));
    tenant.sqs().sendMessage(send -> send.queueUrl(url).messageBody("right"));
    DevCluster.await("it takes the next", () -> tenant.counts(url).equals(List.of(0, 1, 0)));
    serve(_ -> DONE);

    awaitEmpty(url);
    assertThat(records).map(record -> record.path("body").asString()).containsExactly("right");
  }

  private void serve(Function<JsonNode, Answer> handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          var batch = JsonMapper.shared().readTree(exchange.getRequestBody()).path("Records");
          batch.forEach(records::add);
          var answer = handler.apply(batch);
          exchange.sendResponseHeaders(answer.status, 0);
          try (var out = exchange.getResponseBody()) {
            out.write(answer.body.getBytes(UTF_8));
          }
        });
    server.start();
  }

  private void forward(String... arguments) throws IOException {
    var line =
        new ArrayList<>(
            List.of(
                DevCluster.ROOT.resolve("bin/tideq").toString(),
                "forward",
                "--to",
                "http://127.0.0.1:" + port));
    line.addAll(List.of(arguments));
    var builder =
        new ProcessBuilder(line)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("printed").toFile());
    builder.environment().putAll(tenant.commandEnvironment());
    command = builder.start();
  }

  private void awaitEmpty(String url) throws InterruptedException {
    DevCluster.await("the queue is empty", () -> tenant.counts(url).equals(List.of(0, 0, 0)));
  }

  private String printed() {
    try {
      return Files.readString(dir.resolve("printed"));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
