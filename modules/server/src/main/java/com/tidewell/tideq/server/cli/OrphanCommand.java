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

@Command(
    name = "orphan",
    description = "List, restore and delete the queues that a loss of the catalog has set aside.")
final class OrphanCommand extends Subcommand {
  private static final String ID = "As 'tideq orphan list' shows it.";

  @Command(description = "List them. Exit with 1 if some shard did not answer.")
  void list(@Mixin Output output) {
    var answer = tideq().admin("ListOrphans", Map.of());
    output.print(
        answer, _ -> answer.path("orphans").isEmpty() ? "No orphans were found." : table(answer));
    long unlisted = answer.path("total").asLong() - answer.path("orphans").size();
    if (unlisted > 0) output.note("There are " + unlisted + " more.");
    UserException.require(
        answer.path("silentShards").isEmpty(),
        "shards %s did not answer, and may have more. 'tideq status' says why."
            .formatted(Table.joined(answer.path("silentShards"))));
  }

  @Command(
      description = "Give one back to its tenant as a queue, with its messages.",
      footer = {
        "%nIf only a backup has its tenant, restore that first. The list shows no tenant that is newer than the orphan, since the account ID may have been another's."
      })
  void restore(
      @Parameters(paramLabel = "ID", description = ID) String id,
      @Option(names = "--name", paramLabel = "NAME", description = "If not the one that it had.")
          @Nullable String name,
      @Option(names = "--tenant", paramLabel = "NAME", description = "If the list shows none.")
          @Nullable String tenant,
      @Mixin Output output) {
    var request = new HashMap<String, Object>(Map.of("id", id));
    if (name != null) request.put("name", name);
    if (tenant != null) request.put("tenant", tenant);
    output.print(
        tideq().admin("RestoreOrphan", request),
        queue ->
            "Restored as the queue %s of account %s."
                .formatted(queue.path("name").asString(), queue.path("accountId").asString()));
    output.note(
        "It has its retention, and otherwise the settings of a new queue: no dead-letter queue, policy or tags.");
  }

  @Command(description = "Destroy one, with its messages.")
  void delete(
      @Parameters(paramLabel = "ID", description = ID) String id,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    confirmation.require("destroys the orphan and its messages", id);
    output.print(tideq().admin("DeleteOrphan", Map.of("id", id)), _ -> "Deleted " + id + ".");
  }

  private static Table table(JsonNode answer) {
    var table = new Table("ID", "TENANT", "ACCOUNT", "NAME", "KIND", "MESSAGES", "SHARDS");
    for (var orphan : answer.path("orphans"))
      table.row(
          orphan.path("id").asString(),
          orphan.path("tenant").asString("?"),
          orphan.path("accountId").asString("?"),
          orphan.path("name").asString("?"),
          orphan.path("fifo").asBoolean() ? "FIFO" : "standard",
          orphan.path("messages").asString("?"),
          Table.joined(orphan.path("shards")));
    return table;
  }
}
