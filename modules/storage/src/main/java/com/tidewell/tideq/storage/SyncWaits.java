package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The tasks of one loop that wait for the log to be synced up to some address. The loop is woken
 * once a sync. Those that are due run in the order in which they came.
 */
final class SyncWaits {
  private static final long NOTHING = Long.MAX_VALUE;

  private final Loop loop;
  private final LogBuffer buffer;
  private final Runnable runDue = this::runDue;
  private final LongArrayList addresses = new LongArrayList();
  private final ObjectArrayList<Runnable> tasks = new ObjectArrayList<>();

  /** The lowest address that a task waits for, unless the loop is already being woken. */
  private final AtomicLong wantedAddress = new AtomicLong(NOTHING);

  SyncWaits(Loop loop, LogBuffer buffer) {
    this.loop = loop;
    this.buffer = buffer;
  }

  void add(long address, Runnable task) {
    addresses.add(address);
    tasks.add(task);
    want(address);
  }

  /** Safe for any thread. */
  void wakeLoopIfDue() {
    if (wantedAddress.get() <= buffer.syncedAddress()
        && wantedAddress.getAndSet(NOTHING) != NOTHING) {
      loop.execute(runDue);
    }
  }

  private void want(long address) {
    if (address >= wantedAddress.get()) return;
    wantedAddress.accumulateAndGet(address, Math::min);
    wakeLoopIfDue();
  }

  private void runDue() {
    long synced = buffer.syncedAddress();
    long lowest = NOTHING;
    int earlier = tasks.size();
    int kept = 0;
    for (int i = 0; i < tasks.size(); i++) {
      long address = addresses.getLong(i);
      var task = tasks.get(i);
      // What a task adds has to wait for another turn.
      if (address <= synced && i < earlier) {
        task.run();
      } else {
        lowest = Math.min(lowest, address);
        addresses.set(kept, address);
        tasks.set(kept++, task);
      }
    }
    addresses.size(kept);
    tasks.size(kept);
    want(lowest);
  }
}
