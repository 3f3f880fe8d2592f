package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that is made from a hosts file, with zones and a public URL. */
class ZonesTest {
  @TempDir private Path dir;

  @Test
  void aNewZoneNeedsConfirmationAndClientsAreSentToThePublicUrl() throws Exception {
    int port = FreePorts.take(1);
    var hosts =
        Files.writeString(
            dir.resolve("hosts.yaml"),
            """
            publicUrl: https://localhost:8443
            shards: 1
            nodes: [{host: 127.0.0.1, port: %d, zone: b}]
            """
                .formatted(port));
    var home = Files.createTempDirectory("tideq-test");
    Program.run(DevCluster.LAUNCHER, "init", "--hosts", hosts, "--dir", home).succeeds();

    try (var cluster = new DevCluster(DevCluster.LAUNCHER, home, 1, port)) {
      assertThat(cluster.tideq("env").path("AWS_ENDPOINT_URL_SQS").asString())
          .isEqualTo("https://localhost:8443");

      var added = dir.resolve("node2");
      assertThat(cluster.run("join", "127.0.0.1", "--dir", added, "--zone", "eu-west-1b").fails())
          .contains("adds the zone eu-west-1b", "any of b.", "--yes");
      assertThat(cluster.tideq("nodes", "list").path("nodes")).hasSize(1);

      String other = "--port=" + FreePorts.take(1);
      cluster
          .run("join", "127.0.0.1", other, "--dir", added, "--zone=eu-west-1b", "--yes")
          .succeeds();
      assertThat(cluster.run("status").succeeds())
          .contains("Warning: Zones 'b' and 'eu-west-1b' may be one");
    }
  }
}
