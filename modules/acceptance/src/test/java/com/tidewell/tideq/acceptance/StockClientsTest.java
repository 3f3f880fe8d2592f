package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Clients in other languages, unmodified. The first run installs them into .tools/. */
@ExtendWith(SharedCluster.class)
class StockClientsTest {
  private static final Path TOOLS = DevCluster.ROOT.resolve(".tools");
  private static final Path SCRIPTS =
      DevCluster.ROOT.resolve("modules/acceptance/src/test/clients");

  @TempDir Path scratch;

  private Tenant tenant;

  @BeforeEach
  void takeTenant(Tenant newTenant) {
    tenant = newTenant;
  }

  @Test
  void aCurrentBoto3UsesEveryOperationInJson() throws Exception {
    install("boto3");
    assertThat(run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("tour.py")))
        .endsWith("23 operations in json");
  }

  @Test
  void aCeleryWorkerRunsEachJobOnce() throws Exception {
    install("boto3");
    assertThat(run(TOOLS.resolve("boto3/bin/python"), SCRIPTS.resolve("celery_jobs.py")))
        .endsWith("ran 20 jobs once each");
  }

  @Test
  void debiansBoto3UsesEveryOperationInQuery() throws Exception {
    install("debian");
    assertThat(run(TOOLS.resolve("debian/python"), SCRIPTS.resolve("tour.py")))
        .endsWith("operations in query");
  }

  @Test
  void debiansAwsCliCarriesAMessage() throws Exception {
    install("debian");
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
    install("js");
    assertThat(run("node", SCRIPTS.resolve("carry.cjs"))).endsWith("carried 3 messages");
  }

  private void install(String tool) throws Exception {
    run(DevCluster.ROOT.resolve("bin/lib/test-tools.sh"), tool);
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
    return run(Stream.concat(start, Stream.of(arguments)).toArray());
  }

  /**
   * Runs a command as the tenant, apart from any AWS settings of the user's, and gives its output.
   */
  @CanIgnoreReturnValue
  private String run(Object... command) throws Exception {
    var output = scratch.resolve("output");
    var errors = scratch.resolve("errors");
    var builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(scratch.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ACCESS_KEY_ID", tenant.credentials().accessKey(),
                "AWS_SECRET_ACCESS_KEY", tenant.credentials().secretKey(),
                "AWS_DEFAULT_REGION", "us-east-1",
                "AWS_REGION", "us-east-1",
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_CONFIG_FILE", scratch.resolve("none").toString(),
                "AWS_SHARED_CREDENTIALS_FILE", scratch.resolve("none").toString(),
                "NODE_PATH", TOOLS.resolve("js/node_modules").toString(),
                "TIDEQ_ENDPOINTS",
                    tenant.endpoints().stream()
                        .map(URI::toString)
                        .collect(Collectors.joining(" "))));
    var process = builder.start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(10))).as("%s ends", command[0]).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(process.exitValue())
        .as("%s%s", Files.readString(output), Files.readString(errors))
        .isZero();
    return Files.readString(output).strip();
  }
}
