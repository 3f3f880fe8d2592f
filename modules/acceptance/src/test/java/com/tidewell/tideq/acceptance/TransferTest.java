package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.sns.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.Message;

@ExtendWith(SharedCluster.class)
class TransferTest {
  private static final List<String> BODIES = IntStream.range(0, 45).mapToObj(i -> "m" + i).toList();

  @TempDir private Path dir;

  @Test
  void aBacklogPassesThroughAFileAndAQueueWithItsContentsAndOrder(Tenant tenant) throws Exception {
    String first = tenant.createQueue("first.fifo");
    String second = tenant.createQueue("second.fifo");
    String third = tenant.createQueue("third.fifo");
    var attributes = Map.of("seal", Map.of("DataType", "Binary.png", "BinaryValue", "AAEC"));
    var trace =
        Map.of("DataType", "String", "StringValue", "Root=1-5759e988-bd862e3fe1be46a994272793");
    var bodies = Lists.transform(BODIES, body -> body + " \"ü\"\r\n📦" + "x".repeat(100_000));
    for (int i = 0; i < bodies.size(); i++)
      tenant.call(
          "SendMessage",
          Map.of(
              "QueueUrl",
              first,
              "MessageBody",
              bodies.get(i),
              "MessageGroupId",
              "depot",
              "MessageDeduplicationId",
              "d" + i,
              "MessageAttributes",
              attributes,
              "MessageSystemAttributes",
              Map.of("AWSTraceHeader", trace)));
    var file = dir.resolve("backlog");

    tideq(tenant, "export", "first.fifo", "--to", file).succeeds();
    tideq(tenant, "import", "second.fifo", "--from", file).succeeds();
    tideq(tenant, "import", "third.fifo", "--from", second).succeeds();

    var arrived = drain(tenant, third);
    assertThat(arrived).extracting(Message::body).isEqualTo(bodies);
    assertThat(arrived.getLast().messageAttributes().get("seal").binaryValue().asByteArray())
        .containsExactly(0, 1, 2);
    assertThat(arrived.getLast().attributesAsStrings())
        .containsEntry("MessageGroupId", "depot")
        .containsEntry("AWSTraceHeader", trace.get("StringValue"));
    assertThat(tenant.counts(first)).isEqualTo(tenant.counts(second)).containsOnly(0);
  }

  @Test
  void aRawCopyWithElevenAttributesPassesThroughAFile(Tenant tenant) throws Exception {
    tenant.createQueue("billing");
    var value = MessageAttributeValue.builder().dataType("String").stringValue("v").build();
    var attributes = Maps.toMap(BODIES.subList(0, 11), _ -> value);
    try (var app = new Publisher(tenant)) {
      String topic = app.createTopic("invoices");
      app.subscribe(topic, "billing");
      app.sns().publish(r -> r.topicArn(topic).message("x").messageAttributes(attributes));
      app.awaitDeliveries(topic);
    }
    var file = dir.resolve("backlog");

    tideq(tenant, "export", "billing", "--to", file).succeeds();
    tideq(tenant, "import", "billing", "--from", file).succeeds();

    assertThat(tenant.take("billing").messageAttributes()).hasSize(11);
  }

