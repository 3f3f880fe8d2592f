package com.tidewell.tideq.server.forward;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The tenant's HTTP endpoint. */
public final class HttpHandler implements Handler, AutoCloseable {
  /** As in Lambda. */
  private static final int MOST_ANSWER_BYTES = 6 << 20;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private final URI url;
  private final Duration timeout;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();

  public HttpHandler(URI url, Duration timeout) {
    this.url = url;
    this.timeout = timeout;
  }

  @Override
  public long timeoutSeconds() {
    return timeout.toSeconds();
  }

  @Override
  public CompletableFuture<Verdict> handle(String queueArn, List<JsonNode> batch) {
    return CompletableFuture.supplyAsync(() -> post(queueArn, batch), Thread::startVirtualThread)
        .exceptionally(
            e -> Verdict.failure(batch, "the handler's answer is unreadable (" + e + ")"));
  }

  private Verdict post(String queueArn, List<JsonNode> batch) {
    byte[] event = JsonMapper.shared().writeValueAsBytes(LambdaEvent.of(queueArn, batch));
    var request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofByteArray(event))
            .build();
    var answer =
        client.sendAsync(
            request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_ANSWER_BYTES));
    try {
      return judge(batch, Uninterruptibles.getUninterruptibly(answer, timeout));
    } catch (TimeoutException e) {
      answer.cancel(true);
      return Verdict.failure(batch, "the handler took over " + timeout.toSeconds() + " s");
    } catch (ExecutionException e) {
      return switch (e.getCause()) {
        case ConnectException _, HttpConnectTimeoutException _ ->
            Verdict.unreached(batch, url + " takes no connection");
        case SSLHandshakeException failure ->
            Verdict.unreached(batch, url + " failed its handshake: " + failure.getMessage());
        case null, default ->
            Verdict.failure(
                batch,
                "the handler's answer broke off (" + Throwables.getRootCause(e).getMessage() + ")");
      };
    }
  }

  private static Verdict judge(List<JsonNode> batch, HttpResponse<byte[]> answer) {
    if (answer.statusCode() / 100 != 2)
      return Verdict.failure(batch, "the handler answered with status " + answer.statusCode());
    if (answer.headers().firstValue("X-Amz-Function-Error").isPresent())
      return Verdict.failure(batch, "the handler answered with X-Amz-Function-Error");
    return Verdict.of(batch, answer.body());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
