package com.tidewell.tideq.server.cli;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "tenant", description = "Manage tenants.", subcommands = TopTenantsCommand.class)
final class TenantCommand extends Subcommand {
  @Command(description = "Create a tenant, and print its first key.")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--account-id",
              paramLabel = "DIGITS",
              description = "Keep this twelve-digit account ID, and so the paths of queue URLs.")
          @Nullable String accountId,
      @Mixin Output output) {
    var request =
        accountId == null ? Map.of("name", name) : Map.of("name", name, "accountId", accountId);
    output.print(tideq().admin("CreateTenant", request), KeyCommand::issued);
  }

  @Command(description = "List the tenants.")
  void list(@Mixin Output output) {
    var answer = JsonMapper.shared().createObjectNode();
    var all = answer.putArray("tenants");
    var table = new Table("NAME", "ACCOUNT", "STATE");
    String after = "";
    do {
      var page = tideq().admin("ListTenants", Map.of("after", after)).path("tenants");
      after = "";
      for (var tenant : page) {
        after = tenant.path("name").asString();
        all.add(tenant);
        table.row(after, tenant.path("accountId").asString(), state(tenant));
      }
    } while (!after.isEmpty());
    output.print(answer, _ -> table);
  }

  @Command(description = "Show a tenant with its quotas and keys.")
  void show(@Parameters(paramLabel = "NAME") String name, @Mixin Output output) {
    output.print(
        tideq().admin("DescribeTenant", Map.of("name", name)),
        tenant ->
            summary(tenant).row("Queues", tenant.path("queueCount"))
                + "\n\n"
                + QuotaCommand.table(tenant)
                + "\n\n"
                + KeyCommand.table(tenant));
  }

  @Command(description = "Stop all of a tenant's keys from working. Its queues stay.")
  void suspend(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    everyNode.run(tideq(), "SuspendTenant", Map.of("name", name), output, TenantCommand::summary);
  }

  @Command(description = "Let a suspended tenant's keys work again.")
  void resume(@Parameters(paramLabel = "NAME") String name, @Mixin Output output) {
    output.print(tideq().admin("ResumeTenant", Map.of("name", name)), TenantCommand::summary);
  }

  @Command(description = "Remove a tenant for good, with its keys, queues and messages.")
  void remove(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Confirmation confirmation,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    var queues = tideq().admin("DescribeTenant", Map.of("name", name)).path("queueCount").asInt();
    confirmation.require(
        "destroys the tenant " + name + " and its " + Terminal.counted(queues, "queue"), name);
    everyNode.run(tideq(), "RemoveTenant", Map.of("name", name), output, TenantCommand::summary);
  }

  private static Table summary(JsonNode tenant) {
    return new Table("Name", tenant.path("name").asString())
        .row("Account ID", tenant.path("accountId").asString())
        .row("State", state(tenant));
  }

  private static String state(JsonNode tenant) {
    return tenant.path("state").asString() + (tenant.path("full").asBoolean() ? ", full" : "");
  }
}
