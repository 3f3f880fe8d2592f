package com.tidewell.tideq.harness.stress;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.tidewell.tideq.harness.rig.Build;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run of {@code tideq bench}, a process for each part. With no duration it goes on until
 * stopped.
 */
final class Generators {
  /** The first failed call must not discard compiled code, and diallers must yield to calls. */
  private static final String JAVA_OPTIONS =
      "-Xms1g -Xmn500m -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"
          + " -XX:ThreadPriorityPolicy=1 -XX:JavaPriority1_To_OSPriority=5"
          + " -XX:JavaPriority9_To_OSPriority=0";

  private final List<Process> parts = new ArrayList<>();
  private final Path folder;
  private final Report report;
  private boolean awaited;
  private long checked;

  Generators(Stage stage, Path clusterFile, Path folder, int count, String options)
      throws IOException {
    this.folder = folder;
    report = stage.report;
    for (int part = 1; part <= count; part++) {
      var command = new ArrayList<>(stage.seating.clients().pin());
      // Real idle clients have machines of their own, so their redialling must not stall the rest.
      if (options.contains("--mode=idle")) Collections.addAll(command, "nice", "-n", "10");
      Collections.addAll(
          command,
          Build.current().launcher().toString(),
          "--cluster=" + clusterFile,
          "bench",
          "--json",
          "--duration=600m",
          "--part=" + part + "/" + count,
          "--keys-dir=" + stage.dir.resolve("keys"),
          "--stop-file=" + folder.resolve("stop"),
          "--timeline=" + file(part, "jsonl"));
      command.addAll(Splitter.on(' ').omitEmptyStrings().splitToList(options));
      var builder =
          new ProcessBuilder(command)
              .redirectOutput(file(part, "json").toFile())
              .redirectError(file(part, "log").toFile());
      // This also keeps from them the options that were meant for the nodes.
      builder.environment().put("TIDEQ_JAVA_OPTS", JAVA_OPTIONS);
      parts.add(builder.start());
    }
  }

  private Path file(int part, String extension) {
    return folder.resolve("part" + part + "." + extension);
  }

  /** Waits until every part has set up its queues and begun its warm-up. */
  void awaitStart() {
    for (int part = 1; part <= parts.size(); part++) {
      var timeline = file(part, "jsonl").toFile();
      Wait.until("the generators to start", () -> timeline.length() > 0 || diedUnseen());
    }
    Preconditions.checkState(!diedUnseen(), "a generator could not start: see %s", folder);
  }

  /** What they have seen since that time of day. */
  Timeline since(long millis) throws IOException {
    Preconditions.checkState(!diedUnseen(), "a generator gave up: see %s", folder);
    return Timeline.read(
        IntStream.rangeClosed(1, parts.size()).mapToObj(part -> file(part, "jsonl")).toList(),
        millis);
  }

  /** Ends the sending, and waits as {@link #await} does. */
  void stop() throws IOException {
    Files.writeString(folder.resolve("stop"), "");
    await();
  }

  /** Waits until all messages have been checked. */
  void await() throws IOException {
    if (awaited) return;
    for (int part = 1; part <= parts.size(); part++) {
      int status = parts.get(part - 1).onExit().join().exitValue();
      JsonNode result = JsonMapper.shared().readTree(Files.readString(file(part, "json")));
      checked += result.path("counts").path("messages").asLong(0);
      report.expect(
          status == 0,
          "a generator exited with %d %s: see %s"
              .formatted(status, result.path("checks"), file(part, "log")));
      if (!result.path("failedAttempts").isEmpty()) {
        report.say("failed attempts of part %d: %s", part, result.path("failedAttempts"));
      }
    }
    awaited = true;
  }

  boolean passed() {
    return awaited && parts.stream().allMatch(part -> part.exitValue() == 0);
  }

  private boolean diedUnseen() {
    return !awaited && parts.stream().anyMatch(part -> !part.isAlive() && part.exitValue() != 0);
  }

  long checked() {
    return checked;
  }

  Stream<ProcessHandle> processes() {
    return parts.stream().filter(Process::isAlive).map(Process::toHandle);
  }
}
