package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directories of earlier formats have no mark of their owner until they have been started. */
@Timeout(120)
class DataOwnershipTest {
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  @TempDir private Path temp;

  @AfterEach
  void nothingFailed() {
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataOfAnotherClusterIsRefusedAndStillOpensForItsOwner(boolean marked) throws Exception {
    var own = unpack("version-2").resolve("node3");
    var other = unpack("version-1").resolve("node3");
    if (marked) startAndStop(other);

    swapData(own, other);
    assertThatThrownBy(() -> startAndStop(own))
        .isInstanceOf(UserException.class)
        .hasMessageContaining("a cluster with another secret");

    swapData(own, other);
    startAndStop(own);
    startAndStop(other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataOfAnotherNodeIsRefusedAndStillOpensForItsOwner(boolean marked) throws Exception {
    var cluster = unpack("version-2");
    var own = cluster.resolve("node2");
    var other = cluster.resolve("node3");
    if (marked) startAndStop(other);

    swapData(own, other);
    assertThatThrownBy(() -> startAndStop(own))
        .isInstanceOf(UserException.class)
        .hasMessageContaining((marked ? "node 3" : "another node") + " of this cluster");

    swapData(own, other);
    startAndStop(own);
    startAndStop(other);
  }

  @Test
  void unmarkedDataThatHasNeverSeenTheStartingNodeIsRefused() throws Exception {
    assertRefusedForNode4(unpack("version-2").resolve("node3"));
  }

  @Test
  @KnownBug("A node can start on another node's data that was last run by an earlier release")
  void unmarkedDataWithNoCheckpointIsRefused() throws Exception {
    var nodeDir = unpack("version-2").resolve("node3");
    Files.move(NodeConfig.dataDir(nodeDir).resolve("pages"), temp.resolve("aside"));

    assertRefusedForNode4(nodeDir);
  }

  private void assertRefusedForNode4(Path nodeDir) throws IOException {
    var file = NodeConfig.file(nodeDir);
    Files.writeString(file, Files.readString(file).replaceFirst("(?m)^id: 3$", "id: 4"));
    var config = NodeConfig.read(nodeDir);

    try (var disk = NodeServer.openDisk(nodeDir, config, failures::add)) {
      assertThatThrownBy(new DataOwnership(config, nodeDir, disk)::check)
          .hasMessageContaining("another node of this cluster");
    }
  }

  private void startAndStop(Path nodeDir) throws IOException {
    var config = NodeConfig.read(nodeDir);
    var disk = NodeServer.openDisk(nodeDir, config, failures::add);
    try {
      new NodeServer(config, nodeDir, disk, _ -> null, failures::add).close();
    } catch (UserException e) {
      disk.close();
      throw e;
    }
  }

  private void swapData(Path a, Path b) throws IOException {
    var aside = Files.move(NodeConfig.dataDir(a), temp.resolve("aside"));
    Files.move(NodeConfig.dataDir(b), NodeConfig.dataDir(a));
    Files.move(aside, NodeConfig.dataDir(b));
  }

  private Path unpack(String format) throws IOException, InterruptedException {
    var dir = Files.createDirectory(temp.resolve(format));
    var archive = "../acceptance/src/test/formats/" + format + ".tar.gz";
    var tar = new ProcessBuilder("tar", "-xf", archive, "-C", dir.toString()).start();
    assertThat(tar.waitFor()).isZero();
    return dir;
  }
}
