package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Writes the {@link ColdFiles}, on threads of its own. Each body has a {@link ColdFrame}, and there
 * are no batches: nothing is replayed from a cold file, and a checkpoint has it synced before its
 * pages name any of it.
 */
final class ColdWriter {
  /** Bodies on their way to one file. They lie as they will there, but for their headers. */
  final class Write {
    private final int group;
    private final byte[] array;
    private final int[] bodyBytes;
    private int bytes;
    private long address;
    private boolean isWritten;

    private Write(int group, List<Bytes> bodies) {
      this.group = group;
      bodyBytes = bodies.stream().mapToInt(Bytes::length).toArray();
      for (int length : bodyBytes) bytes += GroupStorage.copyBytes(length);
      Invariant.check(bytes <= Addresses.MAX_SEGMENT_BYTES, "a copy of %d bytes", bytes);
      synchronized (arrays) {
        array = arrays.take(bytes);
      }
      int end = 0;
      for (var body : bodies) {
        end += GroupStorage.copyBytes(body.length());
        System.arraycopy(body.array(), body.offset(), array, end - body.length(), body.length());
      }
    }

    long file() {
      return Addresses.segment(address);
    }

    /** False if the device had no room. */
    boolean isWritten() {
      return isWritten;
    }

    List<Location> locations() {
      var locations = new ArrayList<Location>(bodyBytes.length);
      long at = address;
      for (int length : bodyBytes) {
        locations.add(new Location(at, GroupStorage.copyBytes(length)));
        at = locations.getLast().end();
      }
      return locations;
    }

    /** They last until {@link #giveBack}. */
    List<Bytes> bodies() {
      var bodies = new ArrayList<Bytes>(bodyBytes.length);
      int end = 0;
      for (int length : bodyBytes) {
        end += GroupStorage.copyBytes(length);
        bodies.add(Bytes.wrap(array, end - length, length));
      }
      return bodies;
    }

    void giveBack() {
      synchronized (arrays) {
        arrays.giveBack(array);
      }
    }
  }

  /** The JDK keeps a native buffer a thread as large as its largest write from the heap. */
  private static final int PIECE_BYTES = 256 << 10;

  /** Of one file. The log's syncs wait behind a larger flush, and smaller ones are slow. */
  private static final long MOST_UNSYNCED_BYTES = 4 << 20;

  /** So that the device has work while the next bytes are copied: journal/filling-a-replica.md. */
  private static final int LANES = 3;

  private final Disk disk;
  private final long logId;
  private final ColdFiles files;
  private final Room room;
  private final ArrayPool arrays;
  private final List<Lane> lanes = new ArrayList<>();

  ColdWriter(Disk disk, long logId, ColdFiles files, Room room, StorageSettings settings) {
    this.disk = disk;
    this.logId = logId;
    this.files = files;
    this.room = room;
    arrays = new ArrayPool(settings.spareReadBytes() / 2);
    for (int i = 0; i < LANES; i++) lanes.add(new Lane(disk.newWorker("cold-writer-" + i)));
  }

  /** Copies the bodies at once. Safe for any thread. */
  Write prepare(int group, List<Bytes> bodies) {
    return new Write(group, bodies);
  }

  /**
   * Runs the task on that loop once the write has been tried. A group's writes keep their order.
   */
  void submit(Write write, Loop loop, Runnable done) {
    var lane = lanes.get(Math.floorMod(write.group, LANES));
    lane.worker.execute(() -> {
      lane.write(write);
      loop.execute(done);
      lane.syncIfLarge(write.file());
    });
  }

  /**
   * Makes every write that has ended durable, and then runs the task on that loop, its caller's.
   */
  void sync(Loop loop, Runnable done) {
    Gather.<Lane, Boolean>all(
        lanes,
        (lane, synced) ->
            lane.worker.execute(() -> {
              lane.syncAll();
              loop.execute(() -> synced.accept(true));
            }),
        _ -> done.run());
  }

  /** A thread, with the files of some groups. */
  private final class Lane {
    private final Loop worker;
    private final CRC32C crc = new CRC32C();

    /** How far each file has been written, if that is not synced. */
    private final Map<Long, Long> unsyncedEnds = new TreeMap<>();

    private boolean hasUnsyncedName;

    Lane(Loop worker) {
      this.worker = worker;
    }

    void write(Write write) {
      write.address = files.take(write.group, write.bytes);
      addHeaders(write);
      int offset = Addresses.offset(write.address);
      hasUnsyncedName |= offset == 0;
      try (var file = disk.openToWrite(ColdFiles.name(write.file()), false)) {
        for (int at = 0; at < write.bytes; at += PIECE_BYTES)
          file.write(
              (long) offset + at,
              ByteBuffer.wrap(write.array, at, Math.min(PIECE_BYTES, write.bytes - at)));
      } catch (NoSpaceException _) {
        files.close(write.file());
        room.measure();
        return;
      }
      write.isWritten = true;
      unsyncedEnds.put(write.file(), (long) offset + write.bytes);
    }

    private void addHeaders(Write write) {
      int at = 0;
      for (int length : write.bodyBytes) {
        ColdFrame.seal(write.array, at, length, crc, logId, write.address + at);
        at += GroupStorage.copyBytes(length);
      }
    }

    void syncIfLarge(long number) {
      var end = unsyncedEnds.get(number);
      if (end == null || end - files.syncedBytes(number) < MOST_UNSYNCED_BYTES) return;
      sync(number, end);
      unsyncedEnds.remove(number);
    }

    void syncAll() {
      unsyncedEnds.forEach(this::sync);
      unsyncedEnds.clear();
      if (hasUnsyncedName) disk.syncDirectory(Segments.DIRECTORY);
      hasUnsyncedName = false;
    }

    private void sync(long number, long end) {
      try (var file = disk.openToWrite(ColdFiles.name(number), false)) {
        file.sync();
      }
      files.noteSynced(number, end);
    }
  }
}
