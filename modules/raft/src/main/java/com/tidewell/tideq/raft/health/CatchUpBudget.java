package com.tidewell.tideq.raft.health;

/**
 * How much one loop gives to peers that catch up, in reads a second. The donors are the nodes that
 * do the peer's work meanwhile, and a read costs their cores the same however small its entry is.
 *
 * <p>It starts slowly, since lateness shows only once the harm is done. It then doubles every 0.3 s
 * in which the loop is on time, and falls to half of what was given when the loop is late.
 *
 * <p>A swamped node has no quick calls to protect, and only the peer can relieve it. The least is
 * less than its log grows by, so it gives far more, for as long as a return takes.
 */
public final class CatchUpBudget {
  /** About 3% of a core. */
  private static final double LEAST_READS_PER_MILLI = 2;

  private static final double TIGHT_READS_PER_MILLI = 8;
  private static final double RELIEF_READS_PER_MILLI = 20;

  /** A catch-up that takes longer is a rebuild, from which no relief will come soon. */
  private static final int RELIEF_TICKS = 300;

  private static final double MOST_READS_PER_MILLI = 2_000;
  private static final double GROWTH_PER_TICK = 1.25;
  private static final int BYTES_PER_READ = 16 << 10;

  /** Even a small step takes two threads' turns, a write and an answer. */
  private static final int LEAST_READS_PER_STEP = 64;

  /** Even a loop that has time to spare is a turn late. */
  private static final long USUAL_LATE_MILLIS = 4;

  /** After so many ticks with nothing to give, the next catch-up starts slowly again. */
  private static final int IDLE_TICKS = 20;

  private final long tickMillis;
  private double readsPerMilli = LEAST_READS_PER_MILLI;

  /** When all that has been given is paid for. */
  private double paidMillis = Double.NEGATIVE_INFINITY;

  private long readsInTick;
  private int idleTicks = IDLE_TICKS;

  /** How long the present catch-up has taken. */
  private long givingTicks;

  CatchUpBudget(long tickMillis) {
    this.tickMillis = tickMillis;
  }

  /** How long the next step must wait. */
  public long restMillis(long nowMillis) {
    return (long) Math.max(0, paidMillis - nowMillis);
  }

  /** Whether the loop has yet to show that it has time to spare. */
  public boolean isTight() {
    return readsPerMilli < TIGHT_READS_PER_MILLI;
  }

  /** More than these at a time would keep the readers on the core for long. */
  public int readsAhead() {
    return (int) (readsPerMilli * tickMillis);
  }

  /** A tick's worth can be saved up or overdrawn, since only ticks may wake the sender. */
  public void spend(long entries, long bytes, long nowMillis) {
    long reads = Math.max(LEAST_READS_PER_STEP, entries + bytes / BYTES_PER_READ);
    readsInTick += reads;
    double fromMillis = Math.max(paidMillis, (double) (nowMillis - tickMillis));
    paidMillis = Math.min(fromMillis + reads / readsPerMilli, (double) (nowMillis + tickMillis));
  }

  void tick(long lateMillis) {
    idleTicks = readsInTick == 0 ? Math.min(idleTicks + 1, IDLE_TICKS) : 0;
    givingTicks = idleTicks == IDLE_TICKS ? 0 : givingTicks + 1;
    double next = readsPerMilli;
    if (idleTicks == IDLE_TICKS) next = 0;
    else if (lateMillis > USUAL_LATE_MILLIS)
      next = Math.min(next, (double) readsInTick / tickMillis) / 2;
    else next *= GROWTH_PER_TICK;
    readsPerMilli = Math.clamp(next, LEAST_READS_PER_MILLI, MOST_READS_PER_MILLI);
    readsInTick = 0;
  }

  /** Call it after each tick at which the node is swamped. */
  void seekRelief() {
    if (givingTicks < RELIEF_TICKS) readsPerMilli = Math.max(readsPerMilli, RELIEF_READS_PER_MILLI);
  }
}
