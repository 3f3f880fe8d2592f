package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs clients in other languages. The first use of each installs it into .tools/. */
record StockClients(Tenant tenant, Path scratch) {
  static final Path TOOLS = DevCluster.ROOT.resolve(".tools");
  static final Path SCRIPTS = DevCluster.ROOT.resolve("modules/acceptance/src/test/clients");

  void install(String tool) throws Exception {
    run(DevCluster.ROOT.resolve("bin/lib/test-tools.sh"), tool);
  }

  /**
   * Runs a command as the tenant, apart from any AWS settings of the user's, and gives its output.
   */
  @CanIgnoreReturnValue
  String run(Object... command) throws Exception {
    var output = Files.createTempFile(scratch, "output", "");
    var errors = Files.createTempFile(scratch, "errors", "");
    var builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(scratch.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("AWS_") || name.startsWith("TF_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "AWS_ACCESS_KEY_ID",
                tenant.credentials().accessKey(),
                "AWS_SECRET_ACCESS_KEY",
                tenant.credentials().secretKey(),
                "AWS_DEFAULT_REGION",
                "us-east-1",
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_CONFIG_FILE",
                scratch.resolve("none").toString(),
                "AWS_SHARED_CREDENTIALS_FILE",
                scratch.resolve("none").toString(),
                "TF_CLI_CONFIG_FILE",
                "/dev/null",
                "NODE_PATH",
                TOOLS.resolve("js/node_modules").toString(),
                "TIDEQ_ENDPOINTS",
                tenant.endpoints().stream().map(URI::toString).collect(Collectors.joining(" "))));
    var process = builder.start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(10))).as("%s ends", command[0]).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(process.exitValue())
        .as("%s%s", Files.readString(output), Files.readString(errors))
        .isZero();
    return Files.readString(output).strip();
  }
}
