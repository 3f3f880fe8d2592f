package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Another process, run to its end in an empty directory, apart from any AWS or Tideq settings of
 * the user's.
 */
record Program(int status, String output, String errors) {
  static final Path TOOLS = DevCluster.ROOT.resolve(".tools");

  static Program run(Object... command) throws IOException, InterruptedException {
    return run(Map.of(), "", List.of(command));
  }

  static Program run(Map<String, String> environment, String input, List<?> command)
      throws IOException, InterruptedException {
    var scratch = Files.createTempDirectory("tideq-program");
    var output = scratch.resolve("output");
    var errors = scratch.resolve("errors");
    var builder =
        new ProcessBuilder(command.stream().map(Object::toString).toList())
            .directory(scratch.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder
        .environment()
        .keySet()
        .removeIf(name -> Stream.of("AWS_", "TF_", "TIDEQ_").anyMatch(name::startsWith));
    builder.environment().putAll(environment);
    var process = builder.start();
    try {
      try (var stdin = process.getOutputStream()) {
        stdin.write(input.getBytes(UTF_8));
      }
      assertThat(process.waitFor(Duration.ofMinutes(10))).as("%s ends", command).isTrue();
      return new Program(process.exitValue(), Files.readString(output), Files.readString(errors));
    } finally {
      process.destroyForcibly();
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Gives the tool's directory. */
  @CanIgnoreReturnValue
  static Path install(String tool) throws IOException, InterruptedException {
    run(DevCluster.ROOT.resolve("bin/lib/test-tools.sh"), tool).succeeds();
    return TOOLS.resolve(tool);
  }

  /** Gives the output. */
  @CanIgnoreReturnValue
  String succeeds() {
    assertThat(status).as("%s%s", output, errors).isZero();
    return output.strip();
  }

  /** Gives the errors. */
  String fails() {
    assertThat(status).as("%s%s", output, errors).isNotZero();
    return errors;
  }

  JsonNode json() {
    return JsonMapper.shared().readTree(succeeds());
  }
}
