package com.tidewell.tideq.harness.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommandsTest {
  @Test
  void aKillReachesItsProcessAtTheLimitOnOpenFiles() throws IOException, InterruptedException {
    Process harness =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$0\" -cp \"$1\" \"$2\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                OutOfFiles.class.getName())
            .start();

    assertThat(harness.waitFor(2, TimeUnit.MINUTES)).isTrue();
    assertThat(harness.inputReader().readLine()).isEqualTo("status 137");
  }

  static final class OutOfFiles {
    private OutOfFiles() {}

    public static void main(String[] args) throws IOException {
      // Loads the classes while that is still possible.
      Commands.kill(new ProcessBuilder("sleep", "60").start());
      Process victim = new ProcessBuilder("sleep", "60").start();
      var files = new ArrayList<FileInputStream>();
      try {
        while (true) files.add(new FileInputStream("/dev/null"));
      } catch (FileNotFoundException _) {
        Commands.kill(victim);
      }
      for (var file : files) file.close();
      IO.println("status " + victim.exitValue());
    }
  }
}
