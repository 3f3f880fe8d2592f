package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.storage.FailedReads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstRunTest {
  @TempDir Path dir;

  @Test
  void aNewDirectoryThatWasCopiedToItsMachineHasNeverRun() throws IOException {
    var made = Files.createDirectory(dir.resolve("made"));
    var copy = dir.resolve("copy");
    NodeProcess.format(made, configure(made));
    try (var files = Files.walk(made)) {
      for (Path file : files.toList()) Files.copy(file, copy.resolve(made.relativize(file)));
    }

    assertThat(isFirstRun(copy)).isTrue();
  }

  @Test
  void anEmptyDirectoryMayHaveBeenWiped() throws IOException {
    configure(dir);

    assertThat(isFirstRun(dir)).isFalse();
  }

  private static NodeConfig configure(Path nodeDir) throws IOException {
    Files.writeString(
        NodeConfig.file(nodeDir),
        """
        id: 1
        secret: %s
        shards: 1
        memoryMb: 384
        diskNeverGoesBack: true
        clientListen: 127.0.0.1:1
        peerListen: 127.0.0.1:2
        founders: [{id: 1, peer: "127.0.0.1:2", endpoint: "http://127.0.0.1:1"}]
        """
            .formatted(NodeConfig.newSecret()));
    return NodeConfig.read(nodeDir);
  }

  private static boolean isFirstRun(Path nodeDir) throws IOException {
    var config = NodeConfig.read(nodeDir);
    var failures = new CopyOnWriteArrayList<Throwable>();
    var disk = NodeServer.openDisk(nodeDir, config, failures::add);
    try (var server =
        new NodeServer(
            config, nodeDir, disk, FailedReads.STOP_THE_START, _ -> List.of(), failures::add)) {
      assertThat(failures).isEmpty();
      return server.isFirstRun();
    }
  }
}
