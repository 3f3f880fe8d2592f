package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What RFC 9112 lets a client send, and the near misses that a proxy could read otherwise. */
class HttpFormsTest {
  private static final String HEALTH = "GET /health/live HTTP/1.1\r\nHost: x\r\n\r\n";
  private static final String BODY = "{\"QueueName\":\"jobs\"}";
  private static final String URL = "http://node.test/111122223333/jobs";

  private final TestNode node = new TestNode();
  private final String request = node.request("CreateQueue", BODY);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST http://node.test/ HTTP/1.1",
        "POST http://node.test HTTP/1.1",
        "POST HTTPS://node.test? HTTP/1.1",
        "POST / HTTP/1.2",
        "\r\n\r\nPOST / HTTP/1.1"
      })
  void everyFormOfTheRequestLineIsServed(String line) {
    assertServed(request.replace("POST / HTTP/1.1", line));
  }

  @Test
  void aWholeUrlKeepsItsPathAndQueryAndOverridesTheHost() {
    var head =
        TestNode.head("/")
            .putRawQueryParameter("Action", "CreateQueue")
            .putRawQueryParameter("QueueName", "jobs");
    String query = node.sign(FakeCatalog.TENANT, head, new byte[0]);

    assertThat(node.exchange(query.replace("POST /?", "POST http://[::1]:80?")).body())
        .contains("http://[::1]:80/111122223333/jobs");
    assertThat(node.exchange(HEALTH.replace("GET /", "GET http://x/")).body()).isEqualTo("live\n");
  }

  @Test
  void aLineBreakAfterABodyBeginsNoRequest() {
    var socket = node.connect().write(request + "\r\n");
    assertThat(socket.read().status()).isEqualTo(200);

    node.loop.runFor(20_000);

    assertThat(socket.read()).isNull();
    assertThat(socket.write(HEALTH).read().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"20, 20", "20\r\nContent-Length: 20", "000000000000000000000020"})
  void aLengthMayBeRepeatedOrPadded(String length) {
    String head =
        unsignedLength().replace("Transfer-Encoding: chunked", "Content-Length: " + length);
    assertServed(head + BODY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "14;a\r\n%s\r\n0\r\n\r\n",
        "14 \t; a = \"b;\\\"c\";d=e\r\n%s\r\n0;last\r\n\r\n",
        "0000000000000000014\r\n%s\r\n000\r\n\r\n",
        "14\r\n%s\r\n0\r\nDigest: x\r\nContent-Length: 9\r\nX-Amz-Target:\r\n\r\n"
      })
  void chunkExtensionsAndTrailersArePassedOver(String chunks) {
    assertServed(unsignedLength() + chunks.formatted(BODY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ";a\r\n",
        "1 \r\n",
        "1 1\r\n",
        "1;a\nx",
        "1;a=\"\rx\"\r\n",
        "1\r\nxy",
        "0\r\n folded: x\r\n\r\n",
        "0\r\nGET / HTTP/1.1\r\n\r\n",
        "0\r\na: b\n\r\n"
      })
  void chunksThatCouldBeReadInTwoWaysAreRefused(String chunks) {
    assertRefused(unsignedLength() + chunks);
  }

  @Test
  void endlessExtensionsAndSizesAreRefused() {
    assertRefused(unsignedLength() + ("1;" + "a".repeat(1_000) + "\r\nx\r\n").repeat(40));
    var huge = node.connect().write(unsignedLength() + "1" + "0".repeat(16) + "\r\n\r\n" + HEALTH);
    assertThat(huge.read()).isNull();
    assertThat(
            node.exchange("POST / HTTP/1.1\r\nContent-Length: " + "9".repeat(30) + "\r\n\r\n")
                .status())
        .isEqualTo(413);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET http:///health/live HTTP/1.1\r\n",
        "GET http://user@x/health/live HTTP/1.1\r\n",
        "GET ftp://x/health/live HTTP/1.1\r\n",
        "GET health/live HTTP/1.1\r\n",
        "GET /health/live HTTP/2.0\r\n",
        "GET /health/live HTTP/1.1\r\nHost: x\r\nHost: y\r\n",
        "GET /health/live HTTP/1.1\r\nContent-Length: 0, 1\r\n",
        "GET /health/live HTTP/1.1\r\nContent-Length: 0,\r\n"
      })
  void aHeadThatIsNotValidIsRefused(String head) {
    assertRefused(head + "\r\n");
  }

  /** A load balancer guards /metrics by its exact path. */
  @Test
  void aPageHasOneSpelling() {
    assertThat(node.exchange(HEALTH.replace("/health", "//health")).status()).isEqualTo(403);
  }

  @Test
  void anyConnectionHeaderCanAskForTheEnd() {
    var socket =
        node.connect()
            .write(HEALTH.replace("x\r\n", "x\r\nConnection: TE\r\nConnection: Close\r\n"));

    assertThat(socket.read().status()).isEqualTo(200);
    assertThat(socket.channel().isOpen()).isFalse();
  }

  /** The head of a chunked request. No signer covers Transfer-Encoding, since proxies change it. */
  private String unsignedLength() {
    String whole =
        new HandSigner(node).header("X-Amz-Target", "AmazonSQS.CreateQueue").sign("/", "/\n", BODY);
    return whole.substring(0, whole.indexOf("Content-Length"))
        + "Transfer-Encoding: chunked\r\n\r\n";
  }

  /** Whole, and a byte at a time. The next request shows where this one was taken to end. */
  private void assertServed(String bytes) {
    var whole = node.connect().write(bytes + HEALTH);
    assertThat(whole.read().text("/QueueUrl")).isEqualTo(URL);
    assertThat(whole.read().body()).isEqualTo("live\n");

    var slow = node.connect();
    bytes.chars().forEach(c -> slow.write(Character.toString(c)));
    assertThat(slow.read().text("/QueueUrl")).isEqualTo(URL);
  }

  private void assertRefused(String bytes) {
    var socket = node.connect().write(bytes);
    assertThat(socket.read().status()).isEqualTo(400);
    assertThat(socket.channel().isOpen()).isFalse();
  }
}
