package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.transfer.Crew;
import com.tidewell.tideq.server.transfer.Drain;
import com.tidewell.tideq.server.transfer.FileImport;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description = "Move messages into a queue, from any SQS endpoint or a file. It can be resumed.")
final class ImportCommand extends TransferCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "URL|FILE",
      description = "A queue to empty, under AWS_ACCESS_KEY_ID, or a file that export wrote.")
  private String source = "";

  @Option(
      names = "--progress-file",
      paramLabel = "FILE",
      description = "Where the import of a file notes how far it has come (FILE.QUEUE.progress).")
  private @Nullable Path progressFile;

  @Override
  void prepare(RemoteQueue own) throws IOException {
    if (!OtherEndpoint.isUrl(source)) return;
    try (var other = OtherEndpoint.queueAt(source)) {
      confirmEmptying(other, queue);
    }
  }

  @Override
  RemoteQueue.Counts transfer(RemoteQueue own, Crew crew) throws IOException {
    if (OtherEndpoint.isUrl(source)) {
      try (var other = OtherEndpoint.queueAt(source)) {
        Drain.toQueue(other, own, crew, output::note);
        return other.counts();
      }
    }
    String name = queue.substring(queue.lastIndexOf('/') + 1);
    var noted = progressFile != null ? progressFile : Path.of(source + "." + name + ".progress");
    long skipped = FileImport.run(Path.of(source), noted, own, crew);
    if (skipped > 0)
      output.note(
          "Left out %s that %s shows as imported."
              .formatted(Terminal.counted(skipped, "line"), noted));
    return new RemoteQueue.Counts(0, 0, 0);
  }
}
