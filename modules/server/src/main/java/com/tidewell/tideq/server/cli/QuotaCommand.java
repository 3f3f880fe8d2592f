package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "quota", description = "Show and set tenants' quotas.")
final class QuotaCommand extends Subcommand {
  @Command(description = "Show a tenant's quotas.")
  void show(@Parameters(paramLabel = "TENANT") String tenant, @Mixin Output output) {
    output.print(tideq().admin("DescribeTenant", Map.of("name", tenant)), QuotaCommand::table);
  }

  @Command(description = "Change some of a tenant's quotas.")
  void set(
      @Parameters(paramLabel = "TENANT") String tenant,
      @Option(names = "--requests-per-second", paramLabel = "N", description = "On each node.")
          @Nullable Integer requestsPerSecond,
      @Option(names = "--connections", paramLabel = "N", description = "Kept open, on each node.")
          @Nullable Integer connections,
      @Option(names = "--queues", paramLabel = "N", description = "In the cluster.")
          @Nullable Integer queues,
      @Option(
              names = "--stored-mb",
              paramLabel = "N",
              description = "In the cluster; 0 for no limit.")
          @Nullable Integer storedMb,
      @Mixin Output output) {
    var request = new HashMap<String, Object>(Map.of("name", tenant));
    if (requestsPerSecond != null) request.put("requestsPerSecond", requestsPerSecond);
    if (connections != null) request.put("connections", connections);
    if (queues != null) request.put("queues", queues);
    if (storedMb != null) request.put("storedMb", storedMb);
    UserException.require(
        request.size() > 1, "name a quota to change. See 'tideq quota set --help'.");
    output.print(tideq().admin("SetQuotas", request), QuotaCommand::table);
  }

  static Table table(JsonNode tenant) {
    var quotas = tenant.path("quotas");
    int storedMb = quotas.path("storedMb").asInt();
    return new Table("QUOTA", "LIMIT", "COUNTED")
        .row("requests-per-second", quotas.path("requestsPerSecond"), "on each node")
        .row("connections", quotas.path("connections"), "on each node")
        .row("queues", quotas.path("queues"), "in the cluster")
        .row("stored-mb", storedMb == 0 ? "none" : storedMb, "in the cluster");
  }
}
