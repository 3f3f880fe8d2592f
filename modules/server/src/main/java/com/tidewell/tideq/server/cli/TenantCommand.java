package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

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
  void list(
      @Option(
              names = "--by-queues",
              description = "Count each one's queues, and put those with most first.")
          boolean byQueues,
      @Mixin Output output) {
    var tenants = tenants();
    if (byQueues) rankByQueues(tenants);
    var answer = JsonMapper.shared().createObjectNode();
    answer.putArray("tenants").addAll(tenants);
    var table =
        byQueues
            ? new Table("NAME", "ACCOUNT", "STATE", "STORED BYTES", "QUEUES")
            : new Table("NAME", "ACCOUNT", "STATE", "STORED BYTES");
    for (var tenant : tenants) {
      var cells =
          new ArrayList<Object>(
              List.of(
                  tenant.path("name").asString(),
                  tenant.path("accountId").asString(),
                  state(tenant),
                  tenant.path("storedBytes").asString("-")));
      if (byQueues) cells.add(tenant.path("queueCount"));
      table.row(cells.toArray());
    }
    output.print(answer, _ -> table);
  }

  private List<ObjectNode> tenants() {
    var tenants = new ArrayList<ObjectNode>();
    String after = "";
    do {
      var page = tideq().admin("ListTenants", Map.of("after", after)).path("tenants");
      after = "";
      for (var tenant : page) {
        after = tenant.path("name").asString();
        tenants.add(tenant.asObject());
      }
    } while (!after.isEmpty());
    return tenants;
  }

  private void rankByQueues(List<ObjectNode> tenants) {
    try (var client = new BlockingClient(tideq().cluster())) {
      for (var tenant : List.copyOf(tenants)) {
        try {
          var details =
              tideq().admin(client, "DescribeTenant", Map.of("name", tenant.path("name")));
          tenant.set("queueCount", details.path("queueCount"));
        } catch (CallFailedException e) {
          if (!e.errorCode().equals("NoSuchTenant")) throw e;
          tenants.remove(tenant);
        }
      }
    }
    tenants.sort(Comparator.comparingLong(tenant -> -tenant.path("queueCount").asLong()));
  }

  @Command(description = "Show a tenant with its quotas and keys.")
  void show(@Parameters(paramLabel = "NAME") String name, @Mixin Output output) {
    output.print(
        tideq().admin("DescribeTenant", Map.of("name", name)),
        tenant ->
            summary(tenant)
                    .row("Queues", tenant.path("queueCount"))
                    .row("Stored bytes", tenant.path("storedBytes").asString("-"))
                + "\n\n"
                + QuotaCommand.table(tenant)
                + "\n\n"
                + KeyCommand.table(tenant)
                + (tenant.path("roles").isEmpty() ? "" : "\n\n" + RoleCommand.table(tenant)));
  }

  @Command(description = "Stop all of a tenant's keys from working. Its queues stay.")
  void suspend(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    everyNode.run(tideq(), "SuspendTenant", Map.of("name", name), output, TenantCommand::summary);
  }

  @Command(description = "Let a suspended tenant's keys work again, and call off its removal.")
  void resume(
      @Parameters(paramLabel = "NAME", arity = "0..1") @Nullable String name,
      @Option(
              names = "--all",
              description =
                  "Every suspended tenant that is not being removed, as after a catalog's restore.")
          boolean all,
      @Mixin Output output) {
    UserException.require(all == (name == null), "give either a tenant's name or --all");
    if (name != null) {
      var tenant = tideq().admin("ResumeTenant", Map.of("name", name));
      output.print(tenant, TenantCommand::summary);
      EveryNode.noteSilent(EveryNode.silentIn(tenant), output);
      return;
    }
    var answer = JsonMapper.shared().createObjectNode();
    var resumed = answer.putArray("resumed");
    var silent = new TreeSet<Integer>();
    try (var client = new BlockingClient(tideq().cluster())) {
      for (var tenant : tenants()) {
        if (!tenant.path("state").asString().equals("suspended")
            || tenant.has("destroyedInSeconds")) continue;
        var request = new HashMap<String, Object>(Map.of("name", tenant.path("name")));
        // Or each of thousands of tenants would wait for a node that is down.
        if (!silent.isEmpty()) request.put("goneNodes", silent);
        silent.addAll(EveryNode.silentIn(tideq().admin(client, "ResumeTenant", request)));
        resumed.add(tenant.path("name"));
      }
    }
    output.print(answer, _ -> "Resumed " + Terminal.counted(resumed.size(), "tenant") + ".");
    EveryNode.noteSilent(silent, output);
  }

  @Command(
      description =
          "Suspend a tenant, and after a grace period destroy it with its keys, queues and messages.",
      footer = {
        "%nThe grace period may be up to 90 days. Outages do not count, a restart can add an hour, and no wrong clock shortens it. Repeat the command if it gets 503."
      })
  void remove(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--grace-seconds",
              paramLabel = "N",
              description = "How long 'tenant resume' can bring it back. By default a week.")
          @Nullable Integer graceSeconds,
      @Option(names = "--now", description = "Destroy it at once.") boolean now,
      @Mixin Confirmation confirmation,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    UserException.require(!now || graceSeconds == null, "give either --now or --grace-seconds.");
    var grace = now ? Integer.valueOf(0) : graceSeconds;
    boolean isAtOnce = Objects.equals(grace, 0);
    var queues = tideq().admin("DescribeTenant", Map.of("name", name)).path("queueCount").asInt();
    confirmation.require(
        (isAtOnce ? "" : "suspends and later ")
            + "destroys the tenant "
            + name
            + " and its "
            + Terminal.counted(queues, "queue"),
        name);
    var request =
        grace == null ? Map.of("name", name) : Map.of("name", name, "graceSeconds", grace);
    everyNode.run(tideq(), "RemoveTenant", request, output, TenantCommand::summary);
  }

  private static Table summary(JsonNode tenant) {
    return new Table("Name", tenant.path("name").asString())
        .row("Account ID", tenant.path("accountId").asString())
        .row("State", state(tenant));
  }

  private static String state(JsonNode tenant) {
    var left = tenant.path("destroyedInSeconds");
    return tenant.path("state").asString()
        + (left.isNumber() ? ", destroyed in " + Terminal.age(left.asLong()) : "")
        + (tenant.path("full").asBoolean() ? ", full" : "");
  }
}
