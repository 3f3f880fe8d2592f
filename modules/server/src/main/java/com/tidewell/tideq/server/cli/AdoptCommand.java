package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.DataOwnership;
import com.tidewell.tideq.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "adopt",
    description = "Mark a stopped node's data as its own, if the node cannot tell whose it is.")
final class AdoptCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE_DIR", description = "Holds node.yaml and data/.")
  private Path dir = Path.of("");

  @Mixin private Confirmation confirmation = new Confirmation();

  @Override
  public Integer call() throws IOException {
    int id = NodeConfig.read(dir).id();
    var data = NodeConfig.dataDir(dir);
    DataOwnership.adopt(
        dir,
        () ->
            confirmation.require(
                "takes %s for the data of node %d. If another node wrote it, acknowledged messages can be lost"
                    .formatted(data, id),
                Integer.toString(id)));
    System.out.println(data + " belongs to node " + id + ".");
    return 0;
  }
}
