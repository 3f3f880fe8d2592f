package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "queue", description = "Look at queues.")
final class QueueCommand extends Subcommand {
  @Command(description = "Name the shards that hold a queue.")
  void info(@Parameters(paramLabel = "TENANT/NAME") String queue, @Mixin Output output) {
    int slash = queue.indexOf('/');
    UserException.require(slash > 0, "name the queue as TENANT/NAME, such as acme/invoices");
    var request = Map.of("tenant", queue.substring(0, slash), "name", queue.substring(slash + 1));
    output.print(
        tideq().admin("QueueInfo", request), info -> new Table("Shards", info.path("shards")));
  }
}
