package com.tidewell.tideq.server.cli;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "tenant", description = "Manage tenants.")
final class TenantCommand extends Subcommand {
  @Command(description = "Create a tenant, and print its first key.")
  void create(@Parameters(paramLabel = "NAME") String name, @Mixin Output output) {
    output.print(
        tideq().admin("CreateTenant", Map.of("name", name)),
        key ->
            new Table("Account ID", key.path("accountId").asString())
                .row("Access key", key.path("accessKey").asString())
                .row("Secret key", key.path("secretKey").asString()));
  }
}
