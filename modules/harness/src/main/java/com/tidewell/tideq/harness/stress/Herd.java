package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.load.Protocol;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Storm;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "herd",
    showDefaultValues = true,
    description = "A queue's leader dies amid its clients' sends. All dial again, and resend.")
final class Herd implements Case {
  /** Leaves room under a limit of 20,000 open files. */
  private static final int CLIENTS_A_PROCESS = 8_000;

  @Option(names = "--clients")
  int clients = 24_000;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    Path dir = Files.createTempDirectory(stage.dir, "herd");
    Path clusterFile = stage.cluster.clusterFile();
    int processes = Math.ceilDiv(clients, CLIENTS_A_PROCESS);
    try (var recording =
        new Recording(
            ClusterFile.read(clusterFile), Protocol.HTTP1, dir.resolve("history"), stage.report)) {
      recording.admin().awaitHealth();
      TestQueue queue = recording.queues().create("orders");
      var crowd = new Storm.Crowd(processes, clients / processes, /* redials= */ true);
      try (var storm = new Storm(crowd, recording, queue, clusterFile, dir, stage.report)) {
        int shard = stage.admin.shardOf(queue);
        NodeProcess leader =
            stage.cluster.node(stage.admin.status().shards().get(shard).state().leader());
        var trial = Trial.start(stage, List.of(leader.id()), "");
        storm.breakWith(leader::kill);
        var afterNanos = storm.awaitResends();
        Timeline neighbours = trial.finish().toTheLast();
        leader.start();
        storm.check();

        findings.atMost("last answer", afterNanos.getMax() / 1e6, 6000);
        findings.atMost("neighbours' slowest", neighbours.healthyCalls().maxMillis(), 500);
        findings.atMost("healthy leaders accused", (double) trial.observer.accusations(), 0);
        findings.note("%s", neighbours.causes());
      }
    }
  }
}
