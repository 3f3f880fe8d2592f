package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.server.transfer.QueueDump;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports of files, through kills, refused lines and edits between runs. */
class FileImportTest extends TransferStory {
  private static final String REFUSED = "bad \\u0000";

  FileImportTest(Tenant tenant, @TempDir Path dir) {
    super(tenant, dir);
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
  void theProgressThatTheLastReleaseSavedIsTakenUp() throws Exception {
    String url = tenant.createQueue("jobs");
    String queue = tenant.arn("jobs") + " " + tenant.attributes(url).get("CreatedTimestamp");
    long checksum = Hashing.crc32c().hashString(lineOf("a") + "\n", UTF_8).padToLong();
    Files.writeString(
        dir.resolve("backlog.jobs.progress"),
        "{\"queue\":\"%s\",\"run\":\"r\",\"lines\":1,\"checksum\":%d,\"later\":[],\"namesByContent\":true}"
            .formatted(queue, checksum));
    write(List.of("a", "b"));

    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("b");
  }

  @Test
  void progressInAnOlderFormIsRefusedWithARemedyAndNothingIsSent() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    String queue = tenant.arn("jobs.fifo") + " " + tenant.attributes(url).get("CreatedTimestamp");
    String sent = sha256("r 0 " + sha256(lineOf("job 10")) + " 0\njob 10");
    Files.writeString(
        dir.resolve("backlog.jobs.fifo.progress"),
        "{\"queue\":\"%s\",\"run\":\"r\",\"lines\":0,\"checksum\":0,\"later\":[\"%s\"]}"
            .formatted(queue, sent));
    write(BODIES);

    assertThat(tideq("import", "jobs.fifo", "--from", file).fails())
        .contains("Finish it with that release");

    assertThat(drain(url)).isEmpty();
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
  void aLineMayBeAddedInThePlaceOfABlankLastOne() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    Files.write(file, List.of(lineOf("a"), ""));
    tideq("import", "jobs.fifo", "--from", file).succeeds();

    write(List.of("a", "b"));
    tideq("import", "jobs.fifo", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("a", "b");
  }

  @Test
  void anEditorMaySaveAMendedFileWithAByteOrderMark() throws Exception {
    String url = tenant.createQueue("jobs.fifo");
    write(List.of("a", REFUSED));
    assertThat(tideq("import", "jobs.fifo", "--from", file).fails()).contains("line 2");

    Files.write(file, List.of("\ufeff" + lineOf("a"), lineOf("b")));
    tideq("import", "jobs.fifo", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("a", "b");
  }

  @Test
  void aDelayOfZeroIsImported() throws Exception {
    String url = tenant.createQueue("jobs");
    Files.writeString(file, "{\"Body\":\"a\",\"DelaySeconds\":0}");

    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("a");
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

  private void write(Iterable<String> bodies) throws IOException {
    Files.write(file, Iterables.transform(bodies, FileImportTest::lineOf));
  }

  private static String lineOf(String body) {
    return "{\"Body\":\"" + body + "\",\"Attributes\":{\"MessageGroupId\":\"g\"}}";
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  @Test
  void messageIdsThatAreEqualOnlyAsNumbersAreRefusedUntilQuoted() throws Exception {
    String url = tenant.createQueue("scans");
    String lines = "{\"MessageId\": %s, \"Body\": \"in\"}\n".repeat(2);

    Files.writeString(file, lines.formatted("7.1", "7.10"));
    assertThat(tideq("import", "scans", "--from", file).fails()).contains("line 1 ", "in quotes");
    Files.writeString(file, lines.formatted("\"7.1\"", "\"7.10\""));
    tideq("import", "scans", "--from", file).succeeds();

    assertThat(drain(url)).containsExactly("in", "in");
  }

  @Test
  @KnownBug("A delayed message is delivered at once after `salvage` and `import`")
  void aSalvagedMessageKeepsItsDelay() throws Exception {
    String source = tenant.createQueue("later", "DelaySeconds", "900");
    String target = tenant.createQueue("jobs");
    tenant.send(source, "tomorrow's job");
    try (var queue = new RemoteQueue(source, tenant.credentials(), tenant::dial)) {
      var _ = QueueDump.write(queue, file);
    }

    tideq("import", "jobs", "--from", file).succeeds();

    assertThat(drain(target)).isEmpty();
  }
}
