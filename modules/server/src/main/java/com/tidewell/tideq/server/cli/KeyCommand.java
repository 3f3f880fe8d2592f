package com.tidewell.tideq.server.cli;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "key", description = "Manage tenants' access keys.")
final class KeyCommand extends Subcommand {
  @Command(description = "Give a tenant another key, and print it. A secret is shown only once.")
  void create(
      @Parameters(paramLabel = "TENANT") String tenant,
      @Option(
              names = "--rights",
              split = ",",
              paramLabel = "RIGHT",
              defaultValue = "send,receive,manage",
              description = "What it may do (${DEFAULT-VALUE}), or watch, to only look at queues.")
          List<String> rights,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Only on queues whose names start with this.")
          String prefix,
      @Option(
              names = "--env",
              description = "Print it as this command's variables, for a shell's eval.")
          boolean asVariables,
      @Mixin Output output) {
    output.print(
        tideq().admin("CreateKey", Map.of("tenant", tenant, "rights", rights, "prefix", prefix)),
        key -> asVariables ? variables(key) : issued(key));
  }

  @Command(description = "List a tenant's keys.")
  void list(@Parameters(paramLabel = "TENANT") String tenant, @Mixin Output output) {
    output.print(tideq().admin("DescribeTenant", Map.of("name", tenant)), KeyCommand::table);
  }

  @Command(description = "Print a new key with the same limits, and let the old one expire.")
  void rotate(
      @Parameters(paramLabel = "ACCESS_KEY") String accessKey,
      @Option(
              names = "--grace-seconds",
              paramLabel = "N",
              defaultValue = "3600",
              description =
                  "How long the old key goes on working (${DEFAULT-VALUE}). 0 is for a leak, and also ends the keys that it made.")
          int graceSeconds,
      @Mixin MadeKeys madeKeys,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    Function<Map<String, ?>, JsonNode> rotate =
        whole ->
            everyNode.run(
                tideq(),
                "RotateKey",
                whole,
                output,
                key -> issued(key) + MadeKeys.lineOfEnded(key));
    var request = Map.of("accessKey", accessKey, "graceSeconds", graceSeconds);
    if (graceSeconds == 0) {
      madeKeys.end(request, rotate, output);
    } else {
      var _ = rotate.apply(request);
    }
  }

  @Command(description = "Stop a key, and the keys that it made, from working, for good.")
  void revoke(
      @Parameters(paramLabel = "ACCESS_KEY") String accessKey,
      @Mixin MadeKeys madeKeys,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    madeKeys.end(
        Map.of("accessKey", accessKey, "orConfirm", 1),
        request ->
            everyNode.run(
                tideq(),
                "RevokeKey",
                request,
                output,
                key -> "Revoked " + accessKey + MadeKeys.lineOfEnded(key)),
        output);
  }

  private static String variables(JsonNode key) {
    return "export TIDEQ_ACCESS_KEY='%s' TIDEQ_SECRET_KEY='%s'"
        .formatted(key.path("accessKey").asString(), key.path("secretKey").asString());
  }

  static Table issued(JsonNode key) {
    return new Table("Account ID", key.path("accountId").asString())
        .row("Access key", key.path("accessKey").asString())
        .row("Secret key", key.path("secretKey").asString());
  }

  static Table table(JsonNode tenant) {
    var table =
        new Table("ACCESS KEY", "RIGHTS", "PREFIX", "CREATED", "EXPIRES", "LAST USED", "MADE BY");
    for (var key : tenant.path("keys")) {
      table.row(
          key.path("accessKey").asString(),
          Table.joined(key.path("rights")),
          key.path("prefix").asString(),
          time(key.path("createdSeconds")),
          key.path("active").asBoolean(true) ? time(key.path("expiresSeconds")) : "inactive",
          time(key.path("lastUsedSeconds")),
          key.path("madeBy").asString("an operator"));
    }
    return table;
  }

  static String time(JsonNode seconds) {
    return seconds.isMissingNode() ? "never" : Instant.ofEpochSecond(seconds.asLong()).toString();
  }
}
