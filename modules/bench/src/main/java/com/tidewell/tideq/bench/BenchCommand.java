package com.tidewell.tideq.bench;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.client.ClusterSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** {@code tideq bench}. Its parent command must be a {@link ClusterSource}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Put load on a cluster through the public API, and check every message.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every check passed.",
      "1:A message was lost, duplicated or changed.",
      "2:Bad options.",
      "3:The benchmark could not finish."
    })
public final class BenchCommand implements Callable<Integer> {
  static final int CHECK_FAILED = 1;
  static final int UNFINISHED = 3;

  @ParentCommand private @Nullable ClusterSource parent;
  private @Nullable CommandSpec spec;
  @Mixin private final Options options = new Options();

  @Option(
      names = "--json",
      description = "Print the result as JSON. Progress goes to stderr either way.")
  private boolean json;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write a line of JSON there for each tenth of a second.")
  private @Nullable Path timelineFile;

  /** The last of a repeated option wins, so that a script's defaults can be overridden. */
  @Spec
  void attach(CommandSpec command) {
    command.parser().overwrittenOptionsAllowed(true);
    spec = command;
  }

  @Override
  public Integer call() throws IOException {
    CommandLine command = requireNonNull(spec).commandLine();
    try {
      options.validate();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command, e.getMessage(), e);
    }
    Report report;
    try (var timeline = timelineFile == null ? null : new Timeline(timelineFile);
        var session =
            new Session(options, requireNonNull(parent).cluster(), command.getErr(), timeline)) {
      report = run(session);
    } catch (BenchException e) {
      command.getErr().println("tideq bench: " + e.getMessage());
      command.getErr().flush();
      return UNFINISHED;
    }
    var lines = json ? List.of(Json.MAPPER.writeValueAsString(report)) : report.lines();
    lines.forEach(command.getOut()::println);
    command.getOut().flush();
    return report.passed() ? 0 : CHECK_FAILED;
  }

  private Report run(Session session) throws IOException {
    session.requireReachable();
    if (options.mode == Options.Mode.COUNT) return CountReport.take(session);
    Queues queues = Queues.setUp(session);
    Bodies bodies = options.bodies();
    session.awaitStart();
    return switch (options.mode) {
      case RUN, FILL, DRAIN -> new LoadRun(session, options.mode, queues, bodies).run();
      case TOPICS -> new TopicRun(session, queues, bodies).run();
      case IDLE -> new IdleRun(session, queues).run();
      case CALLS -> new CallsRun(session, queues, bodies).run();
      case COUNT -> throw new AssertionError("a count sets up no queues");
    };
  }
}
