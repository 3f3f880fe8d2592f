package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.salvage.NodeCopy;
import com.tidewell.tideq.server.salvage.Salvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "salvage",
    description = {
      "Write the messages in copies of stopped nodes to files, as after a replica has diverged.",
      "It changes neither the copies nor the cluster, and can be run again. Exit with 1 if some messages could not be read."
    })
final class SalvageCommand extends Subcommand implements Callable<Integer>, Salvage.Commands {
  @Parameters(paramLabel = "NODE_DIR", arity = "1..*", description = "Holds node.yaml and data/.")
  private List<Path> dirs = List.of();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, with room for three times the largest copy.")
  private Path folder = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "N",
      description =
          "Its own nodes listen on loopback from here, and 1000 higher (${DEFAULT-VALUE}).")
  private int port = 19_324;

  @Option(
      names = "--stand-in-mb",
      paramLabel = "N",
      description =
          "The memory of each empty node that it starts, for about two in three of the cluster's (${DEFAULT-VALUE}).")
  private int standInMb = 1_024;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    UserException.require(port >= 1 && port <= 60_000, "--port must be from 1 to 60000");
    UserException.require(standInMb >= 256, "--stand-in-mb must be 256 or more");
    var cluster = tideq().clusterInFile();
    var _ = cluster.admin();
    var copies = new ArrayList<NodeCopy>();
    for (var dir : dirs) copies.add(NodeCopy.read(dir));
    var answer = JsonMapper.shared().createObjectNode();
    var table = new Table("NODE", "MESSAGES", "FOLDER", "STATE");
    boolean isWhole = true;
    var means = new Salvage.Means(port, standInMb, this, output::note);
    try (var salvage =
        new Salvage(cluster, folder.toFile().getCanonicalFile().toPath(), copies, means)) {
      for (var copy : copies) {
        var outcome = salvage.read(copy);
        outcome.problems().forEach(output::note);
        isWhole &= outcome.problems().isEmpty();
        int id = copy.config().id();
        var place = salvage.folderOf(copy).toString();
        table.row(
            id, outcome.messages(), place, outcome.problems().isEmpty() ? "whole" : "INCOMPLETE");
        var row = answer.withArrayProperty("copies").addObject();
        row.put("node", id).put("messages", outcome.messages()).put("folder", place);
        outcome.problems().forEach(row.putArray("problems")::add);
      }
    }
    output.print(answer, _ -> table);
    output.note(
        "The files also hold messages that the cluster still has, or has finished, and those of two copies overlap. Remove such lines, and import the rest with 'tideq import QUEUE --from FILE'.");
    return isWhole ? 0 : 1;
  }

  @Override
  public Salvage.Calls adminOf(Path clusterFile, BlockingClient client) {
    var sandbox = Tideq.on(clusterFile);
    return (action, request) -> sandbox.admin(client, action, request);
  }

  @Override
  public void backUpCatalog(Path clusterFile, Path file) throws IOException {
    var _ = CatalogCommand.save(Tideq.on(clusterFile), file, output);
  }
}
