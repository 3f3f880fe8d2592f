package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.NodeConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a node's files are. */
final class NodeLocation {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "NODE_DIR",
      description = "Holds data/, and all else that the node writes.")
  private Path dir = Path.of("");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Its settings, which it only reads (default: NODE_DIR/node.yaml).")
  private @Nullable Path config;

  Path dir() {
    return dir;
  }

  Path configFile() {
    return config != null ? config : NodeConfig.existingFile(dir);
  }
}
