package com.tidewell.tideq.server.cli;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.storage.Migration;
import com.tidewell.tideq.storage.StorageSettings;
import com.tidewell.tideq.storage.local.LocalDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description =
        "Let this release run on a stopped node's data from before format 8. After that the node cannot go back.")
final class MigrateCommand implements Runnable {
  @Parameters(paramLabel = "NODE_DIR", description = "Holds data/.")
  private Path dir = Path.of("");

  @Override
  public void run() {
    var data = NodeConfig.dataDir(dir);
    UserException.require(
        Files.isDirectory(data),
        data + " does not exist. Name the directory that holds a node's data/.");
    System.out.println(
        migrate(dir)
            ? "Migrated %s. Once every node is migrated, start them, and run 'tideq upgrade finalize'."
                .formatted(data)
            : data + " needs no migration.");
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
