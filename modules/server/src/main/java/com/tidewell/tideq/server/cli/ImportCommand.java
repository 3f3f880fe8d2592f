package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.Crew;
import com.tidewell.tideq.server.transfer.Drain;
import com.tidewell.tideq.server.transfer.FileImport;
import com.tidewell.tideq.server.transfer.Progress;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description = "Move messages into a queue, from any SQS endpoint or a file. It can be resumed.",
    footer = {
      "%nA FIFO queue needs a group on every message.",
      "%nIn a file, a MessageId that is a decimal needs quotes. Between runs you may append lines, and mend, remove or split one that was not sent (into up to 100,000 lines and 16 MB). Any other change is refused until you delete the progress file, and then every line is imported again.",
      TransferCommand.OTHER_ENDPOINT_HELP
    })
final class ImportCommand extends TransferCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "URL|FILE",
      description = "A queue to empty, under AWS_ACCESS_KEY_ID, or a file that export wrote.")
  private String source = "";

  @Override
  void prepare(RemoteQueue own) throws IOException {
    if (!OtherEndpoint.isUrl(source)) {
      UserException.require(
          Files.isRegularFile(Path.of(source)), source + " is neither a URL nor a plain file.");
      return;
    }
    try (var other = OtherEndpoint.queueAt(source)) {
      confirmEmptying(other, queue);
    }
  }

  @Override
  Progress openProgress(RemoteQueue own) throws IOException {
    if (OtherEndpoint.isUrl(source)) {
      try (var other = OtherEndpoint.queueAt(source)) {
        return progressOfDrain(other, own.arn());
      }
    }
    String name = queue.substring(queue.lastIndexOf('/') + 1);
    return Progress.open(Path.of(source + "." + name + ".progress"));
  }

  @Override
  String noun() {
    return OtherEndpoint.isUrl(source) ? super.noun() : "line";
  }

  @Override
  RemoteQueue.Counts transfer(RemoteQueue own, Progress progress, Crew crew) throws IOException {
    if (OtherEndpoint.isUrl(source)) {
      try (var other = OtherEndpoint.queueAt(source)) {
        return Drain.toQueue(other, own, progress, crew);
      }
    }
    long skipped = FileImport.run(Path.of(source), progress, own, crew);
    if (skipped > 0)
      output.note(
          "Left out %s that %s shows as imported."
              .formatted(Terminal.counted(skipped, "line"), progress));
    return new RemoteQueue.Counts(0, 0, 0);
  }
}
