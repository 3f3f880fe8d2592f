package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, until it is told to stop.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "NODE_DIR",
      description = "Holds node.yaml and data/.")
  private Path dir = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    var node = NodeProcess.start(dir);
    Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "stop"));
    Thread.currentThread().join();
    return 0;
  }
}
