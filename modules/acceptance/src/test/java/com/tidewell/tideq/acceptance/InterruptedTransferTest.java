package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Import and export through kills, stalls, lost answers and mistakes. */
@ExtendWith(SharedCluster.class)
@Execution(ExecutionMode.CONCURRENT)
class InterruptedTransferTest {
  private static final List<String> BODIES =
      IntStream.range(10, 40).mapToObj(i -> "job " + i).toList();
  private static final String REFUSED = "bad \\u0000";

  private final Tenant tenant;
  private final Path dir;
  private final Path file;
  private final Map<String, String> environment = new HashMap<>();
  private final List<Process> started = new ArrayList<>();

  InterruptedTransferTest(Tenant tenant, @TempDir Path dir) {
    this.tenant = tenant;
    this.dir = dir;
    file = dir.resolve("backlog");
    environment.putAll(tenant.awsEnvironment());
    environment.putAll(tenant.commandEnvironment());
    environment.put("XDG_STATE_HOME", dir.toString());
  }

  @AfterEach
  void endProcesses() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void theNextFileOfANameIsNotTakenForOneThatHadARefusedLine() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    Object[] words = {"import", "jobs.fifo", "--from", file};
    var tuesday = Iterables.concat(List.of("new order"), BODIES);
    write(Iterables.concat(BODIES, List.of(REFUSED)));
    assertThat(tideq(words).fails()).contains("line 31").doesNotContain("in doubt");

    write(tuesday);
    assertThat(tideq(words).fails()).contains("other lines");
    write(BODIES);
    tideq(words).succeeds();
    write(tuesday);
    assertThat(tideq(words).fails()).contains("other lines");

