package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Pool;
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
  static final class Batch {
    long start;
    long previousEnd;
    int contentBytes;
    int paddedBytes;
    long openedMillis;
    int segmentBytes;

    /** Whether it was closed because the next record did not fit. */
    boolean overflowed;

    long end() {
      return start + paddedBytes;
    }
  }

  private static final long NONE = Long.MIN_VALUE;

  private final long logId;
  private final StorageSettings settings;
  private final Loop clock;
  private final ChunkRing ring;
  private final byte[] zeros;
  private final ArrayDeque<Batch> sealed = new ArrayDeque<>();
  private final Pool<Batch> spareBatches = new Pool<>(2, Batch::new);
  private final ClusterVersion version;
  private final BatchHeader.Writer batchHeader = new BatchHeader.Writer();

  private long next;

  /** The size of the open segment's file. */
  private int segmentBytes;

  private int newSegmentBytes;

  private long sealedEnd;
  private long openStart = NONE;
  private long openedMillis;

  private volatile long syncedAddress;
  private volatile long unsyncedSinceMillis = NONE;
  private volatile long syncedBytes;
  private volatile long lastSyncMillis;

  /** Written only under the lock, so it needs no atomic addition. */
  private final AtomicLong appendedBytes = new AtomicLong();

  /** The newest record that is larger than a whole backlog, and the count of bytes at its end. */
  private record Outsized(int bytes, long appendedBytes) {}

  private volatile Outsized outsized = new Outsized(0, 0);

  /** A run never writes to an earlier run's segment, where the rest of a torn batch may lie. */
  LogBuffer(Disk disk, StorageSettings settings, Loop clock, Recovered recovered) {
    this.logId = recovered.identity().logId();
    this.version = recovered.version();
    this.settings = settings;
    this.clock = clock;
    this.ring = new ChunkRing(disk, settings);
    this.zeros = new byte[settings.blockBytes()];
    this.next = Addresses.start(recovered.nextSegment());
    this.segmentBytes = settings.segmentBytes();
    this.newSegmentBytes = segmentBytes;
    this.sealedEnd = recovered.logEnd();
    this.syncedAddress = recovered.logEnd();
  }

  /** Returns the record's address. */
  synchronized long append(Frame.Header header, byte[] source, int offset, int contentBytes) {
    makeRoom(Frame.HEADER_BYTES + contentBytes);
    long address = next;
    put(header.boundTo(logId, address), 0, Frame.HEADER_BYTES);
    put(source, offset, contentBytes);
    if (contentBytes > backlogBytes()) outsized = new Outsized(contentBytes, appendedBytes());
    return address;
  }

  /** Ends the open segment and later ones at that size. */
  synchronized void limitSegments(int bytes) {
    newSegmentBytes = bytes;
  }

  boolean isCached(long address) {
    return ring.holds(address);
  }

  /** Copies the bytes out, unchecked. False if any of them has left memory. */
  boolean readCached(long address, byte[] into, int length) {
    return ring.read(address, into, length);
  }

  /**
   * The oldest batch that is not yet synced, which is closed to further records by this call. It is
   * valid until it is synced.
   */
  synchronized @Nullable Batch oldestUnsynced() {
    if (sealed.isEmpty()) seal(/* overflowed= */ false);
    return sealed.peek();
  }

  /** Fills in the batch's header and writes the batch to its segment. */
  void write(Batch batch, DiskFile file, int fileBytes) {
    batchHeader.write(
        version.active(), logId, batch, fileBytes, ring.unsynced(batch.start, batch.end()));
    for (long at = batch.start; at < batch.end(); ) {
      var piece = ring.unsynced(at, batch.end());
      int offset = Addresses.offset(at);
      at += piece.remaining();
      file.write(offset, piece);
    }
  }

  synchronized void oldestIsSynced() {
    var batch = sealed.remove();
    syncedBytes = syncedBytes() + batch.paddedBytes;
    lastSyncMillis = clock.nowMillis() - batch.openedMillis;
    syncedAddress = batch.end();
    if (!sealed.isEmpty()) unsyncedSinceMillis = sealed.element().openedMillis;
    else unsyncedSinceMillis = openStart == NONE ? NONE : openedMillis;
    spareBatches.giveBack(batch);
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
    return syncedBytes;
  }

  long unsyncedBytes() {
    return Math.max(0, appendedBytes.get() - syncedBytes);
  }

  /** One record is no backlog, however large: the other replicas may just have synced it first. */
  boolean isBackedUp() {
    var record = outsized;
    long excusedBytes = syncedBytes < record.appendedBytes ? record.bytes : 0;
    return unsyncedBytes() - excusedBytes > backlogBytes();
  }

  long lastSyncMillis() {
    return lastSyncMillis;
  }

  long stalledMillis() {
    long since = unsyncedSinceMillis;
    return since == NONE ? 0 : clock.nowMillis() - since;
  }

  private long backlogBytes() {
    return settings.logCacheBytes() / 2;
  }

  private void makeRoom(int length) {
    if (openStart != NONE && fits(length)) return;
    seal(/* overflowed= */ true);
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

  private void seal(boolean overflowed) {
    if (openStart == NONE) return;
    int contentBytes = (int) (next - openStart);
    putZeros(Math.floorMod(-contentBytes, settings.blockBytes()));
    var batch = spareBatches.take();
    batch.start = openStart;
    batch.previousEnd = sealedEnd;
    batch.contentBytes = contentBytes;
    batch.paddedBytes = (int) (next - openStart);
    batch.openedMillis = openedMillis;
    batch.segmentBytes = segmentBytes;
    batch.overflowed = overflowed;
    sealed.add(batch);
    sealedEnd = next;
    openStart = NONE;
  }

  private void putZeros(int count) {
    put(zeros, 0, count);
  }

  private void put(byte[] source, int offset, int length) {
    ring.append(next, source, offset, length, syncedAddress);
    next += length;
    appendedBytes.setRelease(appendedBytes.getPlain() + length);
  }
}
