package com.tidewell.tideq.transport;

/**
 * Keeps a busy loop on a core of its own, for as long as that shortens its waits for a core.
 *
 * <p>On a nearly full machine Linux stops searching for an idle core when it wakes a thread. Two
 * loops then often share one while another is idle, and each move costs a loop its cache. But some
 * other process may want the same core, so a seat that does not help is given up.
 */
public final class Seat {
  /** What a loop can learn from the kernel's scheduler, and ask of it, on its own thread. */
  public interface Scheduler {
    /** How long the thread has waited for a core in all, while it was ready to run. */
    long waitedNanos();

    void pin();

    void unpin();
  }

  static final long WINDOW_NANOS = 250_000_000;

  /** The loads, as shares of a core, at which a loop may sit down and must stand up. */
  private static final double BUSY = 0.45;

  private static final double CALM = 0.3;

  /** Waiting for a smaller share of the time is no reason to sit down, or to stand up. */
  private static final double HARMLESS_WAIT = 0.08;

  /** One bad window may be a collection or a compilation. */
  private static final int BAD_WINDOWS = 2;

  private static final long FIRST_ABSENCE_NANOS = 1_000_000_000;
  private static final long LONGEST_ABSENCE_NANOS = 120_000_000_000L;

  private final Scheduler scheduler;
  private boolean watching;
  private boolean seated;
  private long windowStartNanos;
  private long windowStartWaitedNanos;
  private double standingWait;
  private int badWindows;
  private long absenceNanos = FIRST_ABSENCE_NANOS;
  private long returnNanos;

  Seat(Scheduler scheduler, long nowNanos) {
    this.scheduler = scheduler;
    returnNanos = nowNanos;
  }

  /** Cheap enough for every turn. A calm loop asks the scheduler nothing. */
  void review(long nowNanos, double load) {
    if (load < (seated ? CALM : BUSY)) {
      if (seated) standUp();
      watching = false;
    } else if (!watching || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      long waitedNanos = scheduler.waitedNanos();
      if (watching)
        judge((double) (waitedNanos - windowStartWaitedNanos) / (nowNanos - windowStartNanos), nowNanos);
      watching = true;
      windowStartNanos = nowNanos;
      windowStartWaitedNanos = waitedNanos;
    }
  }

  private void judge(double wait, long nowNanos) {
    if (!seated) {
      if (wait > HARMLESS_WAIT && nowNanos - returnNanos >= 0) sitDown(wait);
    } else if (wait <= standingWait + HARMLESS_WAIT) {
      badWindows = 0;
      absenceNanos = Math.max(FIRST_ABSENCE_NANOS, absenceNanos - WINDOW_NANOS);
    } else if (++badWindows == BAD_WINDOWS) {
      standUp();
      returnNanos = nowNanos + absenceNanos;
      absenceNanos = Math.min(2 * absenceNanos, LONGEST_ABSENCE_NANOS);
    }
  }

  private void sitDown(double wait) {
    scheduler.pin();
    seated = true;
    standingWait = wait;
    badWindows = 0;
  }

  private void standUp() {
    scheduler.unpin();
    seated = false;
  }
}
