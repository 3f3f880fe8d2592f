package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.Migration;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    assertOnlyItsOwnerPasses(unpack("version-2").resolve("node3"), 4);
  }

  /** The log shows that its writer has met node 2, and had shards that node 4 never had. */
  @ParameterizedTest
  @CsvSource({"version-1, 2", "version-1, 4", "version-2, 2", "version-2, 4"})
  void unmarkedDataWithNoCheckpointIsRefusedAndStillPassesForItsOwner(String format, int node)
      throws Exception {
    var nodeDir = unpack(format).resolve("node3");
    var blank = temp.resolve("blank");
    NodeProcess.create(blank, NodeConfig.read(nodeDir));
    var pages = NodeConfig.dataDir(nodeDir).resolve("pages");
    Files.move(pages, temp.resolve("aside"));
    Files.move(NodeConfig.dataDir(blank).resolve("pages"), pages);

    assertOnlyItsOwnerPasses(nodeDir, node);
  }

  /** Like a move's target, it lacks a replica that is placed on it. */
  @Test
  void unmarkedDataInMidMoveIsRefusedAndStillPassesForItsOwner() throws Exception {
    var nodeDir = unpack("version-2").resolve("node3");
    var config = NodeConfig.read(nodeDir);
    try (var disk = NodeServer.openDisk(nodeDir, config, failures::add);
        var storage = NodeStorage.open(disk, StorageSettings.of(config.memoryBytes()))) {
      var loop = disk.newWorker("test");
      var dropped = new CompletableFuture<Boolean>();
      loop.execute(() -> {
        storage.attach(Groups.CATALOG, loop).drop();
        storage.checkpoint(() -> dropped.complete(true));
      });
      dropped.join();
    }

    assertOnlyItsOwnerPasses(nodeDir, 4);
  }

  /** Nothing tells whose it is, and nothing of it is used. */
  @Test
  void unmarkedDataWithoutPagesIsSetAside() throws Exception {
    var nodeDir = unpack("version-2").resolve("node3");
    var data = NodeConfig.dataDir(nodeDir);
    Files.move(data.resolve("pages"), temp.resolve("aside"));
    var log = Files.copy(data.resolve("log/0000000001.log"), temp.resolve("log"));
    renumber(nodeDir, 4);

    startAndStop(nodeDir);

    try (var files = Files.walk(data.resolve("damaged"))) {
      var setAside = files.filter(file -> file.endsWith("0000000001.log")).findAny().orElseThrow();
      assertThat(Files.mismatch(setAside, log)).isEqualTo(-1);
    }
  }

  /** Founder 2 would have written the same, but for random IDs. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void unmarkedDataOfAFounderThatHasMetNobodyIsRefusedUntilItIsAdopted(int node) throws Exception {
    var nodeDir = temp.resolve("alone");
    NodeProcess.create(nodeDir, NodeConfig.read(unpack("version-2").resolve("node3")));
    startAndStop(nodeDir);
    unmark(nodeDir);
    renumber(nodeDir, node);

    assertThatThrownBy(() -> startAndStop(nodeDir)).hasMessageContaining("tideq adopt " + nodeDir);
    assertThatThrownBy(() -> DataOwnership.adopt(nodeDir, DataOwnershipTest::decline))
        .hasMessage("declined");
    assertThatThrownBy(() -> check(nodeDir)).hasMessageContaining("tideq adopt");

    DataOwnership.adopt(nodeDir, () -> {});
    startAndStop(nodeDir);
  }

  /** Only a tenant's key shows the secret. */
  @Test
  void unmarkedDataOfAnotherClusterThatHasNoTenantIsRefused() throws Exception {
    var own = createLoneNode("own");
    var other = createLoneNode("other");
    startAndStop(other);
    unmark(other);

    swapData(own, other);

    assertThatThrownBy(() -> startAndStop(own)).hasMessageContaining("does not say whose it is");
  }

  /** A crash in an empty node's first start can come before the mark. */
  @Test
  void unmarkedDataThatHasNeverRunNeedsNoAdoption() throws Exception {
    var nodeDir = createLoneNode("new");
    unmark(nodeDir);

    startAndStop(nodeDir);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataThatIsKnownToBeAnothersCannotBeAdopted(boolean marked) throws Exception {
    var nodeDir = unpack("version-2").resolve("node3");
    if (marked) startAndStop(nodeDir);
    renumber(nodeDir, 2);

    assertThatThrownBy(() -> DataOwnership.adopt(nodeDir, () -> {}))
        .hasMessageContaining("was written by");
  }

  private Path createLoneNode(String name) throws IOException {
    var settings = Files.createDirectory(temp.resolve(name + "-settings"));
    Files.writeString(
        NodeConfig.file(settings),
        """
        {id: 1, secret: "%s", shards: 1, memoryMb: 512, clientListen: "127.0.0.1:1", peerListen: "127.0.0.1:2",
         founders: [{id: 1, peer: "127.0.0.1:2", endpoint: "http://127.0.0.1:1"}]}
        """
            .formatted(NodeConfig.newSecret()));
    NodeProcess.create(temp.resolve(name), NodeConfig.read(settings));
    return temp.resolve(name);
  }

  private static void unmark(Path nodeDir) throws IOException {
    Files.delete(NodeConfig.dataDir(nodeDir).resolve("owner"));
  }

  private static void decline() {
    throw new UserException("declined");
  }

  private void assertOnlyItsOwnerPasses(Path nodeDir, int other) throws IOException {
    check(nodeDir);
    renumber(nodeDir, other);
    assertThatThrownBy(() -> check(nodeDir)).hasMessageContaining("another node of this cluster");
  }

  private void check(Path nodeDir) throws IOException {
    var config = NodeConfig.read(nodeDir);
    try (var disk = NodeServer.openDisk(nodeDir, config, failures::add)) {
      new DataOwnership(config, nodeDir, disk).check();
    }
  }

  private static void renumber(Path nodeDir, int id) throws IOException {
    var file = NodeConfig.file(nodeDir);
    Files.writeString(file, Files.readString(file).replaceFirst("(?m)^id: 3$", "id: " + id));
  }

  private void startAndStop(Path nodeDir) throws IOException {
    var config = NodeConfig.read(nodeDir);
    var disk = NodeServer.openDisk(nodeDir, config, failures::add);
    try (var server =
        new NodeServer(
            config, nodeDir, disk, FailedReads.STOP_THE_START, _ -> List.of(), failures::add)) {
      // Closing is a crash, which could leave no trace of the run.
      var saved = new CompletableFuture<Boolean>();
      server.storage().checkpoint(() -> saved.complete(true));
      saved.join();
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
    for (int id = 1; id <= 3; id++) {
      var nodeDir = dir.resolve("node" + id);
      try (var disk = NodeServer.openDisk(nodeDir, NodeConfig.read(nodeDir), failures::add)) {
        assertThat(Migration.run(disk)).isTrue();
      }
    }
    return dir;
  }
}
