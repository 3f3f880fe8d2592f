package com.tidewell.tideq.transport;

/**
 * A node's one rule for trading latency against CPU. A turn costs a wake-up with cold caches, a
 * packet for each peer and a sync of the log, however little it carries. So threads begin turns at
 * most so often, and sleep in between, where neither packets nor other threads wake them.
 *
 * <p>A turn is as long as the node's load makes worth while, and as its calls' latency allows. The
 * longer it is, the fuller threads may be, so that fewer of them take turns.
 */
final class Linger {
  private static final double LONGEST_TURN_MILLIS = 1.5;

  /** Calls that are slow anyway would hardly gain by shorter turns. */
  private static final double SHORT_TURN_MILLIS = 0.3;

  /** A node that uses less of a core answers at once. */
  private static final double CALM_CORES = 0.2;

  private static final double TURN_MILLIS_PER_CORE = 1.5;

  /** The mean latency at which none is left to spend. The p99 is then past 20 ms. */
  private static final int SPENT_MILLIS = 14;

  /**
   * A call waits for about seven turns, so they take most of what is left and never all. Nodes that
   * each steered for a fixed latency would end with one lingering for all of them.
   */
  private static final double TURN_PER_MILLI_LEFT = 0.25;

  /** How full threads may be with no lingering, and with turns of a millisecond or more. */
  private static final double LEAST_FULL = 0.65;

  private static final double FULLEST = 0.92;

  /** The kernel lets a sleep run over by this much. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  /** A shorter sleep costs more than the turns that it saves. */
  private static final long SHORTEST_REST_NANOS = 100_000;

  private static final int FRAMES_OF_CALLS_PER_TURN = 2;
  private static final long LONGEST_HOLD_NANOS = 4_000_000;

  private volatile long turnNanos;
  private double latencyMillis;

  /** What a call counts for in the mean, which a few that wait for a dead shard must not decide. */
  static long counted(long millis) {
    return Math.min(millis, 2 * SPENT_MILLIS);
  }

  /**
   * Only one thread at a time may call it.
   *
   * @param cores the load of all threads together
   * @param recentMillis the mean latency since the last call
   */
  void follow(double cores, double recentMillis, long sinceMillis) {
    latencyMillis += ThreadScaler.weight(sinceMillis) * (recentMillis - latencyMillis);
    double worthMillis = Math.max(0, cores - CALM_CORES) * TURN_MILLIS_PER_CORE;
    double allowedMillis =
        Math.clamp(
            (SPENT_MILLIS - latencyMillis) * TURN_PER_MILLI_LEFT,
            SHORT_TURN_MILLIS,
            LONGEST_TURN_MILLIS);
    turnNanos = (long) (1e6 * Math.min(worthMillis, allowedMillis));
  }

  /** The load above which threads should get help. */
  double fullLoad() {
    return LEAST_FULL + (FULLEST - LEAST_FULL) * Math.sqrt(Math.min(1, turnNanos / 1e6));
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
