package com.tidewell.tideq.simkit;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** The bulk batches that one process has sent to one peer, and that have yet to leave. */
public final class SimLink {
  /**
   * What one direction of a link carries.
   *
   * @param congestedBytes with more waiting, senders are told to hold back
   * @param fullBytes with more waiting, further batches are lost
   */
  public record Capacity(long bytesPerSecond, long congestedBytes, long fullBytes) {
    /** With the limits of a real link, on a node that has memory to spare. */
    public static Capacity of(long bytesPerSecond) {
      return new Capacity(bytesPerSecond, 4 << 20, 24 << 20);
    }
  }

  private record Batch(long bytes, Runnable leave) {}

  private static final long RETRY_MICROS = 5_000;

  private final Simulation simulation;
  private final BooleanSupplier isRead;
  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
  private Capacity capacity;
  private long waitingBytes;

  /** Nothing leaves while the peer does not read, so a paused one congests its links. */
  SimLink(Simulation simulation, Capacity capacity, BooleanSupplier isRead) {
    this.simulation = simulation;
    this.capacity = capacity;
    this.isRead = isRead;
  }

  void setCapacity(Capacity capacity) {
    this.capacity = capacity;
  }

  boolean isCongested() {
    return waitingBytes > capacity.congestedBytes;
  }

  void offer(long bytes, Runnable leave) {
    if (waitingBytes > capacity.fullBytes) return;
    waiting.add(new Batch(bytes, leave));
    waitingBytes += bytes;
    if (waiting.size() == 1) beginNext();
  }

  private void beginNext() {
    long micros = Math.ceilDiv(1_000_000 * waiting.element().bytes, capacity.bytesPerSecond);
    simulation.afterMicros(micros, this::finish);
  }

  private void finish() {
    if (!isRead.getAsBoolean()) {
      simulation.afterMicros(RETRY_MICROS, this::finish);
      return;
    }
    var batch = waiting.remove();
    waitingBytes -= batch.bytes;
    if (!waiting.isEmpty()) beginNext();
    batch.leave.run();
  }
}
