package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.tidewell.tideq.client.ClusterFile;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenant's daily work through {@code bin/tideq}, with only an endpoint and a key. */
@ExtendWith(SharedCluster.class)
class CommandLineTest {
  private Tenant tenant;

  @BeforeEach
  void takeTenant(Tenant newTenant) {
    tenant = newTenant;
  }

  @Test
  void aMessageIsSentPeekedAtReceivedAndAcknowledged() throws Exception {
    String url = tideq("queue", "create", "jobs", "--visibility-seconds", "600").succeeds();
    String id = tideq("send", "jobs", "@load 7", "--attribute", "depot=Leeds").succeeds();

    assertThat(tideq("peek", "jobs").succeeds()).containsPattern(id + " +Visible +- +0 .*@load 7");
    assertThat(tideq("peek", "jobs", id).succeeds()).containsPattern("@depot +Leeds");
    var message = tideq("receive", "jobs", "--json").json().path("Messages").path(0);
    assertThat(tideq("peek", "jobs").succeeds()).containsPattern("InFlight +(10|[5-9])m \\d+s +1 ");
    assertThat(tideq("queue", "list").succeeds()).containsPattern("jobs +0 +1 +0");
    tideq("ack", "jobs", message.path("ReceiptHandle").asString()).succeeds();

    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void aBodyNeverReachesTheTerminalAsControlCodesAndJsonKeepsItWhole() throws Exception {
    String url = tenant.createQueue("jobs");
    String body = "ü\r" + (char) 0x9b + "2J" + (char) 0x202e + (char) 0x7f + "\nend";
    run(body, "send", "jobs").succeeds();

    var json = tideq("peek", "jobs", "--json");
    assertThat(json.json().at("/Messages/0/Body").asString()).isEqualTo(body);
    for (var program : List.of(json, tideq("peek", "jobs"), tideq("receive", "jobs", "--delete")))
      assertThat(program.succeeds())
          .contains("ü")
          .doesNotContainPattern("[\\p{Cc}\\p{Cf}&&[^\\n]]");
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
    assertThat(tideq("queue", (char) 0x1b + "[2J").fails()).doesNotContain("" + (char) 0x1b);
  }

  @Test
  void nothingIsDestroyedWithoutConfirmation() throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "load 7");

