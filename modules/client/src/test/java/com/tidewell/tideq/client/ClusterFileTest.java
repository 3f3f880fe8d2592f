package com.tidewell.tideq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  private static final ClusterFile NEW_CLUSTER =
      ClusterFile.of(
          new Credentials("ADMIN", "hush"),
          List.of(new ClusterFile.Node(1, URI.create("http://127.0.0.1:9324"), "node1", null)));

  @Test
  void rewrittenFileReadsBackAndOnlyItsOwnerMayReadIt(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("cluster.json");
    var withTenant = NEW_CLUSTER.withTenant(new Credentials("AKID", "secret"), "000000000001");

    NEW_CLUSTER.write(file);
    assertThat(file).content().doesNotContain("accessKey", "pid");
    withTenant.write(file);

    assertThat(ClusterFile.read(file)).isEqualTo(withTenant);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void renamedFileOutlastsAPowerCut(@TempDir Path dir) throws IOException {
    Path events = dir.resolve("events.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      NEW_CLUSTER.write(dir.resolve("cluster.json"));
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .extracting(event -> event.getString("path"))
        .contains(dir.toString());
  }

  @Test
  void fileMayHaveCommentsAsPeopleSaveThem(@TempDir Path dir) throws IOException {
    String text =
        """
        // production
        {"adminKey": "ADMIN", "adminSecret": "hush", # ask the team
         "nodes": [{"id": 1, "endpoint": "http://127.0.0.1:9324", "dir": "node1"},]}
        """;
    Path file =
        Files.writeString(dir.resolve("cluster.json"), (char) 0xFEFF + text.replace("\n", "\r\n"));

    assertThat(ClusterFile.read(file)).isEqualTo(NEW_CLUSTER);
  }

  @Test
  void fileWithoutNodesIsRefusedByName(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("cluster.json"), "{}");

    assertThatThrownBy(() -> ClusterFile.read(file))
        .hasMessageContainingAll(file.toString(), "nodes");
  }
}
