package com.tidewell.tideq.server.cli;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.storage.Migration;
import com.tidewell.tideq.storage.StorageSettings;
import com.tidewell.tideq.storage.local.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description =
        "Let this release run on a stopped node's data from before format 9. After that the node cannot go back.")
final class MigrateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE_DIR", description = "Holds data/.")
  private Path dir = Path.of("");

  @Override
  public Integer call() throws IOException {
    var data = NodeConfig.dataDir(dir);
    UserException.require(
        Files.isDirectory(data),
        data + " does not exist. Name the directory that holds a node's data/.");
    // The node might not be able to read what root writes.
    String owner = Files.getOwner(data).getName();
    UserException.require(
        owner.equals("root") || !System.getProperty("user.name").equals("root"),
        "%s belongs to %s, so run this as that user: sudo -u %s tideq migrate %s"
            .formatted(data, owner, owner, dir));
    System.out.println(
        migrate(dir)
            ? "Migrated %s. Once every node is migrated, start them, and run 'tideq upgrade finalize'."
                .formatted(data)
            : data + " needs no migration.");
    return 0;
  }

  /** Returns whether it needed that. It reads no settings, which a container keeps elsewhere. */
  @CanIgnoreReturnValue
  static boolean migrate(Path nodeDir) {
    try (var disk =
        LocalDisk.open(
            NodeConfig.dataDir(nodeDir), StorageSettings.of(0), Throwables::throwIfUnchecked)) {
      return Migration.run(disk);
    }
  }
}
