package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transfers from a queue, through kills, stalls, lost answers and mistakes. */
class InterruptedTransferTest extends TransferStory {
  InterruptedTransferTest(Tenant tenant, @TempDir Path dir) {
    super(tenant, dir);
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
  void anExportCutsNothingButTheStartOfALineWhoseMessageItHasYetToMove() throws Exception {
    String url = tenant.createQueue("jobs");
    String waiting = "{\"MessageId\":\"" + tenant.send(url, "new") + "\",\"Body\":\"new\"}";
    String moved = "{\"MessageId\":\"1\",\"Body\":\"old\"}";

    for (String text : List.of(waiting + moved, moved.replace("}", ""))) {
      Files.writeString(file, text);
      assertThat(tideq("export", "jobs", "--to", file).fails()).contains("line 1");
      assertThat(Files.readString(file)).isEqualTo(text);
    }
    Files.writeString(file, moved + "\r" + moved);
    tideq("export", "jobs", "--to", file).succeeds();

    assertThat(Files.readAllLines(file)).hasSize(3).startsWith(moved, moved);
  }

  @Test
  void aDeadLetterThatOneRunCouldNotListIsNamedByTheNext() throws Exception {
    String dead = tenant.createQueue("dead");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    String id = tenant.send(url, "held");
    var held = tenant.sqs().receiveMessage(r -> r.queueUrl(url).visibilityTimeout(900)).messages();
    tenant.send(url, "first");
    var export = start("export", "jobs", "--to", file);
    DevCluster.await("one is written", () -> file.toFile().length() > 0);
    forbidReading(dead);
    hide(url, List.of(held.getFirst().receiptHandle()), 0);
    assertThat(export.waitFor()).isOne();
    assertThat(dir.resolve("output")).content().contains("/dead");
    tenant.set(dead, "Policy", "");

    assertThat(named(tideq("export", "jobs", "--to", file)))
        .containsExactly("message " + id + " (not copied)");
  }

  @Test
  void aDeadLetterQueueThatThisKeyMayNotListIsCountedInstead() throws Exception {
    forbidReading(tenant.createQueue("dead"));
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    tenant.send(url, "held");
    tenant.sqs().receiveMessage(r -> r.queueUrl(url).visibilityTimeout(1));

    assertThat(tideq("export", "jobs", "--to", file).fails()).contains("the newest 1");
    tideq("export", "jobs", "--to", file).succeeds();
  }

  @Test
  void aRerunGoesOnThoughItMayNotReadTheDeadLetterQueue() throws Exception {
    String url = queueWithOneReceive();
    tenant.set(url, "RedrivePolicy", tenant.redrivePolicy("dead.fifo", 5));
    tenant
        .sqs()
        .sendMessage(r ->
            r.queueUrl("dead.fifo")
                .messageBody("old")
                .messageGroupId("h")
                .messageDeduplicationId("1"));
    forbidReading("dead.fifo");
    try (var other = new OtherService()) {
      hide(url, killExportAt("job 10", other), 0);

      assertThat(tideq(exportTo(other)).fails()).contains("could only be counted");

      assertThat(other.visible).containsExactlyElementsOf(BODIES);
      tideq(exportTo(other)).succeeds();
    }
  }

  @Test
  void aFileThatIsRenamedAmidAnExportSharesNoMessageWithTheQueue() throws Exception {
    String url = tenant.createQueue("jobs");
    var jobs = Files.write(dir.resolve("jobs"), Collections.nCopies(4_000, "{\"Body\":\"job\"}"));
    tideq("import", "jobs", "--from", jobs).succeeds();
    var export = start("export", "jobs", "--to", file);
    while (export.isAlive() && file.toFile().length() < 200_000) Thread.sleep(1);

    var renamed = Files.move(file, dir.resolve("renamed"));
    export.waitFor();

    int left = tenant.counts(url).stream().mapToInt(count -> count).sum();
    assertThat(Files.readAllLines(renamed).size() + left).isEqualTo(4_000);
  }

  @Test
  void anExportFailsIfItsFileGoesAfterTheLastWrite() throws Exception {
    tenant.send(tenant.createQueue("jobs"), "job");
    try (var link = new LossyLink(tenant.endpoints().getFirst())) {
      environment.put("TIDEQ_ENDPOINT", link.endpoint());
      link.losesAnswerAt = "DeleteMessageBatch";
      var export = start("export", "jobs", "--to", file);
      DevCluster.await("an answer is lost", () -> link.lost.get() > 0);

      Files.delete(file);
      link.losesAnswerAt = "";

      assertThat(export.waitFor()).isOne();
    }
    assertThat(dir.resolve("output")).content().contains("moved, replaced or changed");
  }

  @Test
  void aShellsShorthandIsNotTakenForAFile() throws Exception {
    tenant.createQueue("jobs");

    for (String place : List.of("-", "~/backlog"))
      assertThat(tideq("export", "jobs", "--to=" + place).fails()).contains("put ./ before it");
  }

  @Test
  void aRerunKeepsTheOrderThoughTheOldLeasesOutlastItsWait() throws Exception {
    String url = queueWithOneReceive();
    try (var other = new OtherService()) {
      var receipts = killExportAt("job 10", other);

      var rerun = start(exportTo(other));
      // The leases stand still, as in an outage, and then end.
      for (int seconds : List.of(30, 30, 30, 30, 30, 30, 30, 30, 5)) {
        hide(url, receipts, seconds);
        Thread.sleep(Duration.ofSeconds(5));
      }

      assertThat(rerun.waitFor()).isZero();
      assertThat(other.visible).containsExactlyElementsOf(BODIES);
    }
  }

  @Test
  void anExportStopsWhenItsFileIsReplaced() throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "first");
    tenant.send(url, "held");
    var held =
        tenant
            .sqs()
            .receiveMessage(r -> r.queueUrl(url).visibilityTimeout(900))
            .messages()
            .getFirst();
    var export = start("export", "jobs", "--to", file);
    DevCluster.await("one is written", () -> file.toFile().length() > 0);

