package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.services.sqs.model.QueueAttributeName.ALL;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SqsException;

@Timeout(120)
class EphemeralTest {
  private static final Path QUEUES = DevCluster.ROOT.resolve("examples/queues.yaml");

  private record Node(Process process, URI endpoint) {
    SqsClient sdk(String accessKey, String secretKey) {
      return SqsClient.builder()
          .endpointOverride(endpoint)
          .region(Region.US_EAST_1)
          .credentialsProvider(
              StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
          .build();
    }
  }

  private final List<Process> started = new ArrayList<>();
  @TempDir private Path dir;
  private Path temporary;

  @BeforeEach
  void makeTemporaryDirectory() throws IOException {
    temporary = Files.createDirectory(dir.resolve("tmp"));
  }

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void oneProcessServesTheFilesQueuesUnderTheGivenKeyAndLeavesNothing() throws Exception {
    var node =
        start(
            "--queues=" + QUEUES, "--account-id=000000000042", "--access-key=a", "--secret-key=b");
    var orders = node.endpoint() + "/000000000042/orders";
    var invoices = node.endpoint() + "/000000000042/invoices.fifo";

    try (var sqs = node.sdk("a", "b");
        var stranger = node.sdk("a", "c")) {
      assertThat(sqs.listQueues().queueUrls())
          .containsExactlyInAnyOrder(orders, orders + "-dlq", invoices);
      var attributes =
          sqs.getQueueAttributes(call -> call.queueUrl(orders).attributeNames(ALL))
              .attributesAsStrings();
      assertThat(attributes).containsEntry("VisibilityTimeout", "5");
      assertThat(attributes.get("RedrivePolicy"))
          .contains(":000000000042:orders-dlq", "\"maxReceiveCount\":3");
      assertThat(sqs.listQueueTags(call -> call.queueUrl(invoices)).tags())
          .isEqualTo(Map.of("team", "billing"));
      sqs.sendMessage(call -> call.queueUrl(invoices).messageGroupId("g").messageBody("invoice 1"));
      assertThat(sqs.receiveMessage(call -> call.queueUrl(invoices)).messages())
          .extracting(Message::body)
          .containsExactly("invoice 1");
      assertThatThrownBy(stranger::listQueues).isInstanceOf(SqsException.class);
    }
    assertThat(node.process().children()).isEmpty();

    node.process().destroy();

    assertThat(node.process().waitFor()).isEqualTo(143);
    assertThat(temporary).isEmptyDirectory();
    assertThat(dir.resolve("errors")).isEmptyFile();
  }

  @Test
  void aStartDeletesWhatAKilledNodeLeftButNotTheDataOfOneThatRuns() throws Exception {
    var running = start();
    var ofRunning = directories();
    start().process().destroyForcibly().waitFor();
    var ofKilled = directories().stream().filter(each -> !ofRunning.contains(each)).toList();

    start();

    assertThat(ofKilled).singleElement().matches(Files::notExists);
    assertThat(directories()).hasSize(2).containsAll(ofRunning);
    try (var sqs = running.sdk("test", "test")) {
      assertThat(sqs.createQueue(queue -> queue.queueName("orders")).queueUrl())
          .endsWith("/123456789012/orders");
    }
  }

  @Test
  void theManualsExamplePasses() throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    var environment =
        Map.of(
            "PATH",
            DevCluster.LAUNCHER.getParent() + ":" + System.getenv("PATH"),
            "PYTHONPATH",
            QUEUES.getParent().toString(),
            "PYTHONDONTWRITEBYTECODE",
            "1");

    var program = Program.run(environment, "", List.of(python, "-m", "unittest", "test_orders"));

    program.succeeds();
    assertThat(program.errors()).contains("Ran 1 test");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          --nodes=3           | []                                        | leave out --nodes
          --account-id=42     | []                                        | twelve digits
          --access-key=a/b    | []                                        | --access-key must
          --secret-key=x      | [{name: a, atributes: {}}]                | no setting 'atributes'
          --secret-key=x      | [{name: a}, {name: a}]                    | a is listed twice
          --secret-key=x      | [{name: a, deadLetterQueue: b}]           | b, is not listed
          --secret-key=x      | [{name: a, attributes: {DelaySeconds: x}}] | queue a: Invalid value
          """)
  void aMistakeIsNamedAndNothingServes(String option, String queues, String complaint)
      throws Exception {
    var file = Files.writeString(dir.resolve("queues.yaml"), "queues: " + queues);

    var program =
        Program.run(
            Map.of("TMPDIR", temporary.toString()), "", command(option, "--queues=" + file));

    assertThat(program.fails()).contains(complaint).doesNotContain("\tat ");
    assertThat(program.output()).isEmpty();
    assertThat(temporary).isEmptyDirectory();
  }

  private Node start(String... options) throws IOException {
    var builder =
        new ProcessBuilder(command(options)).redirectError(dir.resolve("errors").toFile());
    builder.environment().put("TMPDIR", temporary.toString());
    var process = builder.start();
    started.add(process);
    var line = process.inputReader().readLine();
    assertThat(line).as(Files.readString(dir.resolve("errors"))).startsWith("ready: ");
    return new Node(process, URI.create(line.split(" ", -1)[1]));
  }

  private static List<String> command(String... options) {
    var command =
        new ArrayList<>(
            List.of(DevCluster.LAUNCHER.toString(), "dev", "--ephemeral", "--listen=127.0.0.1:0"));
    command.addAll(List.of(options));
    return command;
  }

  private List<Path> directories() throws IOException {
    try (var files = Files.list(temporary)) {
      return files.toList();
    }
  }
}