    assertThat(tideq("queue", "purge", "jobs").fails()).contains("1 message in jobs", "--yes");
    assertThat(tideq("queue", "delete", "jobs").fails()).contains("--yes");
    assertThat(tideq("queue", "set", "jobs", "--retention-seconds", "3600").fails())
        .contains("older than 1h", "1 message", "--yes");
    assertThat(tideq("queue", "set", "jobs", "--attribute", "MessageRetentionPeriod=60").fails())
        .contains("--yes");
    assertThat(tenant.attributes(url)).containsEntry("MessageRetentionPeriod", "345600");
    tideq("queue", "set", "jobs", "--retention-seconds", "400000").succeeds();
    tideq("queue", "set", "jobs", "--retention-seconds", "3600", "--yes").succeeds();
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);

    var purge = tideq("queue", "purge", "jobs", "--yes");
    purge.succeeds();
    assertThat(purge.errors()).contains("Dedup IDs outlive a purge");
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
    tideq("queue", "delete", "jobs", "--yes").succeeds();
    assertThat(tideq("peek", "jobs").fails()).contains("tideq queue list");
  }

  @Test
  void aGrantToPurgeIsEnoughToPurge(Tenant owner) throws Exception {
    String url = owner.createQueue("jobs");
    owner.send(url, "load 7");
    owner
        .sqs()
        .addPermission(r ->
            r.queueUrl(url)
                .label("partner")
                .awsAccountIds(tenant.accountId())
                .actions("PurgeQueue"));

    tideq("queue", "purge", url, "--yes").succeeds();

    assertThat(owner.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void aQueueWhoseShardIsDownSpoilsOnlyItsOwnRow() throws Exception {
    try (var cluster = DevCluster.start(6, "--shards", "2");
        var owner = new Tenant(cluster)) {
      tenant = owner;
      var names = new HashMap<Integer, String>();
      for (int i = 0; names.size() < 2; i++) {
        String url = owner.createQueue("jobs" + i);
        var info = cluster.tideq("queue", "info", owner.name() + "/jobs" + i);
        if (names.putIfAbsent(info.at("/shards/0").asInt(), "jobs" + i) != null)
          owner.sqs().deleteQueue(r -> r.queueUrl(url));
      }
      var status = cluster.tideq("status");
      var catalog = DevCluster.nodesOf(status.path("catalog"));
      int down = catalog.containsAll(DevCluster.nodesOf(status.at("/shards/0/stream"))) ? 1 : 0;
      var hosts = DevCluster.nodesOf(status.path("shards").path(down).path("stream"));
      assertThat(hosts).doesNotContainAnyElementsOf(catalog);
      hosts.forEach(cluster::kill);

      var list = tideq("queue", "list");

      assertThat(list.fails()).contains(names.get(down));
      assertThat(list.output())
          .containsPattern(names.get(1 - down) + " +0 +0 +0")
          .containsPattern(names.get(down) + " +\\? +\\? +\\?");
    }
  }

  @Test
  void deletingLostMessagesNeedsConfirmationAndTakesNoSoundOne() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var owner = new Tenant(cluster)) {
      String url = owner.createQueue("jobs");
      owner.send(url, "load 7");

      assertThat(cluster.run("shard", "delete-lost", "0").fails()).contains("--yes");
      assertThat(cluster.run("shard", "delete-lost", "0", "--yes").succeeds())
          .endsWith("deleted: 0");
      assertThat(owner.take(url).body()).isEqualTo("load 7");
    }
  }

  @Test
  void aRedriveBringsADeadLetterBack() throws Exception {
    String failed = tenant.createQueue("failed");
    String url =
        tideq("queue", "create", "jobs", "--dead-letter", "failed", "--max-receives", "1")
            .succeeds();
    tenant.deadLetter(url, failed, "load 7");

    assertThat(tideq("redrive", "failed", "--yes").succeeds()).isEqualTo("COMPLETED: moved 1 of 1");
    assertThat(tenant.take(url).body()).isEqualTo("load 7");
  }

  /** An orderly stop leaves the damage below a checkpoint, where a start does not look. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inspectRefusesARunningNodeAndFindsDamageInAStoppedOne(boolean orderly) throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      String dir = cluster.nodeDir(1).toString();
      assertThat(tideq("inspect", dir).fails()).contains("in use");
      if (orderly) cluster.stop(1);
      else cluster.kill(1);

      var report = tideq("inspect", dir, "--scan", "--json").json();
      assertThat(report.path("condition").asString()).isEqualTo("SOUND");
      assertThat(tideq("inspect", dir).succeeds()).contains("shard 0 stream");

      var segment = Path.of(dir, "data", report.at("/segments/0/file").asString());
      try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.seek(8192);
        file.write(new byte[4096]);
      }
      var damaged = tideq("inspect", dir, "--scan");
      assertThat(damaged.status()).isOne();
      assertThat(damaged.output()).contains("DAMAGED", "has a bad batch");
      if (orderly) assertThat(damaged.output()).containsPattern("A start finds +SOUND");
    }
  }

  @Test
  void aSettingIsChangedAndAMistakeNamesItsOption() throws Exception {
    tideq("queue", "create", "jobs.fifo").succeeds();

    assertThat(tideq("queue", "set", "jobs.fifo", "--visibility-seconds", "90").succeeds())
        .containsPattern("VisibilityTimeout +90");

    assertThat(tideq("queue", "set", "jobs.fifo", "--retention-seconds", "5").fails())
        .contains("--retention-seconds is invalid", "from 60");
    assertThat(tideq("send", "jobs.fifo", "load 7").fails()).contains("needs --group");
    assertThat(tideq("ack", "jobs.fifo", "a-message-id").fails()).contains("not the MessageId");
    assertThat(tideq("send", "job", "load 7").fails()).contains("no queue 'job'");
    assertThat(tideq("send", "jobs.fifo", "").fails()).contains("the body is empty");
    assertThat(tideq("redrive", "jobs.fifo", "--yes").fails())
        .contains("DEAD_LETTER_QUEUE is invalid");
  }

  @Test
  void statusGetsPastAHungNodeAndASecondDevLeavesTheFirstAlone() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "2")) {
      String file = cluster.clusterFile().toString();
      String dir = cluster.clusterFile().getParent().toString();
      assertThat(tideq("dev", "--dir", dir).fails()).contains("Is node 1 still running");
      assertThat(ClusterFile.read(cluster.clusterFile())).isEqualTo(cluster.file());
      DevCluster.await("nothing is wrong", () -> isWell(dir));

      long pid = cluster.file().nodes().getFirst().pid();
      Program.run("bash", "-c", "kill -STOP " + pid).succeeds();
      var status = tideq("--cluster", file, "status", "--check");

      assertThat(status.status()).isOne();
      assertThat(status.output()).contains("1(down)", "Down: node 1.");
    }
  }

  @Test
  void devStartsAgainWhateverHasBecomeOfItsFirstTenant() throws Exception {
    try (var first = DevCluster.start(1, "--shards", "1")) {
      first.admin("RevokeKey", Map.of("accessKey", first.file().accessKey()));
      first.stop(1);
      var dir = Files.createTempDirectory("tideq-test");
      Program.run("cp", "-a", first.clusterFile().getParent() + "/.", dir).succeeds();

      try (var again = new DevCluster(DevCluster.LAUNCHER, dir, 1, first.endpoint(1).getPort())) {
        assertThat(again.tideq("tenant", "list").toString()).contains("dev");
      }
    }
  }

  @Test
  void aNodeRefusesAMistypedLogSettingByName() throws Exception {
    var node = List.of(DevCluster.LAUNCHER, "node", "--dir", ".");

    assertThat(Program.run(Map.of("TIDEQ_LOG_LEVEL", "WARNING"), "", node).fails())
        .contains("TIDEQ_LOG_LEVEL must be one of", "WARN,");
    assertThat(Program.run(Map.of("TIDEQ_LOG_FORMAT", "jsonl"), "", node).fails())
        .contains("TIDEQ_LOG_FORMAT must be one of text, json");
    assertThat(
            Program.run(Map.of("TIDEQ_LOG_FORMAT", "JSON", "TIDEQ_LOG_LEVEL", "warn"), "", node)
                .fails())
        .contains("has no node.yaml");
  }

  @Test
  void theClusterOptionIsObeyedOrRefused(@TempDir Path dir) throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "load 7");
    try (var other = DevCluster.start(1, "--shards", "1")) {
      other.run("queue", "create", "jobs").succeeds();
      String file = other.clusterFile().toString();

      assertThat(tideq("--cluster", file, "queue", "purge", "jobs", "--yes").fails())
          .contains("TIDEQ_ACCESS_KEY");
      assertThat(tideq("env", "--cluster", file).succeeds()).contains(other.endpoint(1).toString());
      assertThat(tideq("init", "--cluster", file, "--dir=" + dir).errors())
          .contains("not --cluster");
    }
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void anOperatorsCommandIsRefusedIfTheEndpointAndTheClusterFileDisagree() throws Exception {
    try (var other = DevCluster.start(1, "--shards", "1")) {
      var environment = new HashMap<>(tenant.commandEnvironment());
      environment.put("TIDEQ_CLUSTER", other.clusterFile().toString());
      var command = List.<Object>of(DevCluster.LAUNCHER, "tenant", "create", "billing");

      assertThat(Program.run(environment, "", command).fails()).contains("TIDEQ_ENDPOINT");
      assertThat(other.run("tenant", "list").succeeds()).doesNotContain("billing");

      environment.put("TIDEQ_ENDPOINT", other.endpoint(1) + "/");
      Program.run(environment, "", command).succeeds();
    }
  }

  @Test
  void aCollectorThatIsNamedForOtherProgramsDoesNotStopACommand() throws Exception {
    for (String option : List.of("-XX:+UseG1GC", "-XX:+UseZGC"))
      Program.run(
              Map.of("JAVA_TOOL_OPTIONS", option), "", List.of(DevCluster.LAUNCHER, "--version"))
          .succeeds();
  }

  /** As when containers share /tmp, and their processes have the same ID. */
  @Test
  void anotherJvmsFileOfCountersAddsNothingToTheOutput() throws Exception {
    String script =
        """
        dir=/tmp/hsperfdata_$(id -un); mkdir -p "$dir"
        exec 9>"$dir/$$"; flock 9; exec "$0" --version\
        """;

    var run = Program.run(Map.of(), "", List.of("bash", "-c", script, DevCluster.LAUNCHER));

    assertThat(run.output()).startsWith("tideq ");
  }

  @Test
  void onlyANodeLogsToStandardOutput(@TempDir Path nodeDir) throws Exception {
    var debug = Map.of("TIDEQ_LOG_LEVEL", "DEBUG");
    try (var own = DevCluster.start(1, "--shards", "1")) {
      var status =
          Program.run(
              debug,
              "",
              List.of(DevCluster.LAUNCHER, "--cluster", own.clusterFile(), "status", "--json"));
      assertThat(status.json().path("nodes")).hasSize(1);
      assertThat(status.errors()).contains("DEBUG");

      // It stops when it finds its port taken.
      Files.copy(own.nodeDir(1).resolve("node.yaml"), nodeDir.resolve("node.yaml"));
      var node = Program.run(debug, "", List.of(DevCluster.LAUNCHER, "node", "--dir", nodeDir));
      assertThat(node.output()).contains("DEBUG");
      assertThat(node.fails()).doesNotContain("DEBUG");
    }
  }

  @Test
  void bashCompletesSubcommands() throws Exception {
    String script =
        tideq("completion").succeeds()
            + "\nCOMP_WORDS=(tideq queue pu) COMP_CWORD=2 COMP_LINE='tideq queue pu'; _complete_tideq; echo ${COMPREPLY[*]}";
    assertThat(Program.run(Map.of(), script, List.of("bash")).succeeds()).isEqualTo("purge");
  }

  /** A busy machine can make a node look down, or stall its disk, for a moment. */
  private boolean isWell(String dir) {
    var status = assertDoesNotThrow(() -> tideq("--cluster", dir, "status", "--check"));
    assertThat(status.output().contains("All is well")).isEqualTo(status.status() == 0);
    return status.status() == 0;
  }

  private Program tideq(String... arguments) throws Exception {
    return run("", arguments);
  }

  private Program run(String input, String... arguments) throws Exception {
    var launcher = Stream.of(DevCluster.LAUNCHER.toString());
    return Program.run(
        tenant.commandEnvironment(), input, Stream.concat(launcher, Stream.of(arguments)).toList());
  }

  @Test
  void aSendThatWouldNotStoreWhatItWasGivenFails() throws Exception {
    String url = tenant.createQueue("jobs");

    assertThat(tideq("send", "jobs", "-hold load 7").fails()).contains("-hold load 7");
    assertThat(tideq("send", "jobs", "-Vq3x").fails()).contains("-Vq3x");
    for (String body : List.of("--version", "-h=true", "-h"))
      assertThat(tideq("send", "jobs", body).fails()).contains("nothing was done");
    // The shell makes the bytes, whatever the locale of this test.
    String send = "LC_ALL=C $0 send jobs 'load 7' --attribute $'depot=Z\\xc3\\xbcrich'";
    assertThat(
            Program.run(
                    tenant.commandEnvironment(),
                    "",
                    List.of("bash", "-c", send, DevCluster.LAUNCHER.toString()))
                .fails())
        .contains("LC_ALL=C.UTF-8");
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void aQueueThatWorkersDrainIsNotCalledEmpty() throws Exception {
    String url = tenant.createQueue("jobs");
    for (int i = 0; i < 200; i++) tenant.send(url, "job");
    var peeked = new AtomicBoolean();
    Runnable work =
        () -> {
          while (!peeked.get()) {
            tenant.send(url, "job");
            for (var job :
                tenant.sqs(1).receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(5)).messages())
              tenant.sqs(1).deleteMessage(r -> r.queueUrl(url).receiptHandle(job.receiptHandle()));
          }
        };
    try (var workers = Executors.newFixedThreadPool(8)) {
      for (int i = 0; i < 8; i++) workers.execute(work);
      try {
        for (int i = 0; i < 3; i++)
          assertThat(tideq("peek", "jobs", "--json").json().path("Messages")).hasSize(20);
      } finally {
        peeked.set(true);
      }
    }
  }

  @Test
  void joinsAndRotationsThatOverlapAllStayInTheClusterFile() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var terminals = Executors.newVirtualThreadPerTaskExecutor()) {
      var commands = new ArrayList<Callable<Program>>();
      for (int id = 2; id <= 5; id++) {
        Object[] join = {
          "join",
          "127.0.0.1",
          "--port",
          "" + (id + 10),
          "--dir",
          cluster.clusterFile().resolveSibling("node" + id).toString()
        };
        commands.add(() -> cluster.run(join));
      }
      String neverStarted = "--gone=2,3,4,5";
      for (int i = 0; i < 2; i++)
        commands.add(() -> cluster.run("admin-key", "rotate", neverStarted));

      for (var command : terminals.invokeAll(commands)) command.get().succeeds();

      assertThat(ClusterFile.read(cluster.clusterFile()).nodes()).hasSize(5);
      cluster.run("admin-key", "rotate", "--grace-seconds", "0", neverStarted).succeeds();
    }
  }
}
