package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A directory stands in for a file with a bad sector: it opens, and then its reads fail. */
class BadSectorTest {
  @Test
  void nodeThatCannotReadItsPagesIsRebuiltByItsPeers() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.stop(3);
      var data = cluster.nodeDir(3).resolve("data");
      Files.delete(data.resolve("pages/CURRENT"));
      Files.createDirectory(data.resolve("pages/CURRENT"));

      cluster.restart(3);

      cluster.awaitReady(3);
      assertThat(data.resolve("damaged/pages-1")).isNotEmptyDirectory();
      assertThat(cluster.nodeDir(3).resolve("node.log"))
          .content()
          .contains("The node cannot read its data", "its data is DAMAGED");
    }
  }
}