  @Test
  void anImportThatIsKilledBetweenItsSendsAndItsDeletesResumesWithoutDuplicates(Tenant tenant)
      throws Exception {
    String url = tenant.createQueue("jobs");
    try (var other = new OtherService()) {
      other.visible.addAll(BODIES);
      other.takesDeletes = false;
      var words = List.of("import", "jobs", "--from", other.url("jobs"), "--workers", "2");
      var builder = new ProcessBuilder(DevCluster.LAUNCHER.toString());
      builder.command().addAll(words);
      builder.command().add("--yes");
      builder.environment().putAll(environment(tenant));
      var killed = builder.start();
      DevCluster.await("two batches are stored", () -> tenant.counts(url).getFirst() == 20);
      killed.destroyForcibly().waitFor();

      other.takesDeletes = true;
      other.endTimeouts();
      tideq(tenant, words.toArray()).succeeds();

      assertThat(Iterables.concat(other.visible, other.inFlight)).isEmpty();
      assertThat(other.lastSignature).contains("/eu-west-2/sqs/");
    }
    assertThat(drain(tenant, url))
        .extracting(Message::body)
        .containsExactlyInAnyOrderElementsOf(BODIES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "jobs.fifo"})
  void anEntryThatAnotherServiceFailsIsSentAgainAndInAFifoQueueNotOvertaken(
      String name, Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs.fifo", "ContentBasedDeduplication", "true");
    for (String body : BODIES)
      tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody(body).messageGroupId("g"));
    try (var other = new OtherService()) {
      other.failsOnce.add("m13");

      var export = tideq(tenant, "export", "jobs.fifo", "--to", other.url(name));

      assertThat(export.succeeds()).contains("Moved 45 messages.");
      assertThat(other.visible).containsExactlyInAnyOrderElementsOf(BODIES);
      if (name.endsWith(".fifo")) assertThat(other.visible).containsExactlyElementsOf(BODIES);
    }
  }

  @Test
  void anExportResumesAfterATornLineAndRepeatsNoWholeOne(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");
    String whole = "{\"MessageId\":\"" + tenant.send(url, "a") + "\",\"Body\":\"a\"}";
    String torn = "{\"MessageId\":\"" + tenant.send(url, "b") + "\",\"Bo";
    var file = Files.writeString(dir.resolve("backlog"), whole + "\n" + torn);
    var notes = Files.writeString(dir.resolve("notes"), "no messages");

    assertThat(tideq(tenant, "export", "jobs", "--to", notes).fails()).contains("line 1");
    tideq(tenant, "export", "jobs", "--to", file).succeeds();

    assertThat(notes).hasContent("no messages");
    assertThat(Files.readAllLines(file)).hasSize(2).startsWith(whole);
    assertThat(Files.readAllLines(file).getLast()).startsWith(torn + "dy\":\"b\"");
  }

  @Test
  void aRefusedLineStopsAnImportWhichGoesOnOnceItIsTakenOut(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs", "MaximumMessageSize", "1024");
    var lines = new ArrayList<>(Collections.nCopies(2_010, "{\"Body\":\"ping\"}"));
    lines.set(2_005, "{\"Body\":\"" + "x".repeat(2_000) + "\"}");
    var file = Files.write(dir.resolve("backlog"), lines);
    assertThat(tideq(tenant, "import", "jobs", "--from", file).fails()).contains("line 2006");
    int before = tenant.counts(url).getFirst();

    lines.remove(2_005);
    Files.write(file, lines);
    var resumed = tideq(tenant, "import", "jobs", "--from", file, "--json").json();
    assertThat(resumed.path("Moved").asInt()).isEqualTo(2_009 - before);
    assertThat(tenant.counts(url)).containsExactly(2_009, 0, 0);

    lines.set(0, "{\"Body\":\"another file\"}");
    Files.write(file, lines);
    assertThat(tideq(tenant, "import", "jobs", "--from", file).fails()).contains("other lines");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/dev/stdout > \"$1\"", "\"$1\" 2>> \"$1\""})
  void anExportRefusesAFileThatItPrintsTo(String place, Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "a");
    String script = "\"$0\" export jobs --yes --to " + place + "; echo $?";
    var command = List.<Object>of("sh", "-c", script, DevCluster.LAUNCHER, dir.resolve("backlog"));

    assertThat(Program.run(environment(tenant), "", command).succeeds()).isEqualTo("1");

    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'MessageAttributes':{'sum':{'DataType':'Number','StringValue':12500000.50}}",
        "'MessageAttributes':{'StringValue':{'DataType':'Number','StringValue':12500000.50}}",
        "'AWSTraceHeader':'Root=1-5759e988-bd862e3fe1be46a994272793'",
        "'Attributes':{'AWSTraceHeader':{'DataType':'String','StringValue':'Root=1'}}",
        "'messageAttributes':{'depot':{'DataType':'String','StringValue':'north'}}",
        "'MessageGroupId':'g'",
        "'DelaySeconds':900"
      })
  void aLineThatWouldArriveAlteredIsRefused(String member, Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");
    String line = ("{'Body':'a'," + member + "}").replace('\'', '"');
    var file = Files.writeString(dir.resolve("backlog"), line);

    assertThat(tideq(tenant, "import", "jobs", "--from", file).fails()).contains("line 1");

    assertThat(tenant.counts(url)).containsOnly(0);
  }

  private static List<Message> drain(Tenant tenant, String url) {
    var all = new ArrayList<Message>();
    for (var batch = tenant.receive(url); all.addAll(batch); batch = tenant.receive(url))
      batch.forEach(message -> tenant.delete(url, message));
    return all;
  }

  private Map<String, String> environment(Tenant tenant) {
    var environment = new HashMap<>(tenant.awsEnvironment());
    environment.putAll(tenant.commandEnvironment());
    environment.put("XDG_STATE_HOME", dir.toString());
    environment.put("AWS_REGION", "eu-west-2");
    return environment;
  }

  private Program tideq(Tenant tenant, Object... arguments) throws Exception {
    var command = new ArrayList<>(Lists.asList(DevCluster.LAUNCHER, arguments));
    command.add("--yes");
    return Program.run(environment(tenant), "", command);
  }
}
