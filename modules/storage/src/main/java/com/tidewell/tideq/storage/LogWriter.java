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

  private final Loop worker;
  private final LogBuffer buffer;
  private final Segments segments;
  private final Room room;
  private final StorageSettings settings;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean busy = new AtomicBoolean();
  private final LongAdder syncs = new LongAdder();
  private @Nullable DiskFile file;
  private long fileSegment = -1;
  private int fileBytes;

  LogWriter(Loop worker, LogBuffer buffer, Segments segments, Room room, StorageSettings settings) {
    this.room = room;
    this.settings = settings;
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
    // A task of its own, so that a simulated power cut can fall between the write and the sync.
    room.insist(worker, () -> write(batch), () -> worker.execute(this::sync));
  }

  /** A repeat puts the same bytes in the same place. */
  private void write(LogBuffer.Batch batch) {
    if (Addresses.segment(batch.start()) != fileSegment) beginSegment(batch);
    buffer.write(batch, Invariant.present(file, "the open segment"), fileBytes);
  }

  private void beginSegment(LogBuffer.Batch first) {
    closeFile();
    // Room is left for the checkpoint without which no segment could be freed.
    if (segments.spareBytes() == 0) room.require(settings.workingBytes());
    fileBytes = Math.max(first.segmentBytes(), first.paddedBytes());
    file = segments.begin(Addresses.segment(first.start()), fileBytes);
    fileSegment = Addresses.segment(first.start());
  }

  private void sync() {
    Invariant.present(file, "the open segment").sync();
    syncs.increment();
    buffer.oldestIsSynced();
    listeners.forEach(Runnable::run);
    write();
  }
}
