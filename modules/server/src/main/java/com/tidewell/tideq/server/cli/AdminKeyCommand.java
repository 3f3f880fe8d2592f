package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "admin-key", description = "Manage the key that signs operators' commands.")
final class AdminKeyCommand extends Subcommand {
  /** Its steps are safe to repeat, and one that stops half way leaves a leaked key valid. */
  static final List<String> ROTATION = List.of("CreateAdminKey", "ExpireOtherAdminKeys");

  /** Outlasts two nodes that each wait in vain for a majority. */
  static final Duration PATIENCE = Duration.ofSeconds(25);

  @Command(description = "List the admin keys, without their secrets.")
  void list(@Mixin Output output) {
    output.print(tideq().admin("ListAdminKeys", Map.of()), AdminKeyCommand::table);
  }

  @Command(description = "Write a cluster file with a new admin key that can do less.")
  void create(
      @Parameters(paramLabel = "FILE", description = "The new file, for --cluster.") Path file,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              required = true,
              description = "watch, backup or tenants.")
          String role,
      @Mixin Output output)
      throws IOException {
    UserException.require(
        !role.equals("all"), "the role all is that of this cluster file's own key");
    UserException.require(!Files.exists(file), file + " exists already");
    var folder = file.toAbsolutePath().resolveSibling("");
    UserException.require(Files.isWritable(folder), folder + " is no folder that you can write to");
    var issued = UpgradedNodes.of(tideq()).admin("CreateAdminKey", Map.of("role", role)).asObject();
    var key =
        new Credentials(issued.path("accessKey").asString(), issued.remove("secretKey").asString());
    var cluster = tideq().cluster();
    new ClusterFile(
            null,
            null,
            null,
            key.accessKey(),
            key.secretKey(),
            null,
            cluster.caCertificate(),
            cluster.nodes())
        .write(file);
    output.print(issued, _ -> "%s holds the key %s.".formatted(file, key.accessKey()));
  }

  @Command(description = "End an admin key that can do less. The others end by a rotation.")
  void revoke(
      @Parameters(paramLabel = "ACCESS_KEY") String accessKey,
      @Mixin EveryNode everyNode,
      @Mixin Output output) {
    everyNode.run(
        tideq(), "RevokeAdminKey", Map.of("accessKey", accessKey), output, AdminKeyCommand::table);
  }

  @Command(
      description = "Put a new admin key in the cluster file, and let all others expire.",
      footer = {
        "%nIf it is interrupted, run it again. The file keeps the last four keys, in case the survivor of a loss has missed a rotation."
      })
  void rotate(
      @Option(
              names = "--grace-seconds",
              paramLabel = "N",
              defaultValue = "3600",
              description = "How long the others go on working (${DEFAULT-VALUE}).")
          int graceSeconds,
      @Mixin EveryNode everyNode,
      @Mixin Output output)
      throws IOException {
    UserException.require(graceSeconds >= 0, "--grace-seconds must be 0 or more");
    var _ = tideq().cluster().admin();
    // Held to the end, or another rotation's key could be stored just as this one lets it expire.
    try (var file = new ClusterFileLock(tideq().clusterFile())) {
      var issued = tideq().admin("CreateAdminKey", Map.of());
      var key =
          new Credentials(issued.path("accessKey").asString(), issued.path("secretKey").asString());
      file.update(cluster -> cluster.withAdmin(key));
      everyNode.run(
          tideq(),
          "ExpireOtherAdminKeys",
          Map.of("graceSeconds", graceSeconds),
          output,
          keys ->
              "%s%nOnly %s holds the new key: back it up. The metrics token has changed too."
                  .formatted(table(keys), tideq().clusterFile()));
    }
  }

  private static Table table(JsonNode answer) {
    var table = new Table("ACCESS KEY", "CREATED", "EXPIRES", "ROLE");
    for (var key : answer.path("keys")) {
      String id = key.path("accessKey").asString();
      table.row(
          id,
          id.equals(answer.path("foundingKey").asString())
              ? "with the cluster"
              : KeyCommand.time(key.path("createdSeconds")),
          KeyCommand.time(key.path("expiresSeconds")),
          key.path("role").asString("all"));
    }
    return table;
  }
}
