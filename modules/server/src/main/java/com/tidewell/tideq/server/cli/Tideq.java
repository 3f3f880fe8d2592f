package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.bench.BenchCommand;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.ClusterSource;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.databind.JsonNode;

/** The root command, which knows the cluster that its subcommands talk to. */
@Command(
    name = "tideq",
    description = "A replicated, SQS-compatible message queue.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "tideq 0.4.1",
    subcommands = {
      DevCommand.class,
      InitCommand.class,
      NodeCommand.class,
      FormatCommand.class,
      JoinCommand.class,
      StatusCommand.class,
      TenantCommand.class,
      KeyCommand.class,
      RoleCommand.class,
      UsageCommand.class,
      AdminKeyCommand.class,
      CertificatesCommand.class,
      EncryptionCommand.class,
      QuotaCommand.class,
      QueueCommand.class,
      TopicCommand.class,
      SendCommand.class,
      PublishCommand.class,
      ReceiveCommand.class,
      AckCommand.class,
      PeekCommand.class,
      SearchCommand.class,
      RemoveCommand.class,
      RedriveCommand.class,
      ForwardCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      EnvCommand.class,
      NodesCommand.class,
      ShardCommand.class,
      CatalogCommand.class,
      BackupCommand.class,
      OrphanCommand.class,
      UpgradeCommand.class,
      MigrateCommand.class,
      InspectCommand.class,
      SalvageCommand.class,
      AdoptCommand.class,
      MetricsTokenCommand.class,
      BenchCommand.class,
      CompletionCommand.class,
      HelpCommand.class
    })
public final class Tideq implements ClusterSource {
  static final String DEFAULT_DIR = ".tideq";
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private static final Pattern INHERITED_OPTION =
      Pattern.compile("(-h|--help|-V|--version|--cluster)(=.*)?");

