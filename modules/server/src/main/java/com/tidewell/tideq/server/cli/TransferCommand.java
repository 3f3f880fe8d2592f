package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.Crew;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** What {@code import} and {@code export} share: the crew, progress, Ctrl-C and the last word. */
abstract class TransferCommand extends Subcommand implements Callable<Integer> {
  /** Longer than a node holds a call, and short enough to retry before a message comes again. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(12);

  private static final int MOST_WORKERS = 256;

  @Parameters(paramLabel = "QUEUE")
  String queue = "";

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many batches are under way at once (${DEFAULT-VALUE}).")
  private int workers = 32;

  @Mixin Confirmation confirmation = new Confirmation();
  @Mixin Output output = new Output();

  /** Returns what it has left in a source that is a queue. */
  abstract RemoteQueue.Counts transfer(RemoteQueue own, Crew crew) throws IOException;

  @Override
  public final Integer call() throws IOException {
    UserException.require(
        workers >= 1 && workers <= MOST_WORKERS, "--workers must be from 1 to " + MOST_WORKERS);
    var crew = new Crew(workers, output::progress);
    var ended = new CompletableFuture<Void>();
    Runnable finishBatches =
        () -> {
          crew.stop();
          ended.join();
        };
    try (var session = new TenantSession(tideq());
        var own = session.remote(queue, CALL_TIMEOUT)) {
      prepare(own);
      Runtime.getRuntime().addShutdownHook(new Thread(finishBatches));
      int status = report(transfer(own, crew), crew.moved());
      if (crew.isStopping()) output.note("Interrupted. The same command goes on from here.");
      return crew.isStopping() ? 1 : status;
    } finally {
      ended.complete(null);
    }
  }

  /** Asks its questions, which Ctrl-C must still be able to end. */
  abstract void prepare(RemoteQueue own) throws IOException;

  final void confirmEmptying(RemoteQueue source, String destination) {
    long total = source.counts().total();

    confirmation.require(
        "moves about %s out of %s, into %s"
            .formatted(Terminal.counted(total, "message"), source.url(), destination),
        queue);
  }

  private int report(RemoteQueue.Counts left, long moved) {
    var answer =
        JsonMapper.shared().createObjectNode().put("Moved", moved).put("Left", left.total());
    output.print(answer, _ -> "Moved " + Terminal.counted(moved, "message") + ".");
    if (left.total() == 0) return 0;
    output.note(
        "The source still has about %d visible, %d in flight and %d delayed. Run this again for those."
            .formatted(left.visible(), left.inFlight(), left.delayed()));
    return 1;
  }
}
