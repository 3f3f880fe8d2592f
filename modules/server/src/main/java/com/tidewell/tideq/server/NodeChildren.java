package com.tidewell.tideq.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The node processes that a command has started. */
public final class NodeChildren {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int LOG_LINES_SHOWN = 5;

  private static final String SCRATCH_COPY = "TIDEQ_SCRATCH_COPY";

  private final boolean areScratchCopies;
  private final Map<Path, Process> processes = new ConcurrentHashMap<>();
  private volatile boolean stopping;

  /**
   * Scratch copies are there only to be read out, however long that takes. Their messages do not
   * expire, and no backup's seal stops them.
   */
  public NodeChildren(boolean areScratchCopies) {
    this.areScratchCopies = areScratchCopies;
  }

  /** Whether this process was started as one. */
  static boolean isScratchCopy() {
    return System.getenv(SCRATCH_COPY) != null;
  }

  /** Returns the node's process ID. */
  public long start(Path nodeDir) throws IOException {
    var builder =
        new ProcessBuilder(
                System.getProperty("tideq.launcher"), "node", "--dir", nodeDir.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(nodeDir).toFile()));
    if (areScratchCopies) builder.environment().put(SCRATCH_COPY, "1");
    var process = builder.start();
    processes.put(nodeDir, process);
    var _ =
        process
            .onExit()
            .thenRun(() -> {
              if (!stopping)
                System.err.printf(
                    "%s has exited with status %d; see %s%n",
                    nodeDir.getFileName(), process.exitValue(), log(nodeDir));
            });
    return process.pid();
  }

  /** Fails with the last words of a node that has exited. */
  public void requireAlive() throws IOException {
    for (var child : processes.entrySet()) {
      if (child.getValue().isAlive()) continue;
      var lines = Files.readAllLines(log(child.getKey()));
      var last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
      throw new UserException("a node did not start:\n" + String.join("\n", last));
    }
  }

  /** For nodes whose data is thrown away. */
  public void kill() {
    stopping = true;
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  public void stop() {
    stopping = true;
    processes.values().forEach(Process::destroy);
    for (var process : processes.values()) {
      process.onExit().completeOnTimeout(process, PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      process.destroyForcibly().onExit().join();
    }
  }

  private static Path log(Path nodeDir) {
    return nodeDir.resolve("node.log");
  }
}
