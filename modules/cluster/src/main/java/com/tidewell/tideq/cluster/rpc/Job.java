package com.tidewell.tideq.cluster.rpc;

import com.google.errorprone.annotations.FormatMethod;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An operation of several steps, and the future that its caller holds. It is refused as UNAVAILABLE
 * when its time is up, whatever step it is at; later steps then do nothing.
 */
public final class Job<T> {
  /** How long a caller is held while no majority answers. */
  public static final long PATIENCE_MILLIS = CallLimits.PATIENCE_MILLIS;

  private final Loop loop;
  private final CompletableFuture<T> future;
  private final Loop.Timer timer;
  private final long startMillis;

  /** For how long after its start it may write. */
  private volatile long patienceMillis;

  private Runnable epilogue = () -> {};
  private volatile boolean inDoubt;

  /** What its caller holds until it is over. */
  final long pinnedBytes;

  private Job(Loop loop, CompletableFuture<T> future, long patienceMillis, long pinnedBytes) {
    this(loop, future, loop.clusterClock().nowMillis(), patienceMillis, pinnedBytes);
  }

  private Job(
      Loop loop,
      CompletableFuture<T> future,
      long startMillis,
      long patienceMillis,
      long pinnedBytes) {
    this.pinnedBytes = pinnedBytes;
    this.future = future;
    this.loop = loop;
    this.startMillis = startMillis;
    this.patienceMillis = patienceMillis;
    timer =
        loop.schedule(
            Math.max(0, millisLeft()),
            () -> {
              future.completeExceptionally(new RefusedException(Refusal.UNAVAILABLE));
              epilogue.run();
            });
  }

  /** Runs the first step at once. Call it on the loop. */
  public static <T> CompletableFuture<T> start(Loop loop, Consumer<Job<T>> firstStep) {
    return start(loop, PATIENCE_MILLIS, firstStep);
  }

  public static <T> CompletableFuture<T> start(
      Loop loop, long patienceMillis, Consumer<Job<T>> firstStep) {
    return new Job<T>(loop, new CompletableFuture<>(), patienceMillis, 0).begin(firstStep);
  }

  /** For a client's call, which holds memory while it waits. A {@link Lobby} may refuse it. */
  public static <T> CompletableFuture<T> startPinning(
      Loop loop, long pinnedBytes, Consumer<Job<T>> firstStep) {
    return Job.<T>completing(loop, new CompletableFuture<>(), pinnedBytes).begin(firstStep);
  }

  /** For background work whose outcome nobody waits for. */
  public static <T> Job<T> detached(Loop loop) {
    return completing(loop, new CompletableFuture<>(), 0);
  }

  /** For a caller that holds its future already. */
  public static <T> Job<T> completing(Loop loop, CompletableFuture<T> future, long pinnedBytes) {
    return new Job<>(loop, future, PATIENCE_MILLIS, pinnedBytes);
  }

  /** Some of this job's steps, which share its time. It goes on with their outcome. */
  public <P> Job<P> part(Consumer<P> succeeded, Consumer<RuntimeException> failed) {
    var outcome = new CompletableFuture<P>();
    var _ =
        outcome.whenComplete((result, failure) ->
            resume(() -> {
              if (failure instanceof RuntimeException cause) failed.accept(cause);
              else succeeded.accept(result);
            }));
    return new Job<>(loop, outcome, startMillis, patienceMillis, pinnedBytes);
  }

  /** Its writes, and the parts that begin from now on, end by that moment of the cluster clock. */
  public void limitTo(long dueMillis) {
    if (dueMillis < startMillis + patienceMillis) patienceMillis = dueMillis - startMillis;
  }

  /** By the cluster clock. */
  public long startMillis() {
    return startMillis;
  }

  public long millisLeft() {
    return millisLeftAt(loop.clusterClock().nowMillis());
  }

  /** At a moment of the cluster clock, or at its start if that is later. Safe for any thread. */
  public long millisLeftAt(long momentMillis) {
    return patienceMillis - Math.max(0, momentMillis - startMillis);
  }

  private CompletableFuture<T> begin(Consumer<Job<T>> firstStep) {
    firstStep.accept(this);
    return future;
  }

  /** Runs a step on the job's loop, unless the job is over by then. Safe for any thread. */
  public void resume(Runnable step) {
    loop.execute(() -> {
      if (!isOver()) step.run();
    });
  }

  /** Safe for any thread. */
  public boolean isOver() {
    return future.isDone();
  }

  /**
   * Whether it may still write what it has prepared. Its timer stands still on a suspended machine,
   * so this asks the cluster clock too, and ends a job that is late. Safe for any thread.
   */
  public boolean checkInTime() {
    if (!loop.clusterClock().isOlderThan(startMillis, patienceMillis)) return !isOver();
    resume(() -> refuse(Refusal.UNAVAILABLE));
    return false;
  }

  /**
   * Notes that a write may have been made though its answer never came. What the job finds after
   * that may be its own doing, so it can no longer be refused, only unanswered. Safe for any
   * thread.
   */
  public void markInDoubt() {
    inDoubt = true;
  }

  /** Sets what runs when the job ends, whichever way. */
  public void whenOver(Runnable task) {
    epilogue = task;
  }

  public void succeed(T result) {
    timer.cancel();
    if (future.complete(result)) epilogue.run();
  }

  public void refuse(Refusal refusal) {
    fail(new RefusedException(refusal));
  }

  /** Fails the job for a reason that an operator must read. */
  @FormatMethod
  public void reject(String format, Object... values) {
    fail(new RejectedException(String.format(format, values)));
  }

  public void fail(RuntimeException cause) {
    timer.cancel();
    var told = inDoubt ? new RefusedException(Refusal.UNAVAILABLE) : cause;
    if (future.completeExceptionally(told)) epilogue.run();
  }
}
