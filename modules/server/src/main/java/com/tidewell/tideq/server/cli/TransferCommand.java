package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.Crew;
import com.tidewell.tideq.server.transfer.Doubts;
import com.tidewell.tideq.server.transfer.Progress;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** What {@code import} and {@code export} share: the crew, progress, Ctrl-C and the last word. */
abstract class TransferCommand extends Subcommand implements Callable<Integer> {
  static final String OTHER_ENDPOINT_HELP =
      "%nThe other endpoint must speak the JSON protocol of SQS. The command reads AWS_SESSION_TOKEN, AWS_REGION, AWS_CA_BUNDLE, HTTPS_PROXY, HTTP_PROXY and NO_PROXY, but no profiles. A proxy's URL begins with http://, and it must allow CONNECT. A distant endpoint needs more --workers. In a container, put --progress-file on a volume.";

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

  @Option(
      names = "--progress-file",
      paramLabel = "FILE",
      description =
          "Where it notes how far it has come (FILE.QUEUE.progress for a file's import, else in ~/.local/state/tideq).")
  private @Nullable Path progressFile;

  @Option(
      names = "--arrived",
      paramLabel = "ID|LINE|none",
      split = "\\s*[,\\s]\\s*",
      splitSynopsisLabel = ",",
      description =
          "Of the messages that a run without this option named as in doubt, those that reached the target. The rest are sent again.")
  private @Nullable Set<String> arrived;

  @Spec private @Nullable CommandSpec spec;
  @Mixin Confirmation confirmation = new Confirmation();
  @Mixin Output output = new Output();

  /** Returns what it has left in a source that is a queue. */
  abstract RemoteQueue.Counts transfer(RemoteQueue own, Progress progress, Crew crew)
      throws IOException;

  /** Opens it at its usual place. */
  abstract Progress openProgress(RemoteQueue own) throws IOException;

  /** What the user calls one message of the source. */
  String noun() {
    return "message";
  }

  @Override
  public final Integer call() throws Exception {
    UserException.require(
        workers >= 1 && workers <= MOST_WORKERS, "--workers must be from 1 to " + MOST_WORKERS);
    var crew = new Crew(workers, output::progress);
    var ended = new CompletableFuture<Void>();
    try (var session = new TenantSession(tideq());
        var own = session.remote(queue, CALL_TIMEOUT)) {
      prepare(own);
      crew.stopAtExit(ended);
      try (var progress = progressFile != null ? Progress.open(progressFile) : openProgress(own)) {
        int status = run(own, progress, crew);
        var doubts = Doubts.describe(progress, noun());
        doubts.forEach(output::note);
        if (arrived == null) Doubts.ask(progress);
        return doubts.isEmpty() ? status : 1;
      }
    } finally {
      ended.complete(null);
    }
  }

  private int run(RemoteQueue own, Progress progress, Crew crew) throws Exception {
    try {
      if (arrived != null) Doubts.settle(progress, Sets.difference(arrived, Set.of("none")));
      int status = report(transfer(own, progress, crew), crew.moved());
      if (crew.isStopping()) output.note("Interrupted. The same command goes on from here.");
      return crew.isStopping() ? 1 : status;
    } catch (UserException | IOException e) {
      // Reported here, since after Ctrl-C the process ends as soon as the command has.
      var line = Objects.requireNonNull(spec).commandLine();
      return line.getExecutionExceptionHandler()
          .handleExecutionException(e, line, line.getParseResult());
    }
  }

  /** In the user's folder for state, so that the same command finds it from any directory. */
  final Progress progressOfDrain(RemoteQueue source, String target) throws IOException {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    var folder = state.isEmpty() ? Path.of(home, ".local/state/tideq") : Path.of(state, "tideq");
    var name = Hashing.sha256().hashString(source.identity() + "\n" + target, UTF_8);
    var file = folder.resolve(name.toString().substring(0, 32) + ".progress");
    try {
      return Progress.open(file);
    } catch (FileSystemException e) {
      if (Files.exists(file)) throw e;
      output.note(
          "%s cannot be written, so a run after a crash may double messages. --progress-file names another place."
              .formatted(folder));
      return Progress.unsaved();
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
