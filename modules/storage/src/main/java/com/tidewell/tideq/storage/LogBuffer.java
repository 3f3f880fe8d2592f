package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives records their addresses and gathers them into batches for the {@link LogWriter}. Safe for
 * any thread: its one lock is held for a copy and no longer.
 */
final class LogBuffer {
  /** A batch that takes no more records. Room is left at its start for the header. */
  record Batch(
      long start,
      long previousEnd,
      int contentBytes,
      int paddedBytes,
      long openedMillis,
      int segmentBytes) {
    long end() {
      return start + paddedBytes;
    }
  }

  private static final long NONE = Long.MIN_VALUE;

  private final long logId;
  private final StorageSettings settings;
  private final Loop clock;
  private final ChunkRing ring;
  private final Bytes zeros;
  private final ArrayDeque<Batch> sealed = new ArrayDeque<>();

  private long next;

  /** The size of the open segment's file. */
  private int segmentBytes;

  private int newSegmentBytes;

  private long sealedEnd;
  private long openStart = NONE;
  private long openedMillis;

  private volatile long syncedAddress;
  private volatile long unsyncedSinceMillis = NONE;
  private final AtomicLong appendedBytes = new AtomicLong();
  private final AtomicLong syncedBytes = new AtomicLong();

  /** A run never writes to an earlier run's segment, where the rest of a torn batch may lie. */
  LogBuffer(Disk disk, StorageSettings settings, Loop clock, Recovered recovered) {
    this.logId = recovered.identity().logId();
    this.settings = settings;
    this.clock = clock;
    this.ring = new ChunkRing(disk, settings);
    this.zeros = Bytes.wrap(new byte[settings.blockBytes()]);
    this.next = Addresses.start(recovered.nextSegment());
    this.segmentBytes = settings.segmentBytes();
    this.newSegmentBytes = segmentBytes;
    this.sealedEnd = recovered.logEnd();
    this.syncedAddress = recovered.logEnd();
  }

  Location append(int group, Bytes head, Bytes body) {
    byte[] header = Frame.header(group, head, body);
    int length = header.length + head.length() + body.length();
    synchronized (this) {
      makeRoom(length);
      var location = new Location(next, length);
      Frame.bind(header, logId, next);
      put(Bytes.wrap(header));
      put(head);
      put(body);
      appendedBytes.addAndGet(length);
      return location;
    }
  }

  /** Ends the open segment and later ones at that size. */
  synchronized void limitSegments(int bytes) {
    newSegmentBytes = bytes;
  }

  @Nullable Frame readCached(Location location) {
    var bytes = ring.read(location.address(), location.length());
    return bytes == null ? null : Frame.parse(bytes, logId, location.address());
  }

  /** The oldest batch that is not yet synced, which is closed to further records by this call. */
  synchronized @Nullable Batch oldestUnsynced() {
    if (sealed.isEmpty()) seal();
    return sealed.peek();
  }

  /** Fills in the batch's header and writes the batch to its segment. */
  void write(Batch batch, DiskFile file, int fileBytes) {
    var header =
        new BatchHeader(
            logId,
            batch.start,
            batch.previousEnd,
            batch.contentBytes,
            batch.paddedBytes,
            fileBytes);
    ring.unsynced(batch.start, batch.end()).put(header.toBytes().asBuffer());
    for (long at = batch.start; at < batch.end(); ) {
      var piece = ring.unsynced(at, batch.end());
      int offset = Addresses.offset(at);
      at += piece.remaining();
      file.write(offset, piece);
    }
  }

  synchronized void oldestIsSynced() {
    var batch = sealed.remove();
    syncedBytes.addAndGet(batch.paddedBytes);
    syncedAddress = batch.end();
    if (!sealed.isEmpty()) unsyncedSinceMillis = sealed.element().openedMillis;
    else unsyncedSinceMillis = openStart == NONE ? NONE : openedMillis;
  }

  /** The address that must be synced for all records so far to be. */
  synchronized long end() {
    return openStart == NONE ? sealedEnd : next;
  }

  long syncedAddress() {
    return syncedAddress;
  }

  /** Counts from the start of this run, with headers and padding. */
  long appendedBytes() {
    return appendedBytes.get();
  }

  long syncedBytes() {
    return syncedBytes.get();
  }

  long unsyncedBytes() {
    return Math.max(0, appendedBytes.get() - syncedBytes.get());
  }

  long stalledMillis() {
    long since = unsyncedSinceMillis;
    return since == NONE ? 0 : clock.nowMillis() - since;
  }

  private void makeRoom(int length) {
    if (openStart != NONE && fits(length)) return;
    seal();
    if (Addresses.offset(next) > 0 && !fits(BatchHeader.BYTES + length)) {
      next = Addresses.start(Addresses.segment(next) + 1);
    }
    if (Addresses.offset(next) == 0) segmentBytes = newSegmentBytes;
    openStart = next;
    openedMillis = clock.nowMillis();
    if (sealed.isEmpty()) unsyncedSinceMillis = openedMillis;
    putZeros(BatchHeader.BYTES);
  }

  private boolean fits(int bytes) {
    return Addresses.offset(next) + bytes <= Math.min(segmentBytes, newSegmentBytes);
  }

  private void seal() {
    if (openStart == NONE) return;
    int contentBytes = (int) (next - openStart);
    putZeros(Math.floorMod(-contentBytes, settings.blockBytes()));
    sealed.add(
        new Batch(
            openStart,
            sealedEnd,
            contentBytes,
            (int) (next - openStart),
            openedMillis,
            segmentBytes));
    sealedEnd = next;
    openStart = NONE;
  }

  private void putZeros(int count) {
    put(zeros.slice(0, count));
    appendedBytes.addAndGet(count);
  }

  private void put(Bytes bytes) {
    ring.append(next, bytes, syncedAddress);
    next += bytes.length();
  }
}
