package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The memory for the bodies that a node's moves and redrives have read. Any loop may use it.
 *
 * <p>Batches take turns. One that is sent to a shard that is down holds its memory for seconds, so
 * only half may go to batches whose target has not just answered. A batch has at least one message,
 * so each of the few that have their turn at once may overshoot by that much.
 */
public final class MoveMemory {
  private static final long MOST_BATCH_BYTES = 2 << 20;
  private static final int TURNS_AT_ONCE = 4;

  /** What one lane or task holds. It belongs to that one's loop. */
  public final class Hold {
    private long bytes;

    /** Takes memory out of turn, if there is plenty. */
    public boolean takeSpare(long wantedBytes) {
      synchronized (MoveMemory.this) {
        if (!line.isEmpty() || usedBytes + wantedBytes > limitBytes / 2) return false;
        set(wantedBytes);
        return true;
      }
    }

    /** Runs the task on the loop, once this holds {@link #batchBytes}. */
    public void awaitTurn(Loop loop, Runnable task) {
      synchronized (MoveMemory.this) {
        line.add(new Waiter(this, loop, task));
        set(0);
      }
    }

    public void set(long newBytes) {
      synchronized (MoveMemory.this) {
        usedBytes += newBytes - bytes;
        bytes = newBytes;
        giveTurns();
      }
    }
  }

  private record Waiter(Hold hold, Loop loop, Runnable task) {}

  private final long limitBytes;
  private final Queue<Waiter> line = new ArrayDeque<>();
  private final IntSet silentShards = new IntOpenHashSet();
  private long usedBytes;

  public MoveMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public Hold newHold() {
    return new Hold();
  }

  /** No message is added to a batch past this size. */
  public long batchBytes() {
    return Math.clamp(limitBytes / TURNS_AT_ONCE, 1, MOST_BATCH_BYTES);
  }

  /** Whether the node's last call to that shard for a move got no answer. */
  public synchronized boolean isSilent(int shard) {
    return silentShards.contains(shard);
  }

  synchronized void noteCall(int shard, boolean answered) {
    if (answered) silentShards.remove(shard);
    else silentShards.add(shard);
  }

  private void giveTurns() {
    while (usedBytes < limitBytes && !line.isEmpty()) {
      var next = line.remove();
      next.hold.bytes = batchBytes();
      usedBytes += batchBytes();
      next.loop.execute(next.task);
    }
  }
}
