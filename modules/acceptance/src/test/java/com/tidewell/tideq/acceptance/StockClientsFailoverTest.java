package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Program.TOOLS;
import static com.tidewell.tideq.acceptance.StockClients.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StockClientsFailoverTest {
  @Test
  void javaScriptAndBothBoto3sSeeNoErrorAndNoDuplicateWhenTheLeaderDies(@TempDir Path scratch)
      throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var tenant = new Tenant(cluster);
        var threads = Executors.newCachedThreadPool()) {
      var clients = new StockClients(tenant, scratch);
      for (String tool : List.of("js", "boto3", "debian")) Program.install(tool);
      int leader = cluster.leader();
      var endpoint = cluster.endpoint(leader % 3 + 1);
      var python = SCRIPTS.resolve("failover.py");
      var runs =
          Map.of(
              "js",
                  threads.submit(
                      () -> clients.run("node", SCRIPTS.resolve("failover.cjs"), "js", endpoint)),
              "json",
                  threads.submit(() ->
                      clients.run(TOOLS.resolve("boto3/bin/python"), python, "json", endpoint)),
              "query",
                  threads.submit(() ->
                      clients.run(TOOLS.resolve("debian/python"), python, "query", endpoint)));

      try {
        for (String name : runs.keySet())
          DevCluster.await(
              name + " is busy",
              () -> runs.get(name).isDone() || Files.exists(scratch.resolve(name + ".busy")));
        assertThat(cluster.leader()).isEqualTo(leader);
        cluster.kill(leader);
      } finally {
        Files.createFile(scratch.resolve("killed"));
      }

      var survivor = tenant.sqs(leader % 3 + 1);
      for (var run : runs.entrySet()) {
        assertThat(run.getValue().get()).endsWith("each message once");
        assertThat(survivor.receiveMessage(r -> r.queueUrl(run.getKey())).messages()).isEmpty();
      }
    }
  }
}
