package com.tidewell.tideq.storage.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;

/** Tries to open a data directory, and prints why it could not. */
public final class SecondProcess {
  private SecondProcess() {}

  public static void main(String[] args) {
    try (var _ = LocalDisk.openToInspect(Path.of(args[0]))) {
      System.out.println("opened");
    } catch (IllegalStateException e) {
      System.out.println(e.getMessage());
    }
  }

  static String tryToOpen(Path directory) throws IOException {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var classPath = System.getProperty("java.class.path");
    var process =
        new ProcessBuilder(
                java, "-cp", classPath, SecondProcess.class.getName(), directory.toString())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
