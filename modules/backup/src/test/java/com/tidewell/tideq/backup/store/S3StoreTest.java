package com.tidewell.tideq.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Against a stub with those of S3's rules that MinIO lacks. */
class S3StoreTest {
  private static final byte[] CONTENT = {1, 2, 3};

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private final Store store;

  S3StoreTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    store = new Place("s3://vault", endpoint, "us-east-1", "key", "secret").open();
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @Test
  @KnownBug("A bucket with Object Lock refuses every upload")
  void anUploadHasTheChecksumThatObjectLockDemands() {
    serve(call -> {
      var headers = call.getRequestHeaders();
      if (headers.containsKey("Content-MD5") || headers.containsKey("x-amz-sdk-checksum-algorithm"))
        answer(call, 200, "");
      else answer(call, 400, "<Error><Code>InvalidRequest</Code></Error>");
    });

    assertThatCode(() -> store.create("object", CONTENT)).doesNotThrowAnyException();
  }

  @Test
  @KnownBug("Hosts that restore at once can fail with S3's 409")
  void aConditionalWriteIsRepeatedAfterAConflict() {
    serve(call -> {
      if (requests.size() > 1) answer(call, 200, "");
      else answer(call, 409, "<Error><Code>ConditionalRequestConflict</Code></Error>");
    });

    assertThatCode(() -> store.create("sealed", CONTENT)).doesNotThrowAnyException();
  }

  @Test
  @KnownBug("Old cuts of a busy cluster can pile up in S3, with no alert")
  void aFolderIsDeletedInFewCalls() throws IOException {
    String objects =
        IntStream.range(0, 20)
            .mapToObj(i -> "<Contents><Key>run/" + i + "</Key></Contents>")
            .collect(Collectors.joining());
    serve(call -> {
      if (call.getRequestMethod().equals("GET"))
        answer(call, 200, "<ListBucketResult>" + objects + "</ListBucketResult>");
      else answer(call, 200, "<DeleteResult/>");
    });

    store.deleteFolder("run");

    assertThat(requests).hasSizeLessThan(5);
  }

  @Test
  @KnownBug("A versioned bucket keeps expired cuts, and their messages, for good")
  void anObjectIsDeletedWithItsVersion() throws IOException {
    serve(call -> {
      call.getResponseHeaders().add("x-amz-version-id", "1");
      boolean listsVersions = requests.getLast().contains("?versions");
      String version = "<Version><Key>object</Key><VersionId>1</VersionId></Version>";
      answer(
          call,
          200,
          listsVersions ? "<ListVersionsResult>" + version + "</ListVersionsResult>" : "");
    });
    var _ = store.create("object", CONTENT);

    store.delete("object");

    assertThat(requests).contains("DELETE /vault/object?versionId=1");
  }

  private void serve(HttpHandler rule) {
    server.createContext(
        "/",
        call -> {
          try (call) {
            var _ = call.getRequestBody().readAllBytes();
            requests.add(call.getRequestMethod() + " " + call.getRequestURI());
            rule.handle(call);
          }
        });
  }

  private static void answer(HttpExchange call, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    call.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
    call.getResponseBody().write(bytes);
  }
}
