package com.tidewell.tideq.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code tideq bench}. Nothing changes them once they are parsed. */
final class Options {
  enum Mode {
    RUN,
    FILL,
    DRAIN,
    IDLE,
    CALLS,
    TOPICS,
    COUNT
  }

  private static final int QUEUES_PER_TENANT = 20;
  private static final int MAX_THREADS = 12;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      converter = Converters.ModeName.class,
      description = {
        "run: send, receive and delete (the default).",
        "fill: only send --messages.",
        "drain: receive and delete what a fill with the same options sent.",
        "idle: hold long polls on empty queues.",
        "calls: fill, then time each kind of call.",
        "topics: publish, and receive and delete each copy.",
        "count: print the number of messages in each queue of a fill, or of the run with that --name."
      })
  Mode mode = Mode.RUN;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Messages a second, over all parts, in an open loop. Without it the loop is closed, and finds the highest rate.")
  long rate;

  @Option(
      names = "--rate-at",
      paramLabel = "TIME=N",
      split = ",",
      converter = Converters.Time.class,
      description = "Change --rate at these times after the warm-up, such as 20s=9000,80s=3000.")
  Map<Duration, Long> rateAt = new HashMap<>();

  @Option(
      names = "--max-late",
      paramLabel = "TIME",
      converter = Converters.Time.class,
      description = "Abandon a send that has not begun so long after its time (never).")
  @Nullable Duration maxLate;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Converters.Time.class,
      description = "How long to measure, such as 30s or 10m (20s).")
  Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "Stop measuring early, once this file exists.")
  @Nullable Path stopFile;

  @Option(
      names = "--changes",
      paramLabel = "FILE",
      description =
          "While a run with --rate goes on, take --rate, --window, --timeout, --max-late, --keep-idle and --faulty from this file.")
  @Nullable Path changesFile;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = Converters.Time.class,
      description = "Load before measuring starts; --rate is reached half-way (10s).")
  Duration warmup = Duration.ofSeconds(10);

  @Option(
      names = "--queues",
      paramLabel = "N",
      description = "Number of queues (${DEFAULT-VALUE}).")
  int queues = 1000;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Number of tenants (one for every 20 queues).")
  private @Nullable Integer tenants;

  @Option(
      names = "--zipf",
      paramLabel = "S",
      description = "Skew of traffic over queues; 0 is even (${DEFAULT-VALUE}).")
  double zipf = 1;

  @Option(
      names = "--width",
      paramLabel = "N",
      description =
          "Shards for the busiest queue; the next get fewer, in step with their traffic (${DEFAULT-VALUE}).")
  int width = 1;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Messages a call, 1 to 10 (${DEFAULT-VALUE}).")
  int batch = 1;

  @Option(
      names = "--body",
      paramLabel = "KIND",
      converter = Converters.KindName.class,
      description =
          "json (the default); utf8, which is JSON with text beyond ASCII; or random, which is incompressible.")
  Bodies.Kind body = Bodies.Kind.JSON;

  @Option(
      names = "--size",
      paramLabel = "BYTES",
      description =
          "Mean body size (${DEFAULT-VALUE}): from 64, or 16 for a fill or drain of random ones.")
  int sizeBytes = 4096;

  @Option(
      names = "--size-spread",
      paramLabel = "SIGMA",
      description = "Log-normal spread of sizes, up to 2 (0: all equal).")
  double sizeSpread;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes bodies, queue choices and arrival times (${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--messages",
      paramLabel = "N",
      description = "fill, drain, calls: the backlog, over all parts (${DEFAULT-VALUE}).")
  long messages = 100_000;

  @Option(
      names = "--polls",
      paramLabel = "N",
      description = "idle: long polls, over all parts (${DEFAULT-VALUE}).")
  int polls = 1000;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "calls: how often to time each call (${DEFAULT-VALUE}).")
  int samples = 200;

  @Option(
      names = "--window",
      paramLabel = "N",
      description = "Closed loop: most messages under way (2048, or 8192 in batches).")
  private @Nullable Integer window;

  @Option(
      names = "--receive-after-ack",
      description =
          "Ask for a message once its send is acknowledged, in place of a long poll that waits for it.")
  boolean receiveAfterAck;

  @Option(
      names = "--standing-polls",
      paramLabel = "N",
      description =
          "Keep this many workers, at least one a queue, in long polls for ten messages, in place of polls that follow the sends.")
  int standingPolls;

  @Option(
      names = "--attributes",
      paramLabel = "N",
      description = "Give each message this many attributes, up to 10, and ask for all attributes.")
  int attributes;

  @Option(
      names = "--fifo",
      paramLabel = "GROUPS",
      description = "Use FIFO queues, with this many message groups in each.")
  int fifoGroups;

  @Option(
      names = "--delay",
      paramLabel = "SECONDS",
      description =
          "Delay every message. A closed loop's --window must then exceed its rate times this.")
  int delaySeconds;

  @Option(
      names = "--dead-letter",
      paramLabel = "PERCENT",
      description = "Give each queue a dead-letter queue, and fail this share of the messages.")
  int deadLetterPercent;

  @Option(
      names = "--unencrypted",
      description = "Create the queues with SqsManagedSseEnabled=false.")
  boolean unencrypted;

  @Option(names = "--query", description = "Use the Query protocol in place of JSON.")
  boolean query;

  @Option(
      names = "--visibility",
      paramLabel = "SECONDS",
      description = "Visibility timeout (${DEFAULT-VALUE}).")
  int visibilitySeconds = 30;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Converters.Time.class,
      description = "When to give an attempt up and try another node (15s).")
  Duration timeout = Duration.ofSeconds(15);

  @Option(
      names = "--via",
      paramLabel = "ID",
      split = ",",
      description = "Call only these nodes (all).")
  Set<Integer> via = new HashSet<>();

  @Option(
      names = "--faulty",
      paramLabel = "ID",
      split = ",",
      description = "Count calls through these nodes apart in the timeline.")
  Set<Integer> faulty = new HashSet<>();

  @Option(
      names = "--follow-leaders",
      description = "Send a queue's calls to its leader, as deploy/haproxy.cfg does.")
  boolean followLeaders;

  /** HAProxy's rate over 50 ms falls to nothing within twice that. */
  @Option(
      names = "--leader-silence",
      paramLabel = "MS",
      description = "Follow no leader that has answered nothing for so long (${DEFAULT-VALUE}).")
  long silenceMillis = 100;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Most calls under way, each on a connection of its own (${DEFAULT-VALUE}).")
  int connections = 8192;

  @Option(
      names = "--fleet",
      paramLabel = "APPS",
      description =
          "Be about this many apps, each with 50 standing connections, whose calls take the first free one. Without it a call that finds none free dials.")
  int fleet;

  @Option(
      names = "--http2",
      paramLabel = "SOCKETS",
      description =
          "Speak HTTP/2, on this many sockets from each thread to each node. Each of --connections is then a stream.")
  int http2;

  @Option(
      names = "--keep-idle",
      paramLabel = "N",
      description = "Without --fleet, close idle connections to a node beyond this many (none).")
  int keepIdle = Integer.MAX_VALUE;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generator threads (3 for every 8 cores, up to 12).")
  int threads = Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 8, 1, MAX_THREADS);

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = Converters.PartName.class,
      description =
          "Drive only this share of the tenants; run 1/N to N/N at once. With --queues 1 they share the queue.")
  Part part = Part.WHOLE;

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description = "After set-up, wait until a time such as 2030-01-31T12:00:00Z.")
  @Nullable Instant startAt;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Names the set of tenants, whose queues are purged first (backlog for fill and drain, else bench).")
  private @Nullable String name;

  @Option(
      names = "--keys-dir",
      paramLabel = "DIR",
      description = "Where the tenants' keys are kept between runs (~/.cache/tideq).")
  Path keysDir = Path.of(System.getProperty("user.home"), ".cache", "tideq");

  @Mixin final TopicOptions topics = new TopicOptions();

  int tenants() {
    if (mode == Mode.TOPICS) return 1;
    return tenants != null ? tenants : Math.ceilDiv(queues, QUEUES_PER_TENANT);
  }

  /** Whether several generators send to and receive from one queue. */
  boolean sharesQueue() {
    return queues == 1 && part.count() > 1;
  }

  int widthOf(int rank) {
    return (int) Math.max(1, Math.round(width * Math.pow(rank + 1, -zipf)));
  }

  int window() {
    return Objects.requireNonNullElse(window, batch == 1 ? 2048 : 8192);
  }

  /** One thread's. */
  int shareOfWindow(int messages) {
    return Math.max(batch, messages / threads);
  }

  String name() {
    return Objects.requireNonNullElse(
        name, mode == Mode.FILL || mode == Mode.DRAIN || mode == Mode.COUNT ? "backlog" : "bench");
  }

  Bodies bodies() {
    return new Bodies(seed, body, sizeBytes, sizeSpread, Bodies.MAX_BYTES / batch);
  }

  /** Throws {@link IllegalArgumentException} that names the first option out of range. */
  void validate() {
    if (mode == Mode.TOPICS) {
      within("--subscribers", topics.subscribers, 1, queues);
      require(
          rate > 0
              && queues % topics.subscribers == 0
              && fifoGroups == 0
              && !query
              && body != Bodies.Kind.UTF8,
          "--mode topics needs --rate, standard --queues that --subscribers divides, JSON and a body in ASCII");
    }
    within("--rate", rate, 0, 100_000_000);
    rateAt.values().forEach(later -> within("--rate-at", later, 1, 100_000_000));
    require(
        rate > 0 || (rateAt.isEmpty() && maxLate == null && changesFile == null),
        "--rate-at, --max-late and --changes need --rate");
    within("--duration in ms", duration.toMillis(), 1, TimeUnit.HOURS.toMillis(20));
    within("--timeout in ms", timeout.toMillis(), 1, TimeUnit.MINUTES.toMillis(1));
    within("--queues", queues, 1, 10_000_000);
    within("--tenants", tenants(), sharesQueue() ? 1 : part.count(), queues);
    within("--width", width, 1, 64);
    require(
        !sharesQueue()
            || (mode == Mode.RUN && startAt != null && part.count() <= Labels.MOST_PARTS),
        "parts that share one queue need --mode run and --start-at, and number at most "
            + Labels.MOST_PARTS);
    within("--batch", batch, 1, 10);
    boolean isTimed = body != Bodies.Kind.RANDOM || (mode != Mode.FILL && mode != Mode.DRAIN);
    within(
        "--size",
        sizeBytes,
        isTimed ? Bodies.MIN_BYTES : Bodies.MIN_UNTIMED_BYTES,
        Bodies.MAX_BYTES / batch);
    within("--messages", messages, 0, 50_000_000_000L);
    within("--polls", polls, 1, 1_000_000);
    within("--samples", samples, 1, 1_000_000);
    within("--window", window(), batch, Integer.MAX_VALUE);
    within("--visibility", visibilitySeconds, 1, 43_200);
    within("--threads", threads, 1, 256);
    within("--connections", connections, 3L * threads, 1_000_000);
    within("--fleet", fleet, 0, 20_000);
    within("--http2", http2, 0, 1_000);
    require(
        fleet == 0 || (mode == Mode.RUN && standingPolls == 0),
        "--fleet needs --mode run, without --standing-polls");
    within("--keep-idle", keepIdle, 1, Integer.MAX_VALUE);
    within("--fifo", fifoGroups, 0, Integer.MAX_VALUE);
    within("--delay", delaySeconds, 0, visibilitySeconds);
    within("--dead-letter", deadLetterPercent, 0, 100);
    within("--attributes", attributes, 0, query ? 0 : 10);
    require(!query || body != Bodies.Kind.UTF8, "--query needs a body in ASCII");
    if (standingPolls != 0) {
      within("--standing-polls", standingPolls, queues, 1_000_000);
      require(
          mode == Mode.RUN && !query && deadLetterPercent == 0 && !receiveAfterAck,
          "--standing-polls needs a run without --query, --dead-letter or --receive-after-ack");
    }
    int features =
        Integer.signum(fifoGroups)
            + Integer.signum(delaySeconds)
            + Integer.signum(deadLetterPercent)
            + (query ? 1 : 0);
    require(
        features == 0 || (features == 1 && mode == Mode.RUN && batch == 1),
        "--fifo, --delay, --dead-letter and --query each need an unbatched run of their own");
    require(zipf >= 0 && zipf <= 4, "--zipf must be from 0 to 4");
    require(sizeSpread >= 0 && sizeSpread <= 2, "--size-spread must be from 0 to 2");
    require(name().matches("[a-z0-9-]{1,32}"), "--name must be 1 to 32 of a-z, 0-9 and -");
  }

  private static void within(String option, long value, long min, long max) {
    require(value >= min && value <= max, "%s must be from %,d to %,d".formatted(option, min, max));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