  /** What Netty puts before the system's own words for a socket's error. */
  private static final Pattern SYSTEM_CALL =
      Pattern.compile("\\w+\\(\\.\\.\\) failed( with error\\(-?\\d+\\))?: ");

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description =
          "The cluster's cluster.json, or its directory (default: $$TIDEQ_CLUSTER, else "
              + DEFAULT_DIR
              + "/cluster.json).")
  private @Nullable Path clusterOption;

  private final AdminKeyChoice adminKeys = new AdminKeyChoice();

  public static void main(String[] args) {
    // To read every command's options would hold a node's start up by half a second.
    if (args.length > 1 && Arrays.stream(args).noneMatch(INHERITED_OPTION.asMatchPredicate())) {
      if (args[0].equals("node")) System.exit(executeAlone(new NodeCommand(), args));
      if (args[0].equals("dev")) System.exit(executeAlone(new DevCommand(), args));
    }
    System.exit(commandLine().execute(args));
  }

  private static int executeAlone(Object subcommand, String[] args) {
    return commandLine(subcommand)
        .setCommandName("tideq " + args[0])
        .execute(Arrays.copyOfRange(args, 1, args.length));
  }

  /** As under {@code --cluster}. */
  static Tideq on(Path clusterFile) {
    var tideq = new Tideq();
    tideq.clusterOption = clusterFile;
    return tideq;
  }

  static CommandLine commandLine() {
    return commandLine(new Tideq());
  }

  private static CommandLine commandLine(Object command) {
    return new CommandLine(command)
        // A message's body may start with @, and must not be taken for a file of arguments.
        .setExpandAtFiles(false)
        // Nor may one that starts with -h be taken for a call for help, which succeeds.
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Tideq::runAsGiven)
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setParameterExceptionHandler(Tideq::reportMisuse)
        .setExecutionExceptionHandler(Tideq::report);
  }

  /** Refused if {@code TIDEQ_ENDPOINT} may be of another cluster: either could be the one meant. */
  @Override
  public ClusterFile cluster() {
    var cluster = clusterInFile();
    var named = TenantSession.endpointFromEnvironment(this).orElse(null);
    UserException.require(
        named == null
            || Stream.concat(cluster.endpoints().stream(), publicUrl().stream())
                .anyMatch(own -> Endpoints.areSame(own, named)),
        "this command acts on the cluster of %s, which does not list TIDEQ_ENDPOINT's %s. Unset that, or name the cluster's file with --cluster."
            .formatted(clusterFile(), named));
    return cluster;
  }

  /** Known only where {@code founding.yaml} lies beside the cluster file. */
  Optional<URI> publicUrl() {
    if (!Files.isReadable(Founding.fileBeside(clusterFile()))) return Optional.empty();
    try {
      return Optional.ofNullable(Founding.readBeside(clusterFile()).publicUrl())
          .map(Endpoints::parse);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Whatever {@code TIDEQ_ENDPOINT} says. */
  ClusterFile clusterInFile() {
    UserException.require(
        Files.exists(clusterFile()),
        clusterFile()
            + " does not exist. Start a cluster with 'tideq dev', or name one with --cluster.");
    try {
      return ClusterFile.read(clusterFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  Path clusterFile() {
    String usual = System.getenv().getOrDefault("TIDEQ_CLUSTER", DEFAULT_DIR + "/cluster.json");
    var place = clusterOption != null ? clusterOption : Path.of(usual);
    return Files.isDirectory(place) ? place.resolve("cluster.json") : place;
  }

  boolean hasClusterOption() {
    return clusterOption != null;
  }

  void update(UnaryOperator<ClusterFile> change) throws IOException {
    ClusterFileLock.update(clusterFile(), change);
  }

  /** The one that the nodes know, or the newest if none answers. */
  Credentials adminKey() {
    var cluster = cluster();
    try (var client = new BlockingClient(cluster)) {
      return adminKeys.choose(cluster, client, "NodeInfo");
    }
  }

  JsonNode admin(String action, Object request) {
    return admin(action, request, Call.DEFAULT_TIMEOUT);
  }

  JsonNode admin(String action, Object request, Duration timeout) {
    var cluster = cluster();
    try (var client = new BlockingClient(cluster.endpoints(), cluster.trust(), timeout)) {
      return admin(client, action, request);
    }
  }

  JsonNode admin(BlockingClient client, String action, Object request) {
    var key = adminKeys.choose(cluster(), client, action);
    return AdminKeyCommand.ROTATION.contains(action)
        ? client.insist(key, Actions.admin(action), request, AdminKeyCommand.PATIENCE, () -> {})
        : client.call(key, Actions.admin(action), request);
  }

  /**
   * Success means that the arguments were used as given. The JVM silently replaces what the locale
   * cannot decode, and a message's body may read like a call for help.
   */
  private static int runAsGiven(CommandLine.ParseResult parsed) {
    if (parsed.originalArgs().stream().anyMatch(word -> word.indexOf(REPLACEMENT_CHARACTER) >= 0))
      throw new CommandLine.ExecutionException(
          parsed.commandSpec().commandLine(),
          "undecodable",
          new UserException(
              "the locale cannot decode an argument. Set LC_ALL=C.UTF-8. A body can also come on standard input."));
    var last = parsed.asCommandLineList().getLast();
    if (parsed.commandSpec().userObject() instanceof Tideq tideq
        && tideq.hasClusterOption()
        && last.getMixins().values().stream().anyMatch(ClusterOptions.class::isInstance))
      throw new CommandLine.ParameterException(
          last, "this command takes the cluster's directory as --dir, not --cluster.");
    int status = new CommandLine.RunLast().execute(parsed);
    if ((last.isUsageHelpRequested() || last.isVersionHelpRequested())
        && !last.getParseResult().matchedPositionals().isEmpty())
      throw new CommandLine.ParameterException(
          last, "nothing was done. If an argument was taken for an option, put -- before it.");
    return status;
  }

  private static int reportMisuse(CommandLine.ParameterException misuse, String[] arguments) {
    var command = misuse.getCommandLine();
    if (String.valueOf(misuse.getMessage()).equals("Missing required subcommand")) {
      command.usage(command.getErr());
      return CommandLine.ExitCode.USAGE;
    }
    command.getErr().println(Terminal.safe("tideq: " + misuse.getMessage()));
    if (misuse instanceof UnmatchedArgumentException unmatched) {
      if (unmatched.getUnmatched().contains("--json") && !command.getSubcommands().isEmpty())
        command.getErr().println("Put --json after the command.");
      else unmatched.printSuggestions(command.getErr());
    }
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  /** Expected failures get one line. Anything else is a bug, and keeps its stack trace. */
  private static int report(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    var message =
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> "no permission to use " + e.getFile();
          case CallFailedException e -> Advice.on(e, command.getCommandSpec());
          case UserException _,
              Endpoints.InvalidException _,
              IOException _,
              UncheckedIOException _,
              IllegalStateException _ ->
              failure.getMessage();
          default -> throw failure;
        };
    command
        .getErr()
        .println(
            Terminal.safe("tideq: " + SYSTEM_CALL.matcher(String.valueOf(message)).replaceAll("")));
    return 1;
  }
}
