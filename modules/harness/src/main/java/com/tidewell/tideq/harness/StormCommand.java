package com.tidewell.tideq.harness;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.load.Protocol;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Storm;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "storm",
    showDefaultValues = true,
    description =
        "Connects many clients to a running cluster, and names their queue's leader, which you"
            + " kill. All have a send under way then, and resend it. Checks that each is stored once.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class StormCommand implements Callable<Integer> {
  private static final int CLIENTS_A_PROCESS = 10_000;
  private static final int HEAD_START_MILLIS = 1_000;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "A cluster.json with the admin key.")
  Path clusterFile;

  @Option(
      names = "--kill-at",
      required = true,
      paramLabel = "INSTANT",
      description = "When you will kill the leader, such as 2030-01-31T12:00:00Z.")
  Instant killAt;

  @Option(names = "--clients", paramLabel = "N")
  int clients = 100_000;

  @Override
  public Integer call() throws IOException {
    var report = new Report(IO::println);
    Path dir = Files.createTempDirectory("storm-");
    int processes = Math.ceilDiv(clients, CLIENTS_A_PROCESS);
    var crowd = new Storm.Crowd(processes, clients / processes, /* redials= */ false);
    try (var recording =
        new Recording(
            ClusterFile.read(clusterFile), Protocol.HTTP1, dir.resolve("history"), report)) {
      recording.admin().awaitHealth();
      TestQueue queue = recording.queues().create("orders");
      try (var storm = new Storm(crowd, recording, queue, clusterFile, dir, report)) {
        int shard = recording.admin().shardOf(queue);
        int leader = recording.admin().status().shards().get(shard).state().leader();
        report.say("all are connected; kill node %d", leader);
        long sendAtMillis = killAt.toEpochMilli() - HEAD_START_MILLIS;
        report.expect(System.currentTimeMillis() < sendAtMillis, "they connected too late");
        Wait.millis(sendAtMillis - System.currentTimeMillis());
        storm.breakWith(() -> Wait.millis(killAt.toEpochMilli() - System.currentTimeMillis()));
        var afterNanos = storm.awaitResends();
        report.say(
            "resends were acknowledged from %.2f to %.2f s after a tenth had their first answer",
            afterNanos.getMin() / 1e9, afterNanos.getMax() / 1e9);
        storm.check();
      }
    }
    report.say(report.failures().isEmpty() ? "PASSED" : "FAILED");
    return report.failures().isEmpty() ? 0 : 1;
  }
}
