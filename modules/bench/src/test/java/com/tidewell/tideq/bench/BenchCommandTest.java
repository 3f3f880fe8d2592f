package com.tidewell.tideq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.bench.FakeQueues.Fault;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.ClusterSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;

class BenchCommandTest {
  private static final String BRIEFLY = " --warmup 0 --duration 700ms";

  private final FakeCluster cluster = new FakeCluster();
  private final ClusterFile file = cluster.file();
  @TempDir private Path keysDir;

  @Command(name = "tideq", subcommands = BenchCommand.class)
  private record Parent(ClusterFile cluster) implements ClusterSource {}

  private record Result(int exitCode, String out, String err) {
    long number(String pointer) {
      return Json.MAPPER.readTree(out).requiredAt(pointer).asLong();
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--rate 300",
        "--rate 300 --fleet 3",
        "--window 8 --size-spread 1",
        "--window 40 --batch 10 --body random",
        "--rate 300 --batch 3 --receive-after-ack",
        "--window 40 --standing-polls 24",
        "--window 8 --body utf8 --attributes 10"
      })
  void soundClusterPassesAndEndsEmpty(String options) {
    var result = bench("--json " + options + BRIEFLY);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.number("/counts/messages")).isPositive().isEqualTo(cluster.queues.sent.get());
    assertThat(cluster.queues.held()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE,1,lost",
    "CHANGE,1,changed",
    "CHANGE,10,changed",
    "MISROUTE,1,lost",
    "HAND_OUT_TWICE,1,duplicated",
    "HAND_OUT_TWICE,10,duplicated"
  })
  void oneBadMessageFailsTheRun(Fault fault, int batch, String check) {
    cluster.queues.fault = fault;
    int visibility = check.equals("lost") ? 1 : 30;

    var result =
        bench("--json --window 20 --visibility " + visibility + " --batch " + batch + BRIEFLY);

    assertThat(result.exitCode()).isEqualTo(BenchCommand.CHECK_FAILED);
    assertThat(result.number("/checks/" + check)).isPositive();
  }

  @Test
  void fifoRunMakesFifoQueuesAndGivesEachSendAGroupAndADedupIdOfItsOwn() {
    assertThat(bench("--fifo 3 --window 8" + BRIEFLY).exitCode()).isZero();

    assertThat(requested("/QueueName")).hasSize(20).allMatch(name -> name.endsWith(".fifo"));
    assertThat(requested("/Attributes/FifoQueue")).hasSize(20).containsOnly("true");
    assertThat(requested("/MessageGroupId")).containsOnly("0", "1", "2");
    assertThat(requested("/MessageDeduplicationId"))
        .hasSize(cluster.queues.sent.get())
        .doesNotHaveDuplicates();
  }

  @Test
  void delayedRunDelaysEverySendAndStillFindsALoss() {
    cluster.queues.fault = Fault.LOSE;

    var result = bench("--json --delay 1 --visibility 1 --rate 100" + BRIEFLY);

    assertThat(requested("/DelaySeconds")).hasSize(cluster.queues.sent.get()).containsOnly("1");
    assertThat(result.number("/checks/lost")).isEqualTo(1);
  }

  @Test
  void secondCopyIsFoundWhetherOrNotAPollMeetsIt() {
    cluster.queues.fault = Fault.DUPLICATE;

    var result = bench("--json --window 20" + BRIEFLY);

    assertThat(result.exitCode()).isEqualTo(BenchCommand.CHECK_FAILED);
    assertThat(result.number("/checks/duplicated") + result.number("/checks/leftOver"))
        .isEqualTo(1);
  }

  @Test
  void setUpOutlastsTheLostAnswerToATenantsCreation() {
    var calls = new AtomicInteger();
    cluster.losesAnswer = action -> action.equals("CreateTenant") && calls.incrementAndGet() == 1;

    var result = bench("--json --window 8" + BRIEFLY);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(calls).hasValueGreaterThan(1);
  }

  @Test
  void lostAnswersAreRetriedUnderTheSameInvocationId() {
    var calls = new AtomicInteger();
    cluster.losesAnswer = action -> action.endsWith("Message") && calls.incrementAndGet() % 10 == 0;

    var result = bench("--json --window 8" + BRIEFLY);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.number("/failedAttempts/outcome unknown")).isPositive();
  }

  @Test
  void releaseWhoseAnswerIsLostDoesNotEndTheRun() {
    var releases = new AtomicInteger();
    cluster.losesAnswer =
        action -> action.equals("ChangeMessageVisibility") && releases.incrementAndGet() == 1;

    var result = bench("--json --window 8 --dead-letter 10" + BRIEFLY);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.number("/failedAttempts/outcome unknown")).isPositive();
  }

  @Test
  void followingLeadersLeavesOnlyTheFirstCallsToBeForwarded() {
    cluster.leader = 2;

    var result = bench("--json --window 2 --follow-leaders --leader-silence 3600000" + BRIEFLY);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.number("/counts/messages")).isPositive();
    // Two sends and two polls can be under way before a queue's first answer.
    assertThat(cluster.forwardedCalls.get()).isLessThanOrEqualTo(4 * 20);
    assertThat(result.number("/counts/forwardedCalls"))
        .isBetween(1L, cluster.forwardedCalls.longValue());
  }

  @Test
  void runOutlivesANode() {
    var sends = new AtomicInteger();
    cluster.beforeCall =
        action -> {
          if (action.equals("SendMessage") && sends.incrementAndGet() == 5) {
            Thread.startVirtualThread(() -> cluster.kill(2));
          }
        };

    var result = bench("--rate 300" + BRIEFLY);

    assertThat(result.out())
        .contains("passed: 0 lost")
        .doesNotContainPattern("failed attempts +none");
  }

  @Test
  void waitForAConnectionCountsAsLatency() {
    cluster.beforeCall =
        action -> LockSupport.parkNanos(action.equals("SendMessage") ? 50_000_000 : 0);

    // One connection a thread manages 40 sends a second in all, so the schedule runs away.
    var result = bench("--json --rate 400 --connections 6 --warmup 0 --duration 1500ms");

    assertThat(result.number("/sendMillis/max")).isGreaterThan(500);
    assertThat(result.number("/backlogGrowthPerSecond")).isGreaterThan(200);
  }

  @ParameterizedTest
  @CsvSource({"0", "5000"})
  void drainFindsWhatAnEarlierFillSent(int rate) {
    String backlog = " --json --messages 500 --batch 10 --window 50";

    assertThat(bench("--mode fill" + backlog).exitCode()).isZero();
    assertThat(cluster.queues.held()).isEqualTo(500);
    assertThat(bench("--mode drain --rate " + rate + backlog).exitCode()).isZero();

    assertThat(cluster.queues.held()).isZero();
    assertThat(cluster.queues.tenants).hasValue(4);
  }

  @Test
  void fillCountsWhatTheServerKept() {
    cluster.queues.fault = Fault.LOSE;

    assertThat(bench("--json --mode fill --messages 50").number("/checks/lost")).isEqualTo(1);
  }

  @Test
  void runPurgesWhatAnEarlierOneLeft() {
    bench("--mode fill --messages 50 --name same");

    assertThat(bench("--window 8 --name same" + BRIEFLY).exitCode()).isZero();
  }

  @Test
  void partsRunSideBySideOnTenantsOfTheirOwn() {
    var other =
        CompletableFuture.supplyAsync(
            () -> bench("--part 1/2 --rate 300" + BRIEFLY), Thread::startVirtualThread);

    assertThat(bench("--part 2/2 --rate 300" + BRIEFLY).exitCode()).isZero();
    assertThat(other.join().exitCode()).isZero();
    assertThat(cluster.queues.tenants).hasValue(4);
  }

  @Test
  void idlePollsAreRenewed() {
    var result = bench("--json --mode idle --polls 10 --warmup 0 --duration 2s");

    assertThat(result.number("/emptyReceives")).isGreaterThan(10);
  }

  @Test
  void everyKindOfCallIsTimed() {
    var result = bench("--mode calls --messages 50 --samples 3");

    assertThat(result.out())
        .contains(
            "50 messages held",
            "CreateQueue",
            "ListMessages",
            "ChangeMessageVisibility",
            "PurgeQueue");
  }

  @ParameterizedTest
  @CsvSource({
    "--batch 1 --batch 11,2,--batch must be from 1 to 10",
    "--fifo 2 --query,2,unbatched run of their own",
    "--dead-letter 5 --batch 10,2,unbatched run of their own",
    "--dead-letter 101,2,--dead-letter must be from 0 to 100",
    "--delay 31 --visibility 30,2,--delay must be from 0 to 30",
    "--part 3/2,2,1/N to N/N",
    "--duration soon,2,such as 500ms",
    "--mode drain,3,nothing to drain",
    "--via 9,3,lacks nodes",
    "--start-at 2020-01-01T00:00:00Z,3,later --start-at"
  })
  void mistakeIsExplained(String options, int exitCode, String explanation) {
    var result = bench(options);

    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(result.err()).contains(explanation);
  }

  @Test
  void timelineTellsWhenMessagesEndedAndWhichNodeServedThem() throws IOException {
    var timeline = keysDir.resolve("timeline");

    var result = bench("--json --rate 300 --warmup 0 --duration 700ms --timeline " + timeline);

    var rows = Files.readAllLines(timeline).stream().map(Json.MAPPER::readTree).toList();
    assertThat(rows).isNotEmpty();
    assertThat(rows.stream().mapToLong(row -> row.required("messages").asLong()).sum())
        .isEqualTo(result.number("/counts/messages"));
    assertThat(rows.getLast().required("served").propertyNames())
        .isNotEmpty()
        .isSubsetOf(file.endpoints().stream().map(Object::toString).toList());
  }

  @Test
  void timelineCountsCallsThroughFaultyNodesApart() throws IOException {
    var timeline = keysDir.resolve("timeline");

    var result = bench("--json --rate 300 --via 2 --faulty 2 --timeline " + timeline + BRIEFLY);

    assertThat(sum(timeline, "/faulty/send/calls")).isEqualTo(result.number("/counts/messages"));
    assertThat(sum(timeline, "/faulty/newConnections")).isPositive();
    assertThat(sum(timeline, "/healthy/send/calls")).isZero();

    result = bench("--json --rate 300 --via 3 --faulty 1 --timeline " + timeline + BRIEFLY);

    assertThat(sum(timeline, "/healthy/delete/calls")).isEqualTo(result.number("/counts/messages"));
    assertThat(sum(timeline, "/faulty/delete/max")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"7,faulty", "8,healthy"})
  void behindABalancerItsAnswersTellFaultyCallsApart(int via, String side) throws IOException {
    var timeline = keysDir.resolve("timeline");
    cluster.via = via;

    var result = bench("--json --rate 300 --faulty 7 --timeline " + timeline + BRIEFLY);

    assertThat(sum(timeline, "/" + side + "/send/calls"))
        .isEqualTo(result.number("/counts/messages"));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,true"})
  void onlyAFleetsCallsWaitForAFreeConnectionInAStall(int apps, boolean waits) throws IOException {
    var timeline = keysDir.resolve("timeline");
    cluster.beforeCall =
        action -> LockSupport.parkNanos(action.equals("SendMessage") ? 300_000_000 : 0);

    var result =
        bench(
            "--json --rate 100 --threads 1 --fleet " + apps + " --timeline " + timeline + BRIEFLY);

    long messages = result.number("/counts/messages");
    assertThat(result.number("/slowCalls/calls")).isGreaterThanOrEqualTo(messages).isPositive();
    assertThat(result.number("/slowCalls/millis/NODE")).isGreaterThanOrEqualTo(300 * messages);
    assertThat(result.number("/slowCalls/millis/POOL") > 100 * messages).isEqualTo(waits);
    assertThat(result.number("/slowCalls/millis/HANDSHAKE") == 0).isEqualTo(waits);
    assertThat(sum(timeline, "/healthy/slow/calls")).isEqualTo(result.number("/slowCalls/calls"));
  }

  @Test
  void fleetOutlastsTheLossOfANode() {
    var sends = new AtomicInteger();
    cluster.beforeCall =
        action -> {
          if (action.equals("SendMessage") && sends.incrementAndGet() == 100)
            Thread.startVirtualThread(() -> cluster.kill(2));
        };

    var result = bench("--json --rate 200 --fleet 4 --warmup 0 --duration 2s");

    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.number("/counts/messages")).isGreaterThan(100);
  }

  @Test
  void surgeThatFindsNoConnectionIsAbandonedAndTheRestIsChecked() {
    cluster.beforeCall =
        action -> LockSupport.parkNanos(action.equals("SendMessage") ? 50_000_000 : 0);

    var result =
        bench("--json --rate 100 --rate-at 100ms=50000 --max-late 50ms --connections 6" + BRIEFLY);

    assertThat(result.exitCode()).isZero();
    assertThat(result.number("/counts/abandonedSends")).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--rate 300", "--mode idle --polls 10"})
  void stopFileEndsTheMeasurementEarly(String options) throws IOException {
    var stopFile = Files.createFile(keysDir.resolve("stop"));

    var result = bench(options + " --json --warmup 300ms --duration 10m --stop-file " + stopFile);

    assertThat(result.exitCode()).isZero();
    assertThat(result.number("/seconds")).isLessThan(600);
  }

  @Test
  void fileOfChangesOverridesTheRate() throws IOException {
    var changes = Files.writeString(keysDir.resolve("changes"), "--rate 2000");

    var result = bench("--json --rate 100 --warmup 0s --duration 1s --changes " + changes);

    assertThat(result.exitCode()).isZero();
    assertThat(result.number("/counts/messages") + result.number("/counts/unsent"))
        .isGreaterThan(500);
  }

  private static long sum(Path timeline, String pointer) throws IOException {
    return Files.readAllLines(timeline).stream()
        .mapToLong(row -> Json.MAPPER.readTree(row).requiredAt(pointer).asLong())
        .sum();
  }

  private List<String> requested(String pointer) {
    return cluster.queues.requests.stream()
        .map(request -> request.at(pointer))
        .filter(value -> !value.isMissingNode())
        .map(value -> value.asString())
        .toList();
  }

  private Result bench(String options) {
    var out = new StringWriter();
    var err = new StringWriter();
    var arguments =
        Stream.concat(
            Stream.of(
                "bench", "--queues=20", "--tenants=4", "--threads=2", "--keys-dir=" + keysDir),
            Arrays.stream(options.split(" ")));
    int exitCode =
        new CommandLine(new Parent(file))
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments.toArray(String[]::new));
    return new Result(exitCode, out.toString(), err.toString());
  }
}
