package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ReadmeTest {
  @Test
  void theFirstMessageComesBack(DevCluster cluster) throws Exception {
    var readme = Files.readString(DevCluster.ROOT.resolve("README.md"));
    int start =
        readme.indexOf("```sh\n", readme.indexOf("## A first message")) + "```sh\n".length();
    var commands = readme.substring(start, readme.indexOf("```", start));

    var environment = Map.of("TIDEQ_CLUSTER", cluster.clusterFile().toString());
    var shell =
        Program.run(environment, commands, List.of("env", "-C", DevCluster.ROOT, "bash", "-e"));

    assertThat(shell.succeeds()).contains("load 7 to Leeds");
  }
}
