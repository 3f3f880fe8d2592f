package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.DiskFile;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: writes one batch, syncs it, tells who waits, and takes all that came meanwhile as
 * the next. Since only one batch is ever unsynced on disk, any batch proves those before it synced.
 */
final class LogWriter {
  private static final long NO_ROOM_RETRY_MILLIS = 100;

  private final Loop worker;
  private final LogBuffer buffer;
  private final Segments segments;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean busy = new AtomicBoolean();
  private final LongAdder syncs = new LongAdder();
  private @Nullable DiskFile file;
  private int fileBytes;

  LogWriter(Loop worker, LogBuffer buffer, Segments segments) {
    this.worker = worker;
    this.buffer = buffer;
    this.segments = segments;
  }

  /** The listener runs on the writer's thread, so it must be brief. */
  void afterEachSync(Runnable listener) {
    listeners.add(listener);
  }

  /** Makes sure that all appended so far gets written. Safe for any thread. */
  void wake() {
    if (!busy.get() && busy.compareAndSet(false, true)) worker.execute(this::write);
  }

  long syncs() {
    return syncs.sum();
  }

  /** Only on the worker, or once it has stopped. */
  void closeFile() {
    if (file != null) file.close();
    file = null;
  }

  private void write() {
    var batch = buffer.oldestUnsynced();
    if (batch == null) {
      busy.set(false);
      if (buffer.unsyncedBytes() > 0) wake();
      return;
    }
    if (Addresses.offset(batch.start()) == 0 && !beginSegment(batch)) {
      worker.schedule(NO_ROOM_RETRY_MILLIS, this::write);
      return;
    }
    var target = Invariant.present(file, "the open segment");
    buffer.write(batch, target, fileBytes);
    // A task of its own, so that a simulated power cut can fall between the write and the sync.
    worker.execute(() -> sync(target));
  }

  private boolean beginSegment(LogBuffer.Batch first) {
    closeFile();
    file = segments.begin(Addresses.segment(first.start()), first.paddedBytes());
    if (file == null) return false;
    fileBytes = (int) file.size();
    return true;
  }

  private void sync(DiskFile target) {
    target.sync();
    syncs.increment();
    buffer.oldestIsSynced();
    listeners.forEach(Runnable::run);
    write();
  }
}
