package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/** One loop's dealings with the writer: it wakes it once a turn, and is woken once a sync. */
final class SyncWaits {
  private static final long NOTHING = Long.MAX_VALUE;

  private record Wait(long address, Runnable task) {}

  /** Tasks that keep their order. One line never holds up another. */
  final class Line {
    private final ArrayDeque<Wait> waits = new ArrayDeque<>();
    private boolean listed;

    void whenSynced(long address, Runnable task) {
      waits.add(new Wait(address, task));
      list();
    }

    private void runDue(long synced) {
      for (int n = waits.size(); n > 0 && waits.element().address <= synced; n--) {
        waits.remove().task.run();
      }
      listed = false;
      if (!waits.isEmpty()) list();
    }

    private void list() {
      if (listed) return;
      listed = true;
      waiting.add(this);
      wantedAddress.accumulateAndGet(waits.element().address, Math::min);
      wakeLoopIfDue();
    }
  }

  private final Loop loop;
  private final LogBuffer buffer;
  private final LogWriter writer;
  private final ArrayDeque<Line> waiting = new ArrayDeque<>();

  /** The lowest address that a line waits for, unless the loop is already being woken. */
  private final AtomicLong wantedAddress = new AtomicLong(NOTHING);

  private boolean writeDue;

  SyncWaits(Loop loop, LogBuffer buffer, LogWriter writer) {
    this.loop = loop;
    this.buffer = buffer;
    this.writer = writer;
  }

  Loop loop() {
    return loop;
  }

  Line newLine() {
    return new Line();
  }

  Location append(int group, Bytes head, Bytes body) {
    var location = buffer.append(group, head, body);
    if (!writeDue) {
      writeDue = true;
      loop.atEndOfTurn(this::wakeWriter);
    }
    return location;
  }

  /** Safe for any thread. */
  void wakeLoopIfDue() {
    if (wantedAddress.get() <= buffer.syncedAddress()
        && wantedAddress.getAndSet(NOTHING) != NOTHING) {
      loop.execute(this::runDue);
    }
  }

  private void wakeWriter() {
    writeDue = false;
    writer.wake();
  }

  private void runDue() {
    long synced = buffer.syncedAddress();
    for (int n = waiting.size(); n > 0; n--) waiting.remove().runDue(synced);
  }
}
