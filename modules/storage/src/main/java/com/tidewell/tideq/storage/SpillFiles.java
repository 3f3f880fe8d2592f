package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two files that the node owns and overwrites in turn. Each holds one checkpoint, as all the
 * changes since an earlier one that the database has. From version 9.
 *
 * <pre>
 * base:8 | number:8 | length:4 | version | layer | checksum:4
 * </pre>
 */
final class SpillFiles {
  private static final List<String> NAMES =
      List.of(Reserve.DIRECTORY + "/pages-0", Reserve.DIRECTORY + "/pages-1");
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** The JDK keeps a native buffer a thread as large as its largest write from the heap. */
  private static final int WRITE_BYTES = 256 << 10;

  private final Disk disk;

  /** The one that does not hold the last durable checkpoint. */
  private int next;

  private boolean allocated;

  SpillFiles(Disk disk) {
    this.disk = disk;
  }

  /** What they hold means nothing beside another database. */
  static void delete(Disk disk) {
    if (disk.list(Reserve.DIRECTORY).isEmpty()) return;
    NAMES.forEach(disk::delete);
    disk.syncDirectory(Reserve.DIRECTORY);
  }

  void allocate(long bytesEach) {
    if (!allocated) allocated = NAMES.stream().allMatch(n -> Reserve.create(disk, n, bytesEach));
  }

  /** The newest that is whole and goes on from that checkpoint, if any. */
  @Nullable PageLayer load(long storedNumber) {
    PageLayer newest = null;
    long newestNumber = storedNumber;
    for (int slot = 0; slot < NAMES.size(); slot++) {
      try (var file = disk.openToRead(NAMES.get(slot))) {
        if (file == null || file.size() < HEADER_BYTES) continue;
        var header = new Decoder(file.read(0, HEADER_BYTES));
        long base = header.fixed64();
        long number = header.fixed64();
        long length = HEADER_BYTES + Integer.toUnsignedLong(header.fixed32()) + Integer.BYTES;
        if (base > storedNumber || number <= newestNumber || length > file.size()) continue;
        var in = Format.verified(file.read(0, Math.toIntExact(length)));
        if (in == null) continue;
        var _ = in.raw(HEADER_BYTES);
        Format.requireKnown(in.smallNumber(), NAMES.get(slot));
        newest = PageLayer.decode(in);
        newestNumber = number;
        next = 1 - slot;
      }
    }
    return newest;
  }

  /** After a plain kill, what was loaded may have been in the page cache alone. */
  void syncLoaded() {
    try (var file = disk.openToWrite(NAMES.get(1 - next), false)) {
      file.sync();
    }
    disk.syncDirectory(Reserve.DIRECTORY);
  }

  void save(long base, CheckpointHead head, PageLayer layer) {
    var content = new Encoder(WRITE_BYTES).number(head.version()).value(layer).toBytes();
    var out = new Encoder(HEADER_BYTES + content.length() + Integer.BYTES);
    out.fixed64(base).fixed64(head.number()).fixed32(content.length()).raw(content);
    var whole = Format.withChecksum(out);
    try (var file = disk.openToWrite(NAMES.get(next), false)) {
      for (int at = 0; at < whole.length(); at += WRITE_BYTES)
        file.write(at, whole.slice(at, Math.min(WRITE_BYTES, whole.length() - at)).asBuffer());
      file.sync();
    }
    disk.syncDirectory(Reserve.DIRECTORY);
    next = 1 - next;
  }
}
