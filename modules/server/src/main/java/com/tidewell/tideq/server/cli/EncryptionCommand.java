package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.server.MasterKeyFile;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "encryption",
    description = "Manage the master keys that messages are stored under.")
final class EncryptionCommand extends Subcommand {
  /** A node takes up an edited file within three seconds. */
  private static final int LOOKS = 10;

  private static final long LOOK_MILLIS = 500;

  static Path fileBeside(Path clusterFile) {
    return clusterFile.resolveSibling(MasterKeyFile.NAME);
  }

  @Command(description = "List the master keys, and the nodes that lack them.")
  void status(@Mixin Output output) {
    output.print(list(tideq()), EncryptionCommand::describe);
  }

  @Command(
      name = "new-key",
      description =
          "Add a key to master-keys, beside the cluster file and for the nodes whose directories are here.")
  void newKey(
      @Option(
              names = "--alias",
              paramLabel = "ALIAS",
              defaultValue = MasterKey.DEFAULT_ALIAS,
              description = "What queues name as their KmsMasterKeyId (${DEFAULT-VALUE}).")
          String alias,
      @Mixin Output output)
      throws IOException {
    var nodes = tideq().cluster().nodes();
    var path = fileBeside(tideq().clusterFile());
    var file = new MasterKeyFile(path);
    String id;
    try (var _ = new ClusterFileLock(tideq().clusterFile())) {
      requireWholeFile(tideq(), "Copied to them, it would make messages unreadable.");
      id = MasterKey.show(file.addNew(alias).id());
      for (var dir : dirsHere(nodes))
        new MasterKeyFile(dir.resolve(MasterKeyFile.NAME)).addAllOf(file);
    }
    output.print(
        JsonMapper.shared()
            .valueToTree(Map.of("keyId", id, "alias", alias, "file", path.toString())),
        _ ->
            "Added the key %s to %s. Back that file up, and see that every node has it. Then run:%n  tideq encryption use %s"
                .formatted(id, path, id));
  }

  @Command(description = "Encrypt new messages under that key, once every node has it.")
  void use(
      @Parameters(paramLabel = "KEY_ID") String keyId,
      @Mixin EveryNode everyNode,
      @Mixin Output output)
      throws InterruptedException {
    for (int look = 0; look < LOOKS && !isEverywhere(keyId); look++) Thread.sleep(LOOK_MILLIS);
    everyNode.run(
        tideq(),
        "UseMasterKey",
        Map.of("keyId", keyId),
        output,
        answer ->
            "%s now stands for the key %s. Keep its earlier keys while messages need them."
                .formatted(answer.path("alias").asString(), keyId));
  }

  /**
   * Call it before the file beside the cluster file is given to a node.
   *
   * @param harm what would follow if it lacked a key
   */
  static void requireWholeFile(Tideq tideq, String harm) throws IOException {
    var path = fileBeside(tideq.clusterFile());
    var held = new MasterKeyFile(path).ids();
    // The first is made from the cluster's secret, and is in no file.
    var lacked =
        list(tideq)
            .path("keys")
            .valueStream()
            .skip(1)
            .map(key -> key.path("keyId").asString())
            .filter(id -> !held.contains(id))
            .toList();
    UserException.require(
        lacked.isEmpty(),
        "%s lacks keys that the nodes have: %s. %s Add those lines from a node's master-keys, or if you are retiring them, take them off the nodes first."
            .formatted(path, String.join(", ", lacked), harm));
  }

  /** A node whose settings put its keys elsewhere gets none in its directory. */
  private static List<Path> dirsHere(List<ClusterFile.Node> nodes) throws IOException {
    var dirs = new ArrayList<Path>();
    for (var node : nodes) {
      if (node.dir() == null) continue;
      var dir = Path.of(node.dir());
      if (Files.exists(NodeConfig.file(dir))
          && YamlFiles.read(NodeConfig.file(dir), NodeConfig.class).masterKeysFile() == null)
        dirs.add(dir);
    }
    return dirs;
  }

  private static JsonNode list(Tideq tideq) {
    return tideq.admin("ListMasterKeys", Map.of());
  }

  private boolean isEverywhere(String keyId) {
    return list(tideq())
        .path("keys")
        .valueStream()
        .anyMatch(
            key -> key.path("keyId").asString().equals(keyId) && key.path("lackedBy").isEmpty());
  }

  private static String describe(JsonNode answer) {
    var table = new Table("KEY", "ALIAS", "USE", "LACKED BY NODES");
    for (var key : answer.path("keys")) {
      table.row(
          key.path("keyId").asString(),
          key.path("alias").asString(),
          key.path("inUse").asBoolean() ? "encrypts" : "only decrypts",
          key.path("lackedBy").isEmpty() ? "-" : Table.joined(key.path("lackedBy")));
    }
    var lines = new ArrayList<>(List.of(table.toString()));
    if (!answer.path("silentNodes").isEmpty())
      lines.add("These nodes did not answer: " + Table.joined(answer.path("silentNodes")));
    return String.join(System.lineSeparator(), lines);
  }
}
