package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One thread's reads of records that are in memory. Every byte of a record is checked. */
final class CachedReads {
  /** A larger record is read into an array of its own. */
  private static final int MAX_SCRATCH_BYTES = 128 << 10;

  private final long logId;
  private final LogBuffer buffer;
  private final AheadCache ahead;
  private final CRC32C crc = new CRC32C();
  private byte[] scratch = {};

  CachedReads(long logId, LogBuffer buffer, AheadCache ahead) {
    this.ahead = ahead;
    this.logId = logId;
    this.buffer = buffer;
  }

  boolean holds(long address, int length) {
    return buffer.isCached(address) || ahead.holds(address, length);
  }

  @Nullable LogRecord copy(int group, Location location) {
    if (!holds(location.address(), location.length())) return null;
    return record(group, location, new byte[location.length()]);
  }

  /** The record is borrowed until the next read. */
  @Nullable LogRecord view(int group, Location location) {
    if (!holds(location.address(), location.length())) return null;
    return record(group, location, scratch(location.length()));
  }

  boolean viewBody(int group, long address, int length, Decoder body) {
    if (!holds(address, length)) return false;
    byte[] frame = scratch(length);
    if (!read(group, address, length, frame)) return false;
    int start = isCold(address) ? ColdFrame.bodyOffset(frame, 0) : Frame.bodyOffset(frame, 0);
    body.borrow(frame, start, length - start);
    return true;
  }

  private @Nullable LogRecord record(int group, Location location, byte[] frame) {
    if (!read(group, location.address(), location.length(), frame)) return null;
    var bytes = Bytes.wrap(frame, 0, location.length());
    return isCold(location.address()) ? ColdFrame.record(bytes) : Frame.record(bytes);
  }

  private boolean read(int group, long address, int length, byte[] frame) {
    if (isCold(address))
      return ahead.take(address, frame, length)
          && ColdFrame.isIntact(frame, 0, length, crc, logId, address);
    return (buffer.readCached(address, frame, length) || ahead.take(address, frame, length))
        && Frame.isIntact(frame, 0, length, crc, logId, address)
        && Frame.group(frame, 0) == group;
  }

  private static boolean isCold(long address) {
    return Addresses.isCold(Addresses.segment(address));
  }

  private byte[] scratch(int bytes) {
    if (bytes > MAX_SCRATCH_BYTES) return new byte[bytes];
    if (bytes > scratch.length) scratch = new byte[ArrayPool.capacityFor(bytes)];
    return scratch;
  }
}
