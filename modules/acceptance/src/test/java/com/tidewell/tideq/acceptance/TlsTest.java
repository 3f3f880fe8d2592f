package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.transport.tls.Authority;
import com.tidewell.tideq.transport.tls.Identity;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.services.sqs.model.Message;

/** A cluster with TLS on both ports. */
@Timeout(180)
class TlsTest {
  private static DevCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = DevCluster.start(3, "--tls", "--shards", "4");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void theSdkCarriesALargeMessageOverHttps() {
    var body = "invoice ".repeat(100_000);
    try (var sender = cluster.sdk(1).build();
        var worker = cluster.sdk(2).build()) {
      var url = sender.createQueue(queue -> queue.queueName("over-https")).queueUrl();
      sender.sendMessage(send -> send.queueUrl(url).messageBody(body));

      var messages =
          worker.receiveMessage(receive -> receive.queueUrl(url).waitTimeSeconds(10)).messages();

      assertThat(url).startsWith("https://");
      assertThat(messages).map(Message::body).containsExactly(body);
      worker.deleteMessage(
          delete -> delete.queueUrl(url).receiptHandle(messages.getFirst().receiptHandle()));
    }
  }

  @Test
  void aTenantIsToldInOneLineHowToTrustThePrivateAuthority() throws Exception {
    var environment =
        new HashMap<>(
            Map.of(
                "TIDEQ_ENDPOINT", cluster.endpoint(1).toString(),
                "TIDEQ_ACCESS_KEY", cluster.file().accessKey(),
                "TIDEQ_SECRET_KEY", cluster.file().secretKey()));
    var command = List.of(DevCluster.LAUNCHER, "queue", "list");
    assertThat(Program.run(environment, "", command).fails())
        .contains("TIDEQ_CA_FILE")
        .hasLineCount(1);

    environment.put("TIDEQ_CA_FILE", cluster.clusterFile().resolveSibling("ca.pem").toString());
    Program.run(environment, "", command).succeeds();
  }

  @Test
  void ourClientSendsNothingToANodeThatItDoesNotTrust() {
    try (var client = new Client(1)) {
      var outcome =
          client
              .connection(cluster.endpoint(1))
              .call(cluster.file().admin(), Actions.admin("NodeInfo"), "{}".getBytes(UTF_8))
              .join();

      assertThat(outcome)
          .isInstanceOf(Outcome.NeverSent.class)
          .asString()
          .contains("certification path");
    }
  }

  @Test
  void aConnectionThatWasDialledApartAnswersOnItsOwnLoop() {
    try (var client = Client.diallingApart(1, cluster.file().trust())) {
      var connection = client.connection(cluster.endpoint(1));
      var call = new Call(cluster.file().admin(), Actions.admin("NodeInfo"), "{}".getBytes(UTF_8));
      for (int calls = 0; calls < 2; calls++) {
        var answeredAtHome = new CompletableFuture<Boolean>();
        connection.call(
            call,
            outcome ->
                answeredAtHome.complete(
                    outcome instanceof Outcome.Answered
                        && client.loops().getFirst().inEventLoop()));

        assertThat(answeredAtHome.join()).isTrue();
      }
    }
  }

  @Test
  void aSignedCallInPlainTextIsRefused() {
    var plain = URI.create("http://" + cluster.endpoint(1).getAuthority());
    try (var client = new BlockingClient(List.of(plain))) {
      assertThatThrownBy(
              () -> client.call(cluster.file().admin(), Actions.admin("NodeInfo"), Map.of()))
          .hasMessageContaining("400");
    }
  }

  @Test
  void anOperatorsCertificateIsServedAndThenRenewedWithoutARestart() throws Exception {
    var nodeDir = cluster.nodeDir(3);
    var company = Authority.create();
    var trust = new Trust(company.identity().certificate());
    install(nodeDir, company.issue(0, List.of("queues.example.com")));
    Files.writeString(
        nodeDir.resolve("node.yaml"),
        "certificateFile: public.pem\nkeyFile: public-key.pem\n",
        StandardOpenOption.APPEND);
    cluster.kill(3);
    cluster.restart(3);
    DevCluster.await(
        "node 3 shows the operator's certificate", () -> shownBy(3, trust).isPresent());
    var before = shownBy(3, trust).orElseThrow();
    assertThatThrownBy(() -> nodeInfo(3, trust))
        .as("a certificate for another name")
        .hasMessageContaining("127.0.0.1");

    install(nodeDir, company.issue(0, List.of("127.0.0.1")));

    DevCluster.await(
        "node 3 shows the renewed one", () -> !shownBy(3, trust).orElseThrow().equals(before));
    assertThat(nodeInfo(3, trust)).isEqualTo(3);
    assertThat(envFor(cluster.endpoint(1)).succeeds()).contains("AWS_CA_BUNDLE");
    assertThat(envFor(cluster.endpoint(3)).succeeds())
        .contains("AWS_ENDPOINT_URL")
        .doesNotContain("AWS_CA_BUNDLE");
  }

  @Test
  void envRefusesAPortThatIsOutOfRangeInOneLine() throws Exception {
    assertThat(envFor(URI.create("https://127.0.0.1:99999")).fails()).hasLineCount(1);
  }

  @Test
  void envRefusesAFaultyHostOrAuthorityInOneLine() throws Exception {
    var authority = cluster.clusterFile().resolveSibling("ca.pem");
    var empty = Files.createFile(authority.resolveSibling("empty.pem"));

    assertThat(envFor("https://my_queues.localhost", authority).fails())
        .hasLineCount(1)
        .contains("host name");
    assertThat(envFor("https://[:::]", authority).fails()).hasLineCount(1).contains("not a URL");
    assertThat(envFor(cluster.endpoint(1), empty).fails()).hasLineCount(1).contains("empty.pem");
  }

  private static Program envFor(URI endpoint) throws Exception {
    return envFor(endpoint, cluster.clusterFile().resolveSibling("ca.pem"));
  }

  private static Program envFor(Object endpoint, Path authority) throws Exception {
    var environment =
        Map.of(
            "TIDEQ_ENDPOINT", endpoint.toString(),
            "TIDEQ_ACCESS_KEY", cluster.file().accessKey(),
            "TIDEQ_SECRET_KEY", cluster.file().secretKey(),
            "TIDEQ_CA_FILE", authority.toString());
    return Program.run(environment, "", List.of(DevCluster.LAUNCHER, "env"));
  }

  private static int nodeInfo(int node, Trust trust) {
    try (var client =
        new BlockingClient(List.of(cluster.endpoint(node)), trust, Call.DEFAULT_TIMEOUT)) {
      return client
          .call(cluster.file().admin(), Actions.admin("NodeInfo"), Map.of())
          .path("id")
          .asInt();
    }
  }

  private static void install(Path nodeDir, Identity identity) throws IOException {
    Files.writeString(nodeDir.resolve("public.pem"), identity.certificate());
    Files.writeString(nodeDir.resolve("public-key.pem"), identity.key());
  }

  private static Optional<Certificate> shownBy(int node, Trust trust) {
    var endpoint = cluster.endpoint(node);
    try (var socket =
        (SSLSocket)
            trust
                .sslContext()
                .getSocketFactory()
                .createSocket(endpoint.getHost(), endpoint.getPort())) {
      return Optional.of(socket.getSession().getPeerCertificates()[0]);
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
