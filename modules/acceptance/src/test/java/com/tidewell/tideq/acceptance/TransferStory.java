package com.tidewell.tideq.acceptance;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs import and export as programs, for one tenant and in one folder. */
@ExtendWith(SharedCluster.class)
@Execution(ExecutionMode.CONCURRENT)
abstract class TransferStory {
  static final List<String> BODIES = IntStream.range(10, 40).mapToObj(i -> "job " + i).toList();

  final Tenant tenant;
  final Path dir;
  final Path file;
  final Map<String, String> environment = new HashMap<>();
  private final List<Process> started = new ArrayList<>();

  TransferStory(Tenant tenant, Path dir) {
    this.tenant = tenant;
    this.dir = dir;
    file = dir.resolve("backlog");
    environment.putAll(tenant.awsEnvironment());
    environment.putAll(tenant.commandEnvironment());
    environment.put("XDG_STATE_HOME", dir.toString());
    environment.put("no_proxy", "*");
  }

  @AfterEach
  void endProcesses() {
    started.forEach(Process::destroyForcibly);
  }

  /** The messages that a failed command lists. */
  static List<String> named(Program failed) {
    return failed.fails().lines().filter(line -> line.startsWith("  ")).map(String::strip).toList();
  }

  List<String> drain(String url) {
    var bodies = new ArrayList<String>();
    for (var batch = tenant.receive(url); !batch.isEmpty(); batch = tenant.receive(url)) {
      for (var message : batch) {
        bodies.add(message.body());
        tenant.delete(url, message);
      }
    }
    return bodies;
  }

  Process start(Object... arguments) throws IOException {
    var builder = new ProcessBuilder(Lists.transform(commandOf(arguments), Object::toString));
    builder.environment().putAll(environment);
    started.add(
        builder.redirectErrorStream(true).redirectOutput(dir.resolve("output").toFile()).start());
    return started.getLast();
  }

  Program tideq(Object... arguments) throws Exception {
    return Program.run(environment, "", commandOf(arguments));
  }

  private static List<Object> commandOf(Object... arguments) {
    var command = new ArrayList<>(Lists.asList(DevCluster.LAUNCHER, arguments));
    command.add("--yes");
    return command;
  }
}
