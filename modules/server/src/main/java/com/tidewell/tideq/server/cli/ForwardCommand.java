package com.tidewell.tideq.server.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.forward.Forwarder;
import com.tidewell.tideq.server.forward.HttpHandler;
import com.tidewell.tideq.server.forward.HttpLine;
import com.tidewell.tideq.server.transfer.Crew;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "forward",
    description = "Post a queue's messages to a handler, as Lambda's SQS events, until stopped.",
    footer = {
      "%nA handler may still be working on a batch that has timed out. The command waits out an outage of the cluster, and exits if its key or its queue is gone."
    })
final class ForwardCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "QUEUE")
  private String queue = "";

  @Option(names = "--to", required = true, paramLabel = "URL", description = "The handler.")
  private URI url = URI.create("");

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many batches the handler gets at once (${DEFAULT-VALUE}).")
  private int workers = 1;

  @Option(
      names = "--batch-size",
      paramLabel = "N",
      description = "The most messages in an event (${DEFAULT-VALUE}).")
  private int batchSize = 10;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      description = "A batch fails if the handler takes longer (${DEFAULT-VALUE}).")
  private int timeoutSeconds = 900;

  @Option(
      names = "--visibility-seconds",
      paramLabel = "N",
      description =
          "Hide a batch for this long at a time, so that it returns if this command dies (${DEFAULT-VALUE}).")
  private int visibilitySeconds = 90;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    UserException.require(
        url.getHost() != null
            && List.of("http", "https")
                .contains(String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT)),
        "--to must look like http://localhost:8080/path, with no _ in its host");
    if (url.getPort() != -1) requireRange("the port in --to", url.getPort(), 1, 65_535);
    // The HTTP client would drop them, and every batch would fail.
    UserException.require(url.getUserInfo() == null, "--to cannot hold a user or a password");
    requireRange("--workers", workers, 1, 256);
    requireRange("--batch-size", batchSize, 1, 10);
    // A message cannot stay hidden for over 12 hours.
    requireRange("--timeout-seconds", timeoutSeconds, 1, 36_000);
    requireRange("--visibility-seconds", visibilitySeconds, 3, 3_600);
    var crew = new Crew(workers, output::progress);
    var ended = new CompletableFuture<Void>();
    try (var session = new TenantSession(tideq());
        var source = awaitLine(session);
        var handler = new HttpHandler(url, Duration.ofSeconds(timeoutSeconds))) {
      crew.stopAtExit(ended);
      var forwarder = new Forwarder(source, handler, batchSize, visibilitySeconds, output::note);
      output.note("Forwarding %s to %s.".formatted(source.url(), url));
      forwarder.run(crew);
      output.print(
          JsonMapper.shared()
              .createObjectNode()
              .put("Handled", forwarder.done())
              .put("Failed", forwarder.failed()),
          _ ->
              "Handled %s, with %s."
                  .formatted(
                      Terminal.counted(forwarder.done(), "message"),
                      Terminal.counted(forwarder.failed(), "failure")));
      return 0;
    } finally {
      ended.complete(null);
    }
  }

  /** It waits out a quota or a failover, but not an endpoint that may be mistyped. */
  private HttpLine awaitLine(TenantSession session) {
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        return session.line(queue);
      } catch (CallFailedException e) {
        if (!(e.outcome() instanceof Outcome.Answered answer) || !answer.isRetryable()) throw e;
        if (isFirst) output.note(e.getMessage() + " Waiting for it.");
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
    }
  }

  private static void requireRange(String option, int value, int least, int most) {
    UserException.require(
        value >= least && value <= most, "%s must be from %d to %d".formatted(option, least, most));
  }
}
