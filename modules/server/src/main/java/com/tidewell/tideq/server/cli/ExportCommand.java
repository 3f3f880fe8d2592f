package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.Crew;
import com.tidewell.tideq.server.transfer.Drain;
import com.tidewell.tideq.server.transfer.Progress;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Move a queue's messages out, to any SQS endpoint or a file. It can be resumed.",
    footer = {
      "%nIt changes nothing in a file that has a line which is no message, except for a half-written last one of its own. It stops if the file is moved, replaced or emptied.",
      TransferCommand.OTHER_ENDPOINT_HELP
    })
final class ExportCommand extends TransferCommand {
  /** An ARN, a mistyped URL, HOST:PORT/PATH or DOMAIN/ACCOUNT/NAME. */
  private static final Pattern QUEUE_WITHOUT_SCHEME =
      Pattern.compile(
          "arn:.*|https?:.*|([\\w.-]+|\\[[^/]+\\]):\\d+/.*|(localhost|[\\w-]+(\\.[\\w-]+)+)/\\d{12}/[\\w-]+(\\.fifo)?/?");

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL|FILE",
      description = "A queue to send to, under AWS_ACCESS_KEY_ID, or a file to append to.")
  private String destination = "";

  @Override
  void prepare(RemoteQueue own) throws IOException {
    UserException.require(
        OtherEndpoint.isUrl(destination) || !QUEUE_WITHOUT_SCHEME.matcher(destination).matches(),
        destination
            + " looks like a queue. Give its URL, with http:// or https://. For a file of that name, put ./ before it.");
    UserException.require(
        !destination.equals("-") && !destination.startsWith("~/"),
        "--to takes neither - for standard output nor ~ for your home. Give the file's path. For a file of that name, put ./ before it.");
    if (!OtherEndpoint.isUrl(destination)) requireNotPrintedTo(Path.of(destination));
    confirmEmptying(
        own, OtherEndpoint.isUrl(destination) ? destination : "the file " + destination);
  }

  private static void requireNotPrintedTo(Path file) throws IOException {
    for (var stream : List.of(Path.of("/dev/stdout"), Path.of("/dev/stderr")))
      UserException.require(
          !(Files.exists(file) && Files.exists(stream) && Files.isSameFile(file, stream)),
          file + " also takes what this command prints. Give the messages a file of their own.");
  }

  @Override
  Progress openProgress(RemoteQueue own) throws IOException {
    if (!OtherEndpoint.isUrl(destination))
      return progressOfDrain(own, Path.of(destination).toAbsolutePath().normalize().toString());
    try (var other = OtherEndpoint.queueAt(destination)) {
      return progressOfDrain(own, other.arn());
    }
  }

  @Override
  RemoteQueue.Counts transfer(RemoteQueue own, Progress progress, Crew crew) throws IOException {
    if (OtherEndpoint.isUrl(destination)) {
      try (var other = OtherEndpoint.queueAt(destination)) {
        return Drain.toQueue(own, other, progress, crew);
      }
    }
    return Drain.toFile(own, Path.of(destination), progress, crew);
  }
}
