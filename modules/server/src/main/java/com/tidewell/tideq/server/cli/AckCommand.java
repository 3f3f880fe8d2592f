package com.tidewell.tideq.server.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "ack", description = "Delete a message that was received, by its receipt.")
final class AckCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Parameters(index = "1", paramLabel = "RECEIPT")
  private String receipt = "";

  @Mixin private Output output = new Output();

  @Override
  public void run() {
    try (var session = new TenantSession(tideq())) {
      var request = session.on(queue);
      request.put("ReceiptHandle", receipt);
      output.print(session.call("DeleteMessage", request), _ -> "Deleted.");
    }
  }
}
