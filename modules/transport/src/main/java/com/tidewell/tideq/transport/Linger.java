package com.tidewell.tideq.transport;

/**
 * A node's one rule for trading latency against CPU. A turn costs a wake-up with cold caches, a
 * packet for each peer and a sync of the log, however little it carries. So threads begin turns at
 * most so often, and sleep in between, where neither packets nor other threads wake them.
 *
 * <p>A turn is as long as the calls under way make worth while, up to a fixed length. Slow calls
 * never shorten it, since that would spend CPU just when it is short. journal/a-steady-cost.md has
 * the figures.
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

  /** A call waits for about seven turns. Longer ones save little more, and its p99 passes 20 ms. */
  private static final double USUAL_TURN_MILLIS = 1.1;

  /** Calls that distance or a backlog makes slow gain little by short turns. */
  private static final double TURN_PER_MILLI_OF_LATENCY = 0.055;

  private static final int LONGEST_COUNTED_MILLIS = 55;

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
    double longestMillis = Math.max(USUAL_TURN_MILLIS, latencyMillis * TURN_PER_MILLI_OF_LATENCY);
    double millis =
        Math.clamp(callsUnderWay * TURN_MILLIS_PER_CALL, SHORT_TURN_MILLIS, longestMillis);
    double share = Math.clamp((cores - CALM) / (STEADY - CALM), 0, 1);
    turnNanos = haste ? 0 : (long) (1e6 * share * millis);
  }

  int turnMicros() {
    return (int) (turnNanos / 1_000);
  }

  /**
   * How long to sleep after a turn that took that long. One that is only for clients sends no frame
   * and asks for no sync, so it is cheap enough to come twice as often.
   */
  long restNanos(long tookNanos, boolean isForShards) {
    long leftNanos = (isForShards ? turnNanos : turnNanos / 2) - tookNanos;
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