    Files.move(Files.copy(file, dir.resolve("draft")), file, StandardCopyOption.REPLACE_EXISTING);
    hide(url, List.of(held.receiptHandle()), 0);

    assertThat(export.waitFor()).isOne();
    tideq("export", "jobs", "--to", file).succeeds();
    assertThat(Files.readAllLines(file)).hasSize(2);
  }

  @Test
  void aGroupDoesNotGoOnWhileAConsumerHoldsItsDeadLetters() throws Exception {
    String url = queueWithOneReceive();
    try (var other = new OtherService()) {
      hide(url, killExportAt("job 30", other), 0);
      DevCluster.await(
          "they are dead letters",
          () -> tenant.receive(url).isEmpty() && tenant.counts("dead.fifo").getFirst() == 10);
      var held =
          tenant
              .sqs()
              .receiveMessage(
                  r -> r.queueUrl("dead.fifo").visibilityTimeout(900).waitTimeSeconds(20))
              .messages();
      tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody("later").messageGroupId("g"));

      assertThat(named(tideq(exportTo(other)))).contains("message " + held.getFirst().messageId());
      hide("dead.fifo", List.of(held.getFirst().receiptHandle()), 0);
      tideq(exportTo(other)).succeeds();

      assertThat(other.visible)
          .containsExactlyElementsOf(Iterables.concat(BODIES, List.of("later")));
    }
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

    for (String place :
        List.of(
            tenant.arn("target"), target.replaceFirst(".*://", ""), target.replace("://", ":/")))
      assertThat(tideq("export", "jobs", "--to", place).fails()).contains("looks like a queue");

    assertThat(drain(url)).containsExactly("job 1");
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
  void aNewDeadLetterOfAnotherServiceIsReportedThoughAnOldOneHasGone() throws Exception {
    tenant.createQueue("jobs");
    try (var other = new OtherService()) {
      other.visible.add("a");
      other.oldDeadLetters = 1;
      other.losesLastReceive = true;

      assertThat(tideq("import", "jobs", "--from", other.url("jobs")).fails()).contains("/dead");
      tideq("import", "jobs", "--from", other.url("jobs")).succeeds();
    }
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

  private void forbidReading(String url) {
    tenant.set(
        url,
        "Policy",
        "{\"Statement\":[{\"Effect\":\"Deny\",\"Principal\":\"*\",\"Action\":\"sqs:ReceiveMessage\"}]}");
  }

  private Object[] exportTo(OtherService other) {
    return new Object[] {
      "export", "jobs.fifo", "--to", other.url("jobs.fifo"), "--progress-file", file
    };
  }

  /** Returns the receipts of the batch that was under way. */
  private List<String> killExportAt(String body, OtherService other) throws Exception {
    other.stallsAt = body;
    var killed = start(exportTo(other));
    DevCluster.await("it stalls", () -> other.stalls.get() > 0);
    killed.destroyForcibly().waitFor();
    other.stallsAt = "";
    var receipts =
        Pattern.compile("\"receipt\":\"([^\"]+)")
            .matcher(Files.readString(file))
            .results()
            .map(found -> found.group(1))
            .distinct()
            .toList();
    return receipts.subList(receipts.size() - 10, receipts.size());
  }

  private void hide(String url, List<String> receipts, int seconds) {
    for (String receipt : receipts)
      tenant
          .sqs()
          .changeMessageVisibility(
              r -> r.queueUrl(url).receiptHandle(receipt).visibilityTimeout(seconds));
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
}
