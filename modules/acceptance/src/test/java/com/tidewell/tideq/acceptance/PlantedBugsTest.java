package com.tidewell.tideq.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * {@code planted-bugs/run} takes hours, so this only sees that the code has not left them behind.
 */
class PlantedBugsTest {
  static List<Path> patches() throws IOException {
    try (var files = Files.list(DevCluster.ROOT.resolve("planted-bugs"))) {
      return files.filter(file -> file.toString().endsWith(".patch")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("patches")
  void stillApplies(Path patch) throws Exception {
    Program.run("git", "-C", DevCluster.ROOT, "apply", "--check", "-C1", patch).succeeds();
  }
}
