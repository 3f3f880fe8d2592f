package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import com.tidewell.tideq.base.disk.UnreadableException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and checks batches and records of one segment. A missing file reads as an empty one. So
 * does one that cannot be opened, which is also a {@link #failure}.
 */
final class SegmentReader implements AutoCloseable {
  /** A record and its place. */
  record Found(Location location, Frame frame) {}

  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  private static final int SCAN_BYTES = 256 << 10;
  private static final int SECTOR_BYTES = 4 << 10;

  private final CRC32C crc = new CRC32C();
  private final long logId;
  private final long number;
  private final @Nullable DiskFile file;
  private byte[] scratch = {};
  private Bytes window = Bytes.EMPTY;
  private long windowStart;
  private @Nullable UncheckedIOException failure;

  SegmentReader(Disk disk, long logId, long number) {
    this(disk, logId, number, /* isCached= */ true);
  }

  static SegmentReader uncached(Disk disk, long logId, long number) {
    return new SegmentReader(disk, logId, number, /* isCached= */ false);
  }

  private SegmentReader(Disk disk, long logId, long number, boolean isCached) {
    this.logId = logId;
    this.number = number;
    String name = Segments.name(number);
    DiskFile opened = null;
    try {
      opened = isCached ? disk.openToRead(name) : disk.openToReadUncached(name);
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot open {}: {}", name, e.getMessage());
      failure = new UnreadableException(String.valueOf(e.getMessage()), e);
    }
    file = opened;
  }

  /** Has it read into that array, so that each record lasts only until the next is asked for. */
  void reuse(byte[] scratch) {
    this.scratch = scratch;
  }

  long number() {
    return number;
  }

  long size() {
    return file == null ? 0 : file.size();
  }

  /** The first read that the device has failed, if any. What it would not give reads as zeros. */
  @Nullable UncheckedIOException failure() {
    return failure;
  }

  /** For whoever would give data up for good on seeing those zeros. The error may pass. */
  void checkReadable() {
    if (failure != null) throw failure;
  }

  /** The segment's first header, whichever log it belongs to. */
  @Nullable BatchHeader firstHeaderOfAnyLog() {
    long start = Addresses.start(number);
    return BatchHeader.parse(bytes(start, BatchHeader.BYTES, 0), start);
  }

  @Nullable BatchHeader header(long address) {
    var header = BatchHeader.parse(bytes(address, BatchHeader.BYTES, SCAN_BYTES), address);
    return header != null && header.logId() == logId ? header : null;
  }

  /** The first valid header at or after an address, however much damage lies before it. */
  @Nullable BatchHeader nextHeader(long from) {
    long end = Addresses.start(number) + Math.min(size(), Addresses.MAX_SEGMENT_BYTES);
    for (long address = from; address < end; address += BatchHeader.ALIGNMENT) {
      var header = header(address);
      if (header != null) return header;
    }
    return null;
  }

  /** Visits a batch's records up to the first that fails its check. Returns whether none did. */
  boolean visitRecords(BatchHeader batch, Consumer<Found> visitor) {
    long end = batch.address() + batch.contentBytes();
    for (long address = batch.address() + BatchHeader.BYTES; address < end; ) {
      int length = Frame.claimedLength(bytes(address, Frame.HEADER_BYTES, SCAN_BYTES));
      var location = new Location(address, length);
      var frame = address + length <= end ? frame(location, SCAN_BYTES) : null;
      if (frame == null) return false;
      visitor.accept(new Found(location, frame));
      address += length;
    }
    return true;
  }

  /** If the record has to be read, so are at least {@code aheadBytes} from its start. */
  @Nullable Frame frame(Location location, int aheadBytes) {
    var bytes = bytes(location.address(), location.length(), aheadBytes);
    return Frame.parse(bytes, logId, location.address());
  }

  /** As {@link #frame}, for one of that group's records in the log or a cold file. */
  @Nullable LogRecord record(int group, Location location, int aheadBytes) {
    if (Addresses.isCold(number)) return coldRecord(location, aheadBytes);
    var frame = frame(location, aheadBytes);
    return frame != null && frame.group() == group ? frame.record() : null;
  }

  private @Nullable LogRecord coldRecord(Location at, int aheadBytes) {
    var frame = bytes(at.address(), at.length(), aheadBytes);
    return ColdFrame.isIntact(
            frame.array(), frame.offset(), frame.length(), crc, logId, at.address())
        ? ColdFrame.record(frame)
        : null;
  }

  /** Reads that stretch of the file, only for the page cache. */
  void touch(int offset, int length) {
    for (int done = 0; file != null && done < length; done += SCAN_BYTES) {
      if (read(file, offset + done, SCAN_BYTES).length() < SCAN_BYTES) return;
    }
  }

  /** The first address in a cold file's first bytes at which no sound record or padding lies. */
  OptionalLong firstBadRecord(long lengthBytes) {
    long start = Addresses.start(number);
    for (long address = start; address < start + lengthBytes; ) {
      int length = ColdFrame.claimedLength(bytes(address, ColdFrame.MAX_HEADER_BYTES, SCAN_BYTES));
      if (coldRecord(new Location(address, length), SCAN_BYTES) == null) {
        length = BatchHeader.ALIGNMENT - (int) (address % BatchHeader.ALIGNMENT);
        // Padding only completes a block.
        if (address % SECTOR_BYTES == 0
            || !bytes(address, length, SCAN_BYTES).equals(Bytes.wrap(new byte[length])))
          return OptionalLong.of(address);
      }
      address += length;
    }
    return OptionalLong.empty();
  }

  @Override
  public void close() {
    if (file != null) file.close();
  }

  private Bytes read(DiskFile from, int position, int bytes) {
    try {
      return from.read(position, bytes, scratch);
    } catch (UncheckedIOException _) {
      return readAroundBadSectors(from, position, bytes);
    }
  }

  private Bytes readAroundBadSectors(DiskFile from, int position, int bytes) {
    var result = ByteBuffer.allocate(Math.clamp(size() - position, 0, bytes));
    for (int done = 0, count; done < result.capacity(); done += count) {
      count = Math.min(result.capacity() - done, SECTOR_BYTES - (position + done) % SECTOR_BYTES);
      try {
        result.position(done).put(from.read(position + done, count).asBuffer());
      } catch (UncheckedIOException e) {
        if (failure != null) continue;
        LOG.warn("Cannot read {}: {}", Segments.name(number), e.getMessage());
        failure = e;
      }
    }
    return Bytes.wrap(result.array());
  }

  /** Unchecked, and fewer where the file ends. */
  Bytes bytes(long address, int length, int aheadBytes) {
    if (address < windowStart || address + length > windowStart + window.length()) {
      if (file == null) return Bytes.EMPTY;
      window = read(file, Addresses.offset(address), Math.max(length, aheadBytes));
      windowStart = address;
    }
    int from = (int) (address - windowStart);
    return window.slice(from, Math.min(length, window.length() - from));
  }
}
