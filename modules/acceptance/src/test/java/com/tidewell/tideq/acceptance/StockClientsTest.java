package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Program.TOOLS;
import static com.tidewell.tideq.acceptance.StockClients.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients in other languages, unmodified. The first run installs them into .tools/. */
@ExtendWith(SharedCluster.class)
class StockClientsTest {

  @TempDir Path scratch;

  private Tenant tenant;
  private StockClients clients;

  @BeforeEach
  void takeTenant(Tenant newTenant) {
    tenant = newTenant;
    clients = new StockClients(tenant, scratch);
  }

  @Test
  void aCurrentBoto3UsesEveryOperationInJson() throws Exception {
    Program.install("boto3");
    assertThat(clients.run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("tour.py")))
        .endsWith("23 operations in json");
  }

  @Test
  void aCurrentBoto3UsesEveryOperationOnTopics() throws Exception {
    Program.install("boto3");
    assertThat(clients.run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("topics.py")))
        .endsWith("18 operations");
  }

  @Test
  void aCeleryWorkerRunsEachJobOnce() throws Exception {
    Program.install("boto3");
    assertThat(clients.run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("celery_jobs.py")))
        .endsWith("ran 20 jobs once each");
  }

  @Test
  void debiansBoto3UsesEveryOperationInQuery() throws Exception {
    Program.install("debian");
    assertThat(clients.run(TOOLS.resolve("debian/python"), SCRIPTS.resolve("tour.py")))
        .endsWith("operations in query");
  }

  @ParameterizedTest
  @CsvSource({"boto3,boto3/bin/python", "debian,debian/python"})
  void boto3ReadsCloudWatchsMetrics(String tool, String python) throws Exception {
    Program.install(tool);
    assertThat(clients.run(TOOLS.resolve(python), SCRIPTS.resolve("metrics.py"))).endsWith("ok");
  }

  @Test
  void debiansAwsCliCarriesAMessage() throws Exception {
    Program.install("debian");
    String url = aws("create-queue", "--queue-name", "jobs", "--query", "QueueUrl");
    aws("send-message", "--queue-url", url, "--message-body", "a & <b>");
    var received =
        Splitter.on('\t')
            .splitToList(
                aws(
                    "receive-message",
                    "--queue-url",
                    url,
                    "--query",
                    "Messages[0].[Body,ReceiptHandle]"));
    aws("delete-message", "--queue-url", url, "--receipt-handle", received.getLast());

    assertThat(received.getFirst()).isEqualTo("a & <b>");
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void theSdkForJavaScriptCarriesAMessageThroughEachNode() throws Exception {
    Program.install("js");
    assertThat(clients.run("node", SCRIPTS.resolve("carry.cjs"))).endsWith("carried 3 messages");
  }

  @Test
  void aMoveTaskIsStartedListedAndCancelledInQuery() throws Exception {
    Program.install("boto3");

    assertThat(
            clients.run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("query_move_tasks.py")))
        .endsWith("started, listed and cancelled");
  }

  @CanIgnoreReturnValue
  private String aws(String... arguments) throws Exception {
    var start =
        Stream.of(
            TOOLS.resolve("debian/aws"),
            "--endpoint-url",
            tenant.endpoints().getFirst(),
            "--output",
            "text",
            "sqs");
    return clients.run(Stream.concat(start, Stream.of(arguments)).toArray());
  }
}
