package com.tidewell.tideq.acceptance;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs clients in other languages. */
record StockClients(Tenant tenant, Path scratch) {
  static final Path SCRIPTS = DevCluster.ROOT.resolve("modules/acceptance/src/test/clients");

  Path tofuSettings() {
    return scratch.resolve("tofurc");
  }

  /**
   * Runs a command as the tenant, apart from any AWS settings of the user's, and gives its output.
   */
  @CanIgnoreReturnValue
  String run(Object... command) throws Exception {
    var environment = new HashMap<>(tenant.awsEnvironment());
    environment.put("TF_CLI_CONFIG_FILE", tofuSettings().toString());
    environment.put("NODE_PATH", Program.TOOLS.resolve("js/node_modules").toString());
    environment.put(
        "TIDEQ_ENDPOINTS",
        tenant.endpoints().stream().map(URI::toString).collect(Collectors.joining(" ")));
    var inScratch = Stream.concat(Stream.of("env", "-C", scratch), Stream.of(command));
    return Program.run(environment, "", inScratch.toList()).succeeds();
  }
}
