package com.tidewell.tideq.cluster.rpc;

import com.google.errorprone.annotations.FormatMethod;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.base.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An operation of several steps, and the future that its caller holds. It is refused as UNAVAILABLE
 * when its time is up, whatever step it is at; later steps then do nothing.
 */
public final class Job<T> {
  /** How long a caller is held while no majority answers. */
  public static final long PATIENCE_MILLIS = 10_000;

  private final Loop loop;
  private final CompletableFuture<T> future;
  private final Loop.Timer timer;
  private Runnable epilogue = () -> {};

  /** What its caller holds until it is over. */
  final long pinnedBytes;

  private Job(Loop loop, CompletableFuture<T> future, long patienceMillis, long pinnedBytes) {
    this.pinnedBytes = pinnedBytes;
    this.future = future;
    this.loop = loop;
    timer =
        loop.schedule(
            patienceMillis,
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
    if (future.completeExceptionally(cause)) epilogue.run();
  }
}
