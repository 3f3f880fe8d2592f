package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Amid an upgrade, the node that a command of this release reaches first may run the last one. */
@Timeout(600)
class LastReleaseTest {
  private DevCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = DevCluster.start(Program.install("previous").resolve("bin/tideq"), 3, "--shards=1");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void finalizingFailsUntilEveryNodeIsUpgraded() throws Exception {
    assertThat(run("status").succeeds()).contains("All is well");
    assertThat(run("upgrade", "finalize").fails()).contains("still runs the last release");

    cluster.stop(3);
    cluster.restart(3, DevCluster.LAUNCHER);
    cluster.awaitReady(3);

    assertThat(run("upgrade", "finalize").fails()).contains("[1, 2] still run the last release");
    assertThat(run("status").succeeds()).contains("Still on the last release: nodes 1, 2");
  }

  @Test
  void aLossIsNotAcceptedFromAnotherNodeThanTheOneNamed() throws Exception {
    cluster.kill(2);
    cluster.kill(3);
    DevCluster.await(
        "the catalog has no leader",
        () -> cluster.admin("Status", Map.of()).at("/catalog/leader").asInt(0) == 0);

    var accepting =
        run("shard", "accept-loss", "catalog", "--gone=2,3", "--node-count=3", "--from=2", "--yes");

    assertThat(accepting.fails()).contains("still runs the last release");
  }

  @Test
  void aNodeThatIsUpgradedAsAnotherDiesServesByTheMarkOfTheLastRelease() throws Exception {
    cluster.stop(1);
    cluster.kill(3);

    cluster.restart(1, DevCluster.LAUNCHER);

    cluster.awaitReady(1);
    cluster.tideq("queue", "create", "jobs");
    cluster.tideq("send", "jobs", "order");
  }

  @Test
  void theDiskOfANodeThatWasUpgradedAndRebootedAsAnotherDiedCanBeVouchedFor() throws Exception {
    String maps = Files.readString(Path.of("/proc/" + cluster.process(1).pid() + "/maps"));
    var mark =
        Pattern.compile("/dev/shm/tideq-node1-\\w+")
            .matcher(maps)
            .results()
            .findAny()
            .orElseThrow();
    cluster.stop(1);
    Files.delete(Path.of(mark.group()));
    cluster.kill(3);
    cluster.restart(1, DevCluster.LAUNCHER);
    cluster.awaitLive(1);
    DevCluster.await(
        "node 1 says that its shard and the catalog wait",
        () ->
            cluster.admin("Status", Map.of()).at("/nodes/0/vitals/unprovenReplicas").asInt(0) > 1);

    assertThat(run("status").succeeds()).contains("tideq nodes vouch");
    run("nodes", "vouch", 1).succeeds();

    cluster.awaitReady(1);
  }

  private Program run(Object... arguments) throws Exception {
    var start = Stream.of(DevCluster.LAUNCHER, "--cluster", cluster.clusterFile());
    return Program.run(Stream.concat(start, Stream.of(arguments)).toArray());
  }
}
