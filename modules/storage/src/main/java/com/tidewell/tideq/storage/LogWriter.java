package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: writes one batch, syncs it, tells who waits, and takes all that came meanwhile as
 * the next. Since only one batch is ever unsynced on disk, any batch proves those before it synced.
 *
 * <p>It begins a batch only if some loop has ended a turn since the last. While the loops linger,
 * so does the writer: a sync costs as much CPU as a turn, however little it carries.
 */
final class LogWriter {
  /** Beside a larger batch, the file system's bookkeeping is not worth writing each byte twice. */
  private static final int SMALL_BATCH_BLOCKS = 8;

  /** A call waits for six or seven turns but for one sync, so syncs can be that much rarer. */
  private static final int TURNS_PER_SYNC = 2;

  private static final long WAIT_MILLIS = 5;

  private final Loop worker;
  private final LogBuffer buffer;
  private final Segments segments;
  private final Room room;
  private final StorageSettings settings;
  private final ByteBuffer zeros;
  private final Runnable begin = this::begin;
  private final Runnable resume = this::resume;
  private final Runnable write = this::write;
  private final Runnable sync = this::sync;
  private final Runnable syncSoon = this::syncSoon;
  private final AtomicBoolean busy = new AtomicBoolean();
  private final LongAdder syncs = new LongAdder();
  private volatile Runnable[] listeners = {};
  private volatile BooleanSupplier mustWait = () -> false;
  private volatile boolean wanted;
  private volatile int turnMicros;
  private LogBuffer.@Nullable Batch batch;
  private @Nullable DiskFile file;
  private long fileSegment = -1;
  private int fileBytes;

  /** How far the open segment's file has been written. Beyond that it has holes. */
  private int allocatedBytes;

  LogWriter(Disk disk, LogBuffer buffer, Segments segments, Room room, StorageSettings settings) {
    this.room = room;
    this.settings = settings;
    this.worker = disk.newWorker("log-writer");
    this.buffer = buffer;
    this.segments = segments;
    this.zeros = disk.allocate(settings.zeroAheadBytes());
  }

  /** The listener runs on the writer's thread, so it must be brief. */
  synchronized void afterEachSync(Runnable listener) {
    var more = Arrays.copyOf(listeners, listeners.length + 1);
    more[more.length - 1] = listener;
    listeners = more;
  }

  /** No batch is begun while that holds. */
  void waitWhile(BooleanSupplier condition) {
    mustWait = condition;
  }

  /** Makes sure that all appended so far gets written. Safe for any thread. */
  void wake(int lingerMicros) {
    if (turnMicros != lingerMicros) turnMicros = lingerMicros;
    wake();
  }

  private void wake() {
    wanted = true;
    if (!busy.get() && busy.compareAndSet(false, true)) worker.execute(begin);
  }

  long syncs() {
    return syncs.sum();
  }

  /** Only on the worker, or once it has stopped. */
  void closeFile() {
    if (file != null) file.close();
    file = null;
  }

  private void begin() {
    if (mustWait.getAsBoolean()) {
      worker.schedule(WAIT_MILLIS, begin);
      return;
    }
    wanted = false;
    batch = buffer.oldestUnsynced();
    if (batch == null) rest();
    else room.insist(worker, write, syncSoon);
  }

  private void rest() {
    busy.set(false);
    if (wanted) wake();
  }

  /** A repeat puts the same bytes in the same place. */
  private void write() {
    var next = Invariant.present(batch, "the batch");
    if (Addresses.segment(next.start) != fileSegment) beginSegment(next);
    buffer.write(next, file(), fileBytes);
    if (next.paddedBytes <= SMALL_BATCH_BLOCKS * settings.blockBytes())
      zeroAhead(Addresses.offset(next.end()));
  }

  /**
   * The sync of a write into a hole must write the file's metadata too. So the holes of many small
   * batches are filled at once, with the zeros that they read as already.
   */
  private void zeroAhead(int endOffset) {
    if (endOffset <= allocatedBytes || room.isShort()) return;
    int count = Math.min(zeros.capacity(), fileBytes - endOffset);
    allocatedBytes = endOffset + count;
    try {
      if (count > 0) file().write(endOffset, zeros.clear().limit(count));
    } catch (NoSpaceException _) {
      // The batch itself has had room.
    }
  }

  private void beginSegment(LogBuffer.Batch first) {
    closeFile();
    // Room is left for the checkpoint without which no segment could be freed.
    if (segments.spareBytes() == 0) room.require(settings.workingBytes());
    fileBytes = Math.max(first.segmentBytes, first.paddedBytes);
    allocatedBytes = segments.nextWasWritten() ? fileBytes : 0;
    file = segments.begin(Addresses.segment(first.start), fileBytes);
    fileSegment = Addresses.segment(first.start);
    segments.stockSoon();
  }

  /** A task of its own, so that a simulated power cut can fall between the write and the sync. */
  private void syncSoon() {
    worker.execute(sync);
  }

  private void sync() {
    try {
      file().sync();
    } catch (UncheckedIOException e) {
      disown(e);
      throw e;
    }
    syncs.increment();
    // The turn that asked for a batch which overflowed has records in the next one too.
    boolean overflowed = Invariant.present(batch, "the batch").overflowed;
    buffer.oldestIsSynced();
    for (var listener : listeners) listener.run();
    int apartMicros = TURNS_PER_SYNC * turnMicros;
    if (overflowed) begin();
    else if (apartMicros > 0) worker.executeApart(apartMicros, resume);
    else resume();
  }

  /**
   * After a failed sync the kernel keeps the batch in its cache, and will never write it. The next
   * start must not find it there and take it for durable.
   */
  private void disown(UncheckedIOException failure) {
    int offset = Addresses.offset(Invariant.present(batch, "the batch").start);
    try {
      file().write(offset, zeros.clear().limit(settings.blockBytes()));
    } catch (UncheckedIOException e) {
      failure.addSuppressed(e);
    }
  }

  private void resume() {
    if (wanted) begin();
    else rest();
  }

  private DiskFile file() {
    return Invariant.present(file, "the open segment");
  }
}
