package com.tidewell.tideq.transport;

/**
 * Decides how many threads run a pool's loops. Each turn has a fixed cost, so the same work is much
 * cheaper on few busy threads than on many that are half idle. It adds threads quickly, and takes
 * them away only after a calm.
 *
 * <p>A load is the share of its time for which a thread was busy. With {@code n} threads in use,
 * loop {@code i} runs on thread {@code i % n}.
 */
final class ThreadScaler {
  private static final double OVERWORKED_ABOVE = 0.8;

  /** How far under a full load the remaining threads must stay, for one to be given up. */
  private static final double SHRINK_MARGIN = 0.1;

  /** The least that a thread's own turns cost, which goes with it. */
  private static final double SAVED_WITH_A_THREAD = 0.15;

  /** A thread this busy has work waiting, and its load no longer tells how much. */
  private static final double SATURATED = 0.93;

  /** An overworked thread stays so down to this, since messages overtake at a change of link. */
  private static final double RELIEVED_BELOW = 0.5;

  private static final long SMOOTHING_MILLIS = 400;

  /** A pause of the process looks like a long calm, and ends in a backlog. */
  private static final long LONGEST_STEP_MILLIS = 200;

  /** Longer than a full thread needs to work off the backlog of a collection. */
  private static final long BURST_MILLIS = 200;

  private static final long SHORTEST_CALM_MILLIS = 2_000;
  private static final long LONGEST_CALM_MILLIS = 16_000;

  /** If threads are needed again this soon, the next calm must be twice as long. */
  private static final long REGRET_MILLIS = 10_000;

  static final int NONE = -1;

  private final double[] loads;
  private int inUse;
  private int overworked = NONE;
  private long saturatedMillis;
  private long calmMillis;

  /** The most threads that this calm has needed. A dip at its end must not decide how many stay. */
  private int calmPeak;

  private long neededCalmMillis = SHORTEST_CALM_MILLIS;
  private long sinceChangeMillis;
  private boolean shrankLast;

  /** It begins with all, since a node that starts has its shards to recover. */
  ThreadScaler(int maxThreads) {
    loads = new double[maxThreads];
    inUse = maxThreads;
  }

  /** What a load that was measured over that time counts for in a smoothed one. */
  static double weight(long sinceMillis) {
    return (double) Math.min(sinceMillis, LONGEST_STEP_MILLIS) / SMOOTHING_MILLIS;
  }

  int inUse() {
    return inUse;
  }

  /** Over the last half second or so. */
  double load(int thread) {
    return loads[thread];
  }

  /** The thread that alone limits the node, as that of a hot shard does, or {@link #NONE}. */
  int overworked() {
    return overworked;
  }

  int busiest() {
    int found = 0;
    for (int i = 1; i < inUse; i++) if (loads[i] > loads[found]) found = i;
    return found;
  }

  int idlest() {
    int found = 0;
    for (int i = 1; i < inUse; i++) if (loads[i] < loads[found]) found = i;
    return found;
  }

  /** Takes each thread's load over the time since the last call, and the most that it may be. */
  void review(double[] recent, double fullLoad, long sinceMillis) {
    long elapsedMillis = Math.min(sinceMillis, LONGEST_STEP_MILLIS);
    double weight = weight(sinceMillis);
    double total = 0;
    double recentTotal = 0;
    for (int i = 0; i < loads.length; i++) {
      loads[i] += weight * (recent[i] - loads[i]);
      total += loads[i];
      recentTotal += recent[i];
    }
    int busiest = busiest();
    int needed = threadsFor(total, fullLoad);
    boolean calm = needed < inUse && loads[busiest] < fullLoad;
    calmPeak = calmMillis == 0 ? needed : Math.max(calmPeak, needed);
    calmMillis = calm ? calmMillis + elapsedMillis : 0;
    saturatedMillis = recentTotal > inUse * SATURATED ? saturatedMillis + elapsedMillis : 0;
    sinceChangeMillis += elapsedMillis;
    judgeOverwork(busiest, total);

    boolean sharedAndFull = loads[busiest] > SATURATED && busiest + inUse < loads.length;
    if (saturatedMillis >= BURST_MILLIS) {
      use(2 * inUse);
    } else if (total > inUse * fullLoad || sharedAndFull) {
      if (sinceChangeMillis >= SMOOTHING_MILLIS) use(inUse + 1);
    } else if (calmMillis >= neededCalmMillis) {
      use(calmPeak);
    }
  }

  /** How few could carry a load that more carry now. */
  private int threadsFor(double total, double fullLoad) {
    return Math.max(1, (int) Math.ceil((total - SAVED_WITH_A_THREAD) / (fullLoad - SHRINK_MARGIN)));
  }

  private void judgeOverwork(int busiest, double total) {
    int judged = overworked == NONE ? busiest : overworked;
    double load = loads[judged];
    double others = inUse == 1 ? 1 : (total - load) / (inUse - 1);
    boolean is =
        overworked == NONE
            ? load > OVERWORKED_ABOVE && load > 2 * others
            : load > RELIEVED_BELOW && load > others;
    overworked = is ? judged : NONE;
  }

  private void use(int wanted) {
    int count = Math.clamp(wanted, 1, loads.length);
    if (count == inUse) return;
    if (count > inUse && shrankLast) {
      neededCalmMillis =
          sinceChangeMillis < REGRET_MILLIS
              ? Math.min(2 * neededCalmMillis, LONGEST_CALM_MILLIS)
              : SHORTEST_CALM_MILLIS;
    }
    shrankLast = count < inUse;
    inUse = count;
    // A burst that outlasts its first help is no collection.
    saturatedMillis /= 2;
    calmMillis = 0;
    sinceChangeMillis = 0;
  }
}
