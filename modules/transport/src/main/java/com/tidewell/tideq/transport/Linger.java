package com.tidewell.tideq.transport;

/**
 * A node's one rule for trading latency against CPU. A turn costs a wake-up with cold caches, a
 * packet for each peer and a sync of the log, however little it carries. So threads begin turns at
 * most so often, and sleep in between, where neither packets nor other threads wake them.
 *
 * <p>A turn is as long as the calls under way make worth while, and as their latency allows.
 * Threads are kept full, so that fewer of them take turns. journal/slack-for-pauses.md has the
 * figures.
 */
final class Linger {
  /** Calls would hardly gain by shorter turns. */
  private static final double SHORT_TURN_MILLIS = 0.3;

  /** The shares of a core between which a node begins to linger. */
  private static final double CALM = 0.2;

  private static final double STEADY = 0.4;

  /**
   * Independent calls grow in number as they slow down, and so earn still longer turns. A few
   * clients that each wait for their last answer do not, and would only be held back.
   */
  private static final double TURN_MILLIS_PER_CALL = 0.02;

  /** The mean latency at which none is left to spend. Clients' p99 is then about 20 ms. */
  private static final int SPENT_MILLIS = 10;

  /**
   * A call waits for about seven turns, so they take most of what is left and never all. Nodes that
   * each steered for a fixed latency would end with one lingering for all of them.
   */
  private static final double TURN_PER_MILLI_LEFT = 0.35;

  /** Beyond this, the CPU that a longer turn saves is not worth a quick call's time. */
  private static final double LONG_TURN_MILLIS = 1.5;

  /** Calls that distance or a backlog makes slow gain little by short turns. */
  private static final double TURN_PER_MILLI_OVER = 0.06;

  private static final int LONGEST_COUNTED_MILLIS = 55;

  /**
   * Collections come in step with a node's work. Between these numbers of cores they grow common
   * enough to decide the p99, so the node keeps slack in which to absorb them.
   */
  private static final double RARE_PAUSES = 2;

  private static final double COMMON_PAUSES = 3.5;
  private static final double SLACK_MILLIS = 3;
  private static final double SLACK_LOAD = 0.15;

  private static final double FULLEST = 0.92;
  private static final double FULL_IN_HASTE = 0.6;

  /** The kernel lets a sleep run over by this much. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  /** A shorter sleep costs more than the turns that it saves. */
  private static final long SHORTEST_REST_NANOS = 100_000;

  private static final int FRAMES_OF_CALLS_PER_TURN = 2;
  private static final long LONGEST_HOLD_NANOS = 4_000_000;

  private volatile long turnNanos;
  private double cores;
  private double latencyMillis;
  private double callsUnderWay;
  private double fullLoad = FULLEST;

  /** What a call counts for in the mean, which a few that wait for a dead shard must not decide. */
  static long counted(long millis) {
    return Math.min(millis, LONGEST_COUNTED_MILLIS);
  }

  /**
   * Takes what has happened since the last call. Only one thread at a time may review.
   *
   * @param load that of all threads together
   * @param callMillis the time that the answered calls took together
   * @param haste whether to spend no latency at all
   */
  void review(double load, long calls, long callMillis, boolean haste, long sinceMillis) {
    double weight = ThreadScaler.weight(sinceMillis);
    cores += weight * (load - cores);
    latencyMillis += weight * ((double) callMillis / Math.max(1, calls) - latencyMillis);
    callsUnderWay += weight * ((double) callMillis / sinceMillis - callsUnderWay);
    // Slack cannot save the p99 of calls whose mean is beyond it.
    double slack =
        ramp(cores, RARE_PAUSES, COMMON_PAUSES)
            * ramp(latencyMillis, 2 * SPENT_MILLIS, SPENT_MILLIS);
    turnNanos = haste ? 0 : (long) (1e6 * ramp(cores, CALM, STEADY) * turnMillis(slack));
    fullLoad = haste ? FULL_IN_HASTE : FULLEST - slack * SLACK_LOAD;
  }

  private double turnMillis(double slack) {
    double leftMillis = SPENT_MILLIS - slack * SLACK_MILLIS - latencyMillis;
    double allowed =
        Math.max(
            Math.min(leftMillis * TURN_PER_MILLI_LEFT, LONG_TURN_MILLIS),
            SHORT_TURN_MILLIS + (latencyMillis - SPENT_MILLIS) * TURN_PER_MILLI_OVER);
    return Math.max(SHORT_TURN_MILLIS, Math.min(allowed, callsUnderWay * TURN_MILLIS_PER_CALL));
  }

  private static double ramp(double value, double zeroAt, double oneAt) {
    return Math.clamp((value - zeroAt) / (oneAt - zeroAt), 0, 1);
  }

  /** The load above which threads should get help. It is for the thread that reviews. */
  double fullLoad() {
    return fullLoad;
  }

  int turnMicros() {
    return (int) (turnNanos / 1_000);
  }

  /** How long to sleep after a turn that took that long. */
  long restNanos(long tookNanos) {
    long leftNanos = turnNanos - tookNanos;
    return leftNanos < SHORTEST_REST_NANOS ? 0 : leftNanos - TIMER_SLACK_NANOS;
  }

  /**
   * How long a frame that has only calls and replies waits for more, while that many do. Calls go
   * to all nodes, so in a large cluster a turn has about one for each. This keeps the packets of a
   * turn as few as in a small cluster, where nothing is held.
   */
  long holdNanos(int waitingLinks) {
    // Held frames keep a thread from waiting for input, so it must be one that sleeps.
    if (waitingLinks <= FRAMES_OF_CALLS_PER_TURN || turnNanos < 2 * SHORTEST_REST_NANOS) return 0;
    return Math.min(turnNanos * waitingLinks / FRAMES_OF_CALLS_PER_TURN, LONGEST_HOLD_NANOS);
  }
}