    assertThat(drain(url)).isEqualTo(BODIES);
  }

  @Test
  void theProgressThatTheLastReleaseSavedAtARefusedLineIsTakenUp() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    String queue = tenant.arn("jobs.fifo") + " " + tenant.attributes(url).get("CreatedTimestamp");
    String sent = sha256("r 0 " + sha256(lineOf("job 10")) + " 0\njob 10");
    Files.writeString(
        dir.resolve("backlog.jobs.fifo.progress"),
        "{\"queue\":\"%s\",\"run\":\"r\",\"lines\":0,\"checksum\":0,\"later\":[\"%s\"]}"
            .formatted(queue, sent));
    write(BODIES);

    tideq("import", "jobs.fifo", "--from", file).succeeds();

    assertThat(drain(url)).isEqualTo(BODIES.subList(1, BODIES.size()));
  }

  @Test
  void aKilledImportRepeatsNoConfirmedLineThoughTheQueueHasForgottenIt() throws Exception {
    write(BODIES);
    try (var other = new OtherService()) {
      String url = other.url("jobs.fifo");
      environment.put("TIDEQ_ENDPOINT", url.substring(0, url.indexOf("/1234")));
      other.stallsAt = "job 25";
      var killed = start("import", url, "--from", file);
      DevCluster.await("it stalls", () -> other.stalls.get() > 0);
      killed.destroyForcibly().waitFor();

      other.stallsAt = "";
      tideq("import", url, "--from", file).succeeds();

      assertThat(other.visible).containsExactlyElementsOf(BODIES);
    }
  }

  @Test
  void aLateRunFindsAnUnconfirmedLineInTheQueue() throws Exception {
    String url = killImportLongAgoAt("job 25");

    var resumed = tideq("import", "jobs.fifo", "--from", file);

    assertThat(resumed.succeeds()).isEqualTo("Moved 14 messages.");
    assertThat(drain(url)).isEqualTo(BODIES);
  }

  @Test
  void aLateRunNamesAnUnconfirmedLineThatAWorkerMayHaveHad() throws Exception {
    String url = killImportLongAgoAt("job 25");
    var done = drain(url);

    assertThat(named(tideq("import", "jobs.fifo", "--from", file))).containsExactly("line 16");
    tideq("import", "jobs.fifo", "--from", file, "--arrived", "16").succeeds();

    assertThat(Iterables.concat(done, drain(url))).containsExactlyElementsOf(BODIES);
  }

  @Test
  void anExportKeepsItsLeasesThroughAStallAndCtrlC() throws Exception {
    String url = queueWithOneReceive();
    try (var other = new OtherService()) {
      Object[] words = {"export", "jobs.fifo", "--to", other.url("jobs.fifo")};
      other.stallsAt = "job 25";
      var interrupted = start(words);
      DevCluster.await("it stalls", () -> other.stalls.get() > 0);
      interrupted.toHandle().destroy();
      Thread.sleep(Duration.ofSeconds(32));
      other.stallsAt = "";
      interrupted.waitFor();

      assertThat(tenant.counts(url)).containsExactly(BODIES.size() - other.visible.size(), 0, 0);
      tideq(words).succeeds();
      assertThat(other.visible).containsExactlyElementsOf(BODIES);
    }
    assertThat(dir.resolve("tideq")).isEmptyDirectory();
  }

  @Test
  void whatAKilledExportLeftToTheDeadLetterQueueIsMovedOnceAndInOrder() throws Exception {
    String url = queueWithOneReceive();
    try (var other = new OtherService()) {
      Object[] words = {"export", "jobs.fifo", "--to", other.url("jobs.fifo")};
      other.stallsAt = "job 35";
      var killed = start(words);
      DevCluster.await("it stalls", () -> other.stalls.get() > 0);
      killed.destroyForcibly().waitFor();
      Thread.sleep(Duration.ofSeconds(30));
      DevCluster.await(
          "they are dead letters",
          () -> tenant.receive(url).isEmpty() && tenant.counts("dead.fifo").getFirst() == 10);

      other.stallsAt = "";
      tideq(words).succeeds();

      assertThat(other.visible).containsExactlyElementsOf(BODIES);
    }
    assertThat(tenant.counts(url)).isEqualTo(tenant.counts("dead.fifo")).containsOnly(0);
  }

  @Test
  void aLastReceiveWhoseAnswerAKilledExportNeverGotCostsNoMessage() throws Exception {
    String url = queueWithOneReceive();
    String target = tenant.createQueue("target.fifo");
    try (var link = new LossyLink(tenant.endpoints().getFirst())) {
      environment.put("TIDEQ_ENDPOINT", link.endpoint());
      link.losesAnswerAt = "job 25";
      var killed = start("export", "jobs.fifo", "--to", target);
      DevCluster.await("an answer is lost", () -> link.lost.get() > 0);
      killed.destroyForcibly().waitFor();

      link.losesAnswerAt = "";
      tideq("export", "jobs.fifo", "--to", target).succeeds();
    }
    assertThat(drain(target)).isEqualTo(BODIES);
    assertThat(tenant.counts(url)).isEqualTo(tenant.counts("dead.fifo")).containsOnly(0);
  }

  @Test
  void deadLettersThatNoNoteAccountsForAreNamedIfTheyAreTheSources() throws Exception {
    String url = queueWithOneReceive();
    try (var link = new LossyLink(tenant.endpoints().getFirst())) {
      environment.put("TIDEQ_ENDPOINT", link.endpoint());
      link.losesAnswerAt = "job 35";
      var killed = start("export", "jobs.fifo", "--to", file);
      DevCluster.await("an answer is lost", () -> link.lost.get() > 0);
      killed.destroyForcibly().waitFor();
      DevCluster.await(
          "they are dead letters",
          () -> tenant.receive(url).isEmpty() && tenant.counts("dead.fifo").getFirst() == 10);
      tenant
          .sqs()
          .sendMessage(r ->
              r.queueUrl("dead.fifo")
                  .messageBody("other")
                  .messageGroupId("h")
                  .messageDeduplicationId("1"));

      link.losesAnswerAt = "";
      assertThat(named(tideq("export", "jobs.fifo", "--to", file))).hasSize(10);
      tideq("export", "jobs.fifo", "--to", file).succeeds();
    }
    assertThat(Files.readAllLines(file)).hasSize(20);
  }

  @Test
  void linesOfOneIdAndBodyInTwoGroupsAreTwoMessages() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    String line = "{\"MessageId\":\"1\"," + lineOf("ping").substring(1);
    Files.write(file, List.of(line, line.replace("\"g\"", "\"h\""), line));

    tideq("import", "jobs.fifo", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("ping", "ping");
  }

  @Test
  void attributesOfAnotherShapeAreRefusedAndNotDropped() throws Exception {
    tenant.createQueue("jobs");
    Files.writeString(file, "{\"Body\":\"a\",\"MessageAttributes\":[{\"Name\":\"depot\"}]}");

    assertThat(tideq("import", "jobs", "--from", file).fails())
        .contains("line 1", "MessageAttributes");
  }

  @Test
  void anExportWritesAgainWhatARemovedFileHad() throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "job");
    tenant.set(
        url,
        "Policy",
        "{\"Statement\":[{\"Effect\":\"Deny\",\"Principal\":\"*\",\"Action\":\"sqs:DeleteMessage\"}]}");
    assertThat(tideq("export", "jobs", "--to", file).fails()).contains("DeleteMessage");
    tenant.set(url, "Policy", "");
    Files.delete(file);

    tideq("export", "jobs", "--to", file).succeeds();

    assertThat(Files.readAllLines(file)).hasSize(1);
  }

  @Test
  void aSecondImportOfAFileSharesNoDedupIdWithTheFirst() throws Exception {
    String url = tenant.createQueue("jobs");
    Files.writeString(file, "{\"MessageId\":\"1\",\"Body\":\"job\"}");

    tideq("import", "jobs", "--from", file).succeeds();
    Files.delete(dir.resolve("backlog.jobs.progress"));
    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("job", "job");
  }

  @Test
  void aRefusedLineMayBeSplit() throws Exception {
    String url = tenant.createQueue("jobs");
    Object[] words = {"import", "jobs", "--from", file, "--workers", 1};
    write(List.of("a", REFUSED, "d"));
    assertThat(tideq(words).fails()).contains("line 2");

    write(List.of("a", "b", "c", "d"));
    tideq(words).succeeds();

    assertThat(drain(url)).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void aLineThatWasNeverTriedMayBeSplitToo() throws Exception {
    String url = tenant.createQueue("jobs");
    Object[] words = {"import", "jobs", "--from", file, "--workers", 1};
    write(List.of("a", REFUSED, "d", REFUSED, "g"));
    assertThat(tideq(words).fails()).contains("line 2");
    // As if line 4 had been the share of a worker that stopped before it.
    var progress = dir.resolve("backlog.jobs.progress");
    Files.writeString(progress, Files.readString(progress).replaceAll(".*\"name\":\"4\".*\n", ""));

    write(List.of("a", "b", "c", "d", "e", "f", "g"));
    tideq(words).succeeds();

    assertThat(drain(url)).containsExactlyInAnyOrder("a", "b", "c", "d", "e", "f", "g");
  }

  @Test
  void aFirstRunNamesADeadLetterWhoseLastReceiveWasAnothers() throws Exception {
    String url = queueWithOneReceive();
    String target = tenant.createQueue("target.fifo");
    tenant.sqs().receiveMessage(r -> r.queueUrl(url).visibilityTimeout(1));

    assertThat(named(tideq("export", "jobs.fifo", "--to", target))).hasSize(1);
    tideq("export", "jobs.fifo", "--to", target).succeeds();

    assertThat(drain(target)).isEqualTo(BODIES.subList(1, BODIES.size()));
  }

  @Test
  void aTargetThatWasCreatedAgainGetsTheDeadLettersOfTheRunThatItRefused() throws Exception {
    String dead = tenant.createQueue("dead");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    String target = tenant.createQueue("target", "MaximumMessageSize", "1024");
    String body = "x".repeat(2_000);
    tenant.send(url, body);
    assertThat(tideq("import", "target", "--from", url).fails()).contains("did not take");
    Thread.sleep(Duration.ofSeconds(30));
    DevCluster.await(
        "it is a dead letter",
        () -> tenant.receive(url).isEmpty() && tenant.counts(dead).getFirst() == 1);
    tenant.sqs().deleteQueue(r -> r.queueUrl(target));
    tenant.createQueue("target");

    tideq("import", "target", "--from", url).succeeds();

    assertThat(tenant.take(target).body()).isEqualTo(body);
    assertThat(tenant.counts(dead)).containsOnly(0);
  }

  @Test
  void anExportKeepsAFileThatIsNamedAfterItsProgress() throws Exception {
    tenant.send(tenant.createQueue("jobs"), "job 1");
    var target = dir.resolve("backlog.new");

    tideq("export", "jobs", "--to", target, "--progress-file", file).succeeds();

    assertThat(target).content().contains("job 1");
  }

  @Test
  void aQueueWithNoSchemeIsNotTakenForAFile() throws Exception {
    String url = tenant.createQueue("jobs");
    String target = tenant.createQueue("target");
    tenant.send(url, "job 1");

    for (String place : List.of(tenant.arn("target"), target.replaceFirst(".*://", "")))
      assertThat(tideq("export", "jobs", "--to", place).fails()).contains("looks like a queue");

    assertThat(drain(url)).containsExactly("job 1");
  }

  @Test
  void aDelayOfZeroIsImported() throws Exception {
    String url = tenant.createQueue("jobs");
    Files.writeString(file, "{\"Body\":\"a\",\"DelaySeconds\":0}");

    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("a");
  }

  @Test
  void aLineThatTheLastReleaseSentIsNotJudgedAgain() throws Exception {
    String url = tenant.createQueue("jobs");
    String queue = tenant.arn("jobs") + " " + tenant.attributes(url).get("CreatedTimestamp");
    String line = "{\"Body\":\"a\",\"DelaySeconds\":5}";
    Files.writeString(
        dir.resolve("backlog.jobs.progress"),
        "{\"queue\":\"%s\",\"run\":\"r\",\"lines\":0,\"checksum\":0,\"later\":[\"%s\"]}"
            .formatted(queue, sha256("r 0 " + sha256(line) + " 0\na")));
    Files.write(file, List.of(line, lineOf("b")));

    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("b");
  }

  @Test
  void anEarlyPieceOfALongSplitMayEqualASentLine() throws Exception {
    String url = tenant.createQueue("jobs");
    Object[] words = {"import", "jobs", "--from", file, "--workers", 1};
    write(List.of(REFUSED, "report", "piece 7"));
    assertThat(tideq(words).fails()).contains("line 1");

    var pieces = IntStream.range(0, 2_100).mapToObj(i -> "piece " + i).toList();
    write(Iterables.concat(pieces, List.of("report", "piece 7")));
    tideq(words).succeeds();

    assertThat(tenant.counts(url)).containsExactly(2_102, 0, 0);
  }

  @Test
  void aRerunNamesAWorkersLastReceiveThoughAnOldDeadLetterHasGone() throws Exception {
    String dead = tenant.createQueue("dead", "Width", "4");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    for (String body : BODIES) tenant.send(dead, body);
    tenant.send(url, "held");
    var held =
        tenant
            .sqs()
            .receiveMessage(r -> r.queueUrl(url).visibilityTimeout(900))
            .messages()
            .getFirst();
    Object[] words = {"export", "jobs", "--to", file};
    var _ = tideq(words);
    tenant.delete(
        dead,
        tenant
            .sqs()
            .receiveMessage(r -> r.queueUrl(dead).waitTimeSeconds(20))
            .messages()
            .getFirst());
    tenant
        .sqs()
        .changeMessageVisibility(
            r -> r.queueUrl(url).receiptHandle(held.receiptHandle()).visibilityTimeout(0));

    // To move it by its ID would take the right to purge.
    assertThat(named(tideq(words)))
        .containsExactly("message " + held.messageId() + " (not copied)");
    tideq(words).succeeds();
  }

  @Test
  @KnownBug("A transfer can miss a new dead letter if an old one is deleted meanwhile")
  void aNewDeadLetterOfAnotherServiceIsReportedThoughAnOldOneHasGone() throws Exception {
    tenant.createQueue("jobs");
    try (var other = new OtherService()) {
      other.visible.add("a");
      other.oldDeadLetters = 1;
      other.losesLastReceive = true;

      assertThat(tideq("import", "jobs", "--from", other.url("jobs")).fails()).contains("/dead");
    }
  }

  @Test
  void aMendedLineMayEqualALaterOne() throws Exception {
    String url = tenant.createQueue("jobs");
    Object[] words = {"import", "jobs", "--from", file, "--workers", 1};
    write(List.of("a", REFUSED, "b", "c", "d", "c", "e"));
    assertThat(tideq(words).fails()).contains("line 2");

    write(List.of("a", "c", "b", "c", "d", "c", "e"));
    tideq(words).succeeds();

    assertThat(drain(url)).containsExactlyInAnyOrder("a", "b", "c", "c", "c", "d", "e");
  }

  @Test
  void aRefusedLineMayBeSplitIntoMoreThanAChunk() throws Exception {
    String url = tenant.createQueue("jobs");
    Object[] words = {"import", "jobs", "--from", file, "--workers", 1};
    write(List.of("a", REFUSED, "d"));
    assertThat(tideq(words).fails()).contains("line 2");

    write(Iterables.concat(List.of("a"), Collections.nCopies(2_500, "part"), List.of("d")));
    tideq(words).succeeds();

    assertThat(tenant.counts(url).getFirst()).isEqualTo(2_502);
  }

  @Test
  void deadLettersOfALostReceiveAreReportedThoughItsRetrySucceeded() throws Exception {
    tenant.createQueue("jobs");
    try (var other = new OtherService()) {
      other.visible.addAll(BODIES);
      other.losesLastReceive = true;

      assertThat(tideq("import", "jobs", "--from", other.url("jobs"), "--workers", 1).fails())
          .contains("the newest 10");
    }
  }

  @Test
  void aLostReceiveIsReportedIfDeadLettersCannotBeCounted() throws Exception {
    tenant.createQueue("jobs");
    try (var other = new OtherService()) {
      other.visible.addAll(BODIES);
      other.losesLastReceive = true;
      other.showsDeadLetters = false;

      assertThat(tideq("import", "jobs", "--from", other.url("jobs"), "--workers", 1).fails())
          .contains(other.url("dead"));
    }
  }

  @Test
  void aRepeatedAnswerSettlesNoNewDoubt() throws Exception {
    write(List.of("job"));
    try (var other = new OtherService()) {
      String url = other.url("jobs");
      environment.put("TIDEQ_ENDPOINT", url.substring(0, url.indexOf("/1234")));
      other.stallsAt = "job";
      assertThat(named(tideq("import", url, "--from", file))).containsExactly("line 1");
      other.stallsAt = "";
      other.losesAnswerOnce.add("job");

      for (int run = 0; run < 2; run++)
        assertThat(named(tideq("import", url, "--from", file, "--arrived", "none")))
            .containsExactly("line 1");

      assertThat(other.visible).containsExactly("job");
    }
  }

  @Test
  void anExportBlamesNobodyForItsOwnUnconfirmedDeleteById() throws Exception {
    String url = queueWithOneReceive();
    try (var link = new LossyLink(tenant.endpoints().getFirst())) {
      environment.put("TIDEQ_ENDPOINT", link.endpoint());
      tenant.createQueue("target.fifo");
      Object[] words = {
        "export", "jobs.fifo", "--to", link.endpoint() + "/" + tenant.accountId() + "/target.fifo"
      };
      for (String step : List.of("SendMessageBatch", "DeleteMessageById")) {
        link.losesAnswerAt = step;
        link.lost.set(0);
        var killed = start(words);
        DevCluster.await("an answer is lost", () -> link.lost.get() > 0);
        killed.destroyForcibly().waitFor();
      }

      link.losesAnswerAt = "";
      tideq(words).succeeds();
    }
    assertThat(drain("target.fifo")).isEqualTo(BODIES);
    assertThat(tenant.counts(url)).containsOnly(0);
  }

  @Test
  void aSendThatAQueueWithNoDedupIdsDidNotConfirmIsNamedAndNotRepeated() throws Exception {
    String url = tenant.createQueue("jobs");
    String id = tenant.send(url, "job");
    try (var other = new OtherService()) {
      other.losesAnswerOnce.add("job");

      for (int run = 0; run < 2; run++)
        assertThat(named(tideq("export", "jobs", "--to", other.url("jobs"))))
            .containsExactly("message " + id);
      tideq("export", "jobs", "--to", other.url("jobs"), "--arrived", id).succeeds();

      assertThat(other.visible).containsExactly("job");
    }
    assertThat(tenant.counts(url)).containsOnly(0);
  }

  @Test
  void aQueueIsNotExportedToItselfThroughAnotherNodeAndRegion() throws Exception {
    String url = queueWithOneReceive();
    environment.put("AWS_REGION", "eu-west-2");
    String alias = tenant.endpoints().getLast() + "/" + tenant.accountId() + "/jobs.fifo";

    var export = start("export", "jobs.fifo", "--to", alias);

    assertThat(export.waitFor(Duration.ofMinutes(1))).as("it ends").isTrue();
    assertThat(dir.resolve("output")).content().contains("one and the same queue");
    assertThat(drain(url)).isEqualTo(BODIES);
  }

  private String killImportLongAgoAt(String body) throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    write(BODIES);
    try (var link = new LossyLink(tenant.endpoints().getFirst())) {
      environment.put("TIDEQ_ENDPOINT", link.endpoint());
      link.losesAnswerAt = body;
      var killed = start("import", "jobs.fifo", "--from", file);
      DevCluster.await("an answer is lost", () -> link.lost.get() > 0);
      killed.destroyForcibly().waitFor();
    }
    environment.putAll(tenant.commandEnvironment());
    var progress = dir.resolve("backlog.jobs.fifo.progress");
    Files.writeString(progress, Files.readString(progress).replaceAll("(Millis\":)\\d+", "$11"));
    return url;
  }

  private String queueWithOneReceive() {
    tenant.createQueue("dead.fifo");
    String url =
        tenant.createQueue(
            "jobs.fifo",
            "ContentBasedDeduplication",
            "true",
            "RedrivePolicy",
            tenant.redrivePolicy("dead.fifo", 1));
    for (String body : BODIES)
      tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody(body).messageGroupId("g"));
    return url;
  }

  private void write(Iterable<String> bodies) throws IOException {
    Files.write(file, Iterables.transform(bodies, InterruptedTransferTest::lineOf));
  }

  private static String lineOf(String body) {
    return "{\"Body\":\"" + body + "\",\"Attributes\":{\"MessageGroupId\":\"g\"}}";
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  /** The messages that a failed command lists. */
  private static List<String> named(Program failed) {
    return failed.fails().lines().filter(line -> line.startsWith("  ")).map(String::strip).toList();
  }

  private List<String> drain(String url) {
    var bodies = new ArrayList<String>();
    for (var batch = tenant.receive(url); !batch.isEmpty(); batch = tenant.receive(url)) {
      for (var message : batch) {
        bodies.add(message.body());
        tenant.delete(url, message);
      }
    }
    return bodies;
  }

  private Process start(Object... arguments) throws IOException {
    var builder = new ProcessBuilder(Lists.transform(commandOf(arguments), Object::toString));
    builder.environment().putAll(environment);
    started.add(
        builder.redirectErrorStream(true).redirectOutput(dir.resolve("output").toFile()).start());
    return started.getLast();
  }

  private Program tideq(Object... arguments) throws Exception {
    return Program.run(environment, "", commandOf(arguments));
  }

  private static List<Object> commandOf(Object... arguments) {
    var command = new ArrayList<>(Lists.asList(DevCluster.LAUNCHER, arguments));
    command.add("--yes");
    return command;
  }
}
