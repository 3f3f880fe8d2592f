package com.tidewell.tideq.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The counters at one moment. */
record Sample(
    long nanos,
    long completed,
    long serverMicros,
    Map<Path, Long> compilerMicros,
    long driverMicros,
    long machineMicros) {
  private static final long TICK_MICROS = 10_000;

  /**
   * What happened between two samples.
   *
   * @param compilerMicrosPerMessage the part of the servers' time that went to compiling Java,
   *     which a longer warm-up would save
   * @param otherCores the rest of the machine's load, which should be next to none
   */
  record Usage(
      double seconds,
      long messagesPerSecond,
      long serverMicrosPerMessage,
      long compilerMicrosPerMessage,
      double serverCores,
      double driverCores,
      double otherCores) {}

  static Sample take(List<Long> pids, Messages messages) throws IOException {
    String[] machine = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
    long userNiceSystem = Arrays.stream(machine, 1, 4).mapToLong(Long::parseLong).sum();
    return new Sample(
        System.nanoTime(),
        messages.counts().completed(),
        pids.stream().mapToLong(Sample::cpuMicros).sum(),
        compilerMicros(pids),
        cpuMicros(ProcessHandle.current().pid()),
        userNiceSystem * TICK_MICROS);
  }

  static long residentMegabytes(List<Long> pids) throws IOException {
    long kilobytes = 0;
    for (long pid : pids) {
      for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
        kilobytes += line.startsWith("VmRSS:") ? Long.parseLong(line.replaceAll("\\D", "")) : 0;
      }
    }
    return kilobytes / 1024;
  }

  Usage since(Sample start) {
    double micros = (nanos - start.nanos) / 1e3;
    long messages = completed - start.completed;
    long server = serverMicros - start.serverMicros;
    long compiler =
        compilerMicros.entrySet().stream()
            .mapToLong(thread ->
                thread.getValue() - start.compilerMicros.getOrDefault(thread.getKey(), 0L))
            .sum();
    long driver = driverMicros - start.driverMicros;
    long other = machineMicros - start.machineMicros - server - driver;
    return new Usage(
        tenths(micros / 1e6),
        Math.round(messages * 1e6 / micros),
        server / Math.max(1, messages),
        compiler / Math.max(1, messages),
        tenths(server / micros),
        tenths(driver / micros),
        tenths(other / micros));
  }

  private static long cpuMicros(long pid) {
    return ProcessHandle.of(pid)
            .flatMap(process -> process.info().totalCpuDuration())
            .orElseThrow(() -> new IllegalStateException("server process " + pid + " has died"))
            .toNanos()
        / 1000;
  }

  /** By thread, since a JVM starts and ends compiler threads as it needs them. */
  private static Map<Path, Long> compilerMicros(List<Long> pids) throws IOException {
    var micros = new HashMap<Path, Long>();
    for (long pid : pids) {
      try (var threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
        for (Path thread : threads) {
          try {
            if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
              String nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1)[0];
              micros.put(thread, Long.parseLong(nanos) / 1000);
            }
          } catch (IOException _) {
            // The thread has just ended.
          }
        }
      }
    }
    return micros;
  }

  private static double tenths(double value) {
    return Math.round(value * 10) / 10.0;
  }
}
