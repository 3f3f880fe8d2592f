package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Program.TOOLS;
import static com.tidewell.tideq.acceptance.StockClients.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StockClientsFailoverTest {
  private record Run(int node, String queue, Future<String> output) {}

  /**
   * The lead may move while they start, so each calls two nodes, of which one at least survives.
   */
  @Test
  void javaScriptAndBothBoto3sSeeNoErrorAndNoDuplicateWhenTheLeaderDies(@TempDir Path scratch)
      throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var tenant = new Tenant(cluster);
        var threads = Executors.newCachedThreadPool()) {
      var clients = new StockClients(tenant, scratch);
      for (String tool : List.of("js", "boto3", "debian")) Program.install(tool);
      var python = SCRIPTS.resolve("failover.py");
      Map<String, List<Object>> programs =
          Map.of(
              "js", List.of("node", SCRIPTS.resolve("failover.cjs")),
              "json", List.of(TOOLS.resolve("boto3/bin/python"), python),
              "query", List.of(TOOLS.resolve("debian/python"), python));
      int first = awaitLeader(cluster);
      var runs = new ArrayList<Run>();
      for (int node : cluster.ids()) {
        if (node == first) continue;
        programs.forEach((name, program) -> {
          String queue = name + node;
          var output =
              threads.submit(() ->
                  clients.run(
                      program.getFirst(), program.getLast(), queue, cluster.endpoint(node)));
          runs.add(new Run(node, queue, output));
        });
      }

      try {
        for (var run : runs)
          DevCluster.await(
              run.queue + " is busy",
              () -> run.output.isDone() || Files.exists(scratch.resolve(run.queue + ".busy")));
        for (var run : runs) assertThat(run.output).as(run.queue).isNotDone();
        int leader = awaitLeader(cluster);
        cluster.kill(leader);
        runs.removeIf(run -> run.node == leader);
      } finally {
        Files.createFile(scratch.resolve("killed"));
      }

      for (var run : runs) {
        assertThat(run.output.get()).endsWith("each message once");
        assertThat(tenant.sqs(run.node).receiveMessage(r -> r.queueUrl(run.queue)).messages())
            .isEmpty();
      }
    }
  }

  private static int awaitLeader(DevCluster cluster) throws InterruptedException {
    var leader = new AtomicInteger();
    DevCluster.await(
        "the shard has a leader", () -> leader.updateAndGet(_ -> cluster.leader()) != 0);
    return leader.get();
  }
}
