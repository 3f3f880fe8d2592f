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
      @Option(names = "--requests-per-second", paramLabel = "N", description = "In the cluster.")
          @Nullable Integer requestsPerSecond,
      @Option(
              names = "--bytes-per-second",
              paramLabel = "N",
              description = "Of requests and answers, in the cluster; 0 for no limit.")
          @Nullable Integer bytesPerSecond,
      @Option(names = "--connections", paramLabel = "N", description = "Kept open, in the cluster.")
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
    if (bytesPerSecond != null) request.put("bytesPerSecond", bytesPerSecond);
    if (connections != null) request.put("connections", connections);
    if (queues != null) request.put("queues", queues);
    if (storedMb != null) request.put("storedMb", storedMb);
    UserException.require(
        request.size() > 1, "name a quota to change. See 'tideq quota set --help'.");
    var answer =
        bytesPerSecond == null
            ? tideq().admin("SetQuotas", request)
            : UpgradedNodes.of(tideq()).admin("SetQuotas", request);
    output.print(answer, QuotaCommand::table);
    EveryNode.noteSilent(EveryNode.silentIn(answer), output);
  }

  static Table table(JsonNode tenant) {
    var quotas = tenant.path("quotas");
    int storedMb = quotas.path("storedMb").asInt();
    int bytesPerSecond = quotas.path("bytesPerSecond").asInt(0);
    return new Table("QUOTA", "LIMIT", "COUNTED")
        .row("requests-per-second", quotas.path("requestsPerSecond"), "in the cluster")
        .row("bytes-per-second", bytesPerSecond == 0 ? "none" : bytesPerSecond, "in the cluster")
        .row("connections", quotas.path("connections"), "in the cluster")
        .row("queues", quotas.path("queues"), "in the cluster")
        .row("stored-mb", storedMb == 0 ? "none" : storedMb, "in the cluster");
  }
}
