package com.tidewell.tideq.base;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Tasks that run one at a time, with timers, a clock and randomness. State belongs to one loop and
 * needs no locks. Loops may share a thread, and change threads between turns.
 *
 * <p>Only {@link #execute} and the clocks may be called from another thread. A task that throws
 * stops the node.
 */
public interface Loop extends Executor {
  /** A task that is waiting for its time. */
  @FunctionalInterface
  interface Timer {
    void cancel();
  }

  /**
   * A clock that never jumps, stops with its machine, and has no meaning outside this process. It
   * may stand still within a task.
   */
  long nowMillis();

  /** The process's clock for the age of calls. Only loops that hear from peers have it. */
  default ClusterClock clusterClock() {
    throw Invariant.broken("this loop hears from no peers");
  }

  /**
   * The date: the time of day that {@linkplain ClusterClock#dateMillis most nodes have}. It jumps
   * if they do, so it gives neither an order nor a duration.
   */
  default long wallMillis() {
    return clusterClock().dateMillis(machineWallMillis(), nowMillis());
  }

  /** This machine's own time of day, which may be anything. It dates the machine's files. */
  long machineWallMillis();

  @CanIgnoreReturnValue
  Timer schedule(long delayMillis, Runnable task);

  /**
   * Runs the task at the next multiple of the period, on which all loops of a node agree. Waking a
   * thread costs an idle node more than its work does, so timers that can should share a wake-up.
   */
  @CanIgnoreReturnValue
  default Timer onNextBeat(long periodMillis, Runnable task) {
    return onBeatAfter(0, periodMillis, task);
  }

  /** Runs the task at the first multiple of the period that is more than the delay away. */
  @CanIgnoreReturnValue
  default Timer onBeatAfter(long delayMillis, long periodMillis, Runnable task) {
    long sinceBeatMillis = Math.floorMod(nowMillis() + delayMillis, periodMillis);
    return schedule(delayMillis + periodMillis - sinceBeatMillis, task);
  }

  /** Runs the task once the input and tasks now waiting are done. This is how work is batched. */
  void atEndOfTurn(Runnable task);

  /**
   * Runs the task when the turn's output leaves, after the end-of-turn work of every loop that
   * shares this one's thread. It is for waking another thread, and should start no more work here.
   */
  default void afterTurn(Runnable task) {
    atEndOfTurn(task);
  }

  /**
   * Runs the task after a turn's other work, with the time that is to spare or else a fixed share.
   * It is for catch-up and cleanup. Tasks run in order, so one should take under a millisecond and
   * add the next itself.
   */
  default void inBackground(Runnable task) {
    execute(task);
  }

  /**
   * As {@link #inBackground}, for work that is urgent but brings more calls. It takes more of a
   * loop that has time to spare, and less of one whose calls wait.
   */
  default void inSpareTime(Runnable task) {
    inBackground(task);
  }

  /** Counts the lines in which calls wait for their turns. While there is one, no time is spare. */
  default void countWaitingLines(int change) {}

  /** A node's first loops do, and the rest have only clients. Safe for any thread. */
  default boolean takesShards() {
    return true;
  }

  /**
   * Whether the client connection with that {@code hashCode} belongs here. If not, it should move
   * as soon as it is idle: that is how clients follow the threads that are in use.
   */
  default boolean keepsClient(int hash) {
    return true;
  }

  /**
   * How near the node's loops are to their limit, from 0 to 1, over the last half second.
   * Background work does not count. Safe for any thread.
   */
  default double load() {
    return 0;
  }

  /** Whether that is so near that more work would wait. */
  default boolean isFull() {
    return load() >= 0.85;
  }

  /** The {@link #load} of the one thread that runs this loop. Safe for any thread. */
  default double threadLoad() {
    return load();
  }

  /**
   * For end-of-turn work: how long its thread has worked since the last turn came to that point.
   */
  default long turnMicros() {
    return 0;
  }

  /** The length beyond which a turn's own cost is spread little thinner. */
  default long fullTurnMicros() {
    return Long.MAX_VALUE;
  }

  /** The processor time that its thread has used. It jumps when the loop changes threads. */
  default long cpuMillis() {
    return 0;
  }

  /** Takes the time of a send, delete or move, by which the loop decides how long to linger. */
  default void answered(long millis) {}

  /** While it lingers, the least time from the start of one turn to that of the next. Else 0. */
  default int lingerMicros() {
    return 0;
  }

  /**
   * Runs the task about that long after the last one that was given here, or at once if that is
   * past. It is for the tasks of a disk's worker, which may block meanwhile.
   */
  default void executeApart(int micros, Runnable task) {
    execute(task);
  }

  /** Not for secrets. */
  RandomGenerator random();
}
