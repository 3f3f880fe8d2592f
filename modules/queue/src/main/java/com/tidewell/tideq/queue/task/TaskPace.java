package com.tidewell.tideq.queue.task;

/** Keeps a move task's batches to its rate. Times are the loop's. */
public final class TaskPace {
  private static final int MOST_PER_SECOND = 500;
  private static final long SHORTEST_BATCH_MILLIS = 100;
  private static final long LONGEST_BATCH_MILLIS = 1_000;

  private final double perSecond;
  private long takenMillis;
  private long dueMillis;

  /** For that fraction of the rate which the tenant has asked for, or of the highest if none. */
  public TaskPace(int askedPerSecond, double fraction, long nowMillis) {
    int whole = askedPerSecond <= 0 ? MOST_PER_SECOND : Math.min(askedPerSecond, MOST_PER_SECOND);
    perSecond = whole * fraction;
    takenMillis = nowMillis;
  }

  /** When the next batch may begin. */
  public long dueMillis() {
    return dueMillis;
  }

  /** A batch makes up for the time that the last one took, or slow commits would set the pace. */
  public int takeAllowance(long nowMillis) {
    long millis = Math.min(nowMillis - takenMillis, LONGEST_BATCH_MILLIS);
    takenMillis = nowMillis;
    return Math.max(leastBatch(), (int) (perSecond * millis / 1000));
  }

  /** So many messages have begun to move on the last allowance. */
  public void spent(double messages) {
    long pauseMillis = (long) (Math.min(messages, leastBatch()) * 1000 / perSecond);
    dueMillis = Math.max(dueMillis, takenMillis + pauseMillis);
  }

  private int leastBatch() {
    return (int) Math.ceil(perSecond * SHORTEST_BATCH_MILLIS / 1000);
  }
}
