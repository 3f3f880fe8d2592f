package com.tidewell.tideq.harness.rig;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs other programs. */
final class Commands {
  private Commands() {}

  /**
   * Kills the process, and waits for its end. Java reads {@code /proc} before it signals, and
   * silently does nothing if it cannot open a file just then, so one try is not enough.
   */
  static void kill(Process process) {
    while (process.isAlive()) {
      process.destroyForcibly().onExit().completeOnTimeout(process, 1, TimeUnit.SECONDS).join();
    }
  }

  /** Builds one of this package's C resources. */
  static void compile(String resource, Path output, String... options) throws IOException {
    Path source = output.resolveSibling(resource);
    Files.write(source, Resources.toByteArray(Resources.getResource(Commands.class, resource)));
    run(Stream.concat(Stream.of("gcc", "-O2", "-o", output, source), Stream.of(options)).toArray());
  }

  /** Waits for the command, and throws with its output if it fails. */
  @CanIgnoreReturnValue
  static String run(Object... words) throws IOException {
    List<String> command = Stream.of(words).map(Object::toString).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed:\n" + output);
    }
    return output;
  }
}
