package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A record as it lies in the log.
 *
 * <pre>
 * 0 checksum | 4 length of the whole frame | 8 group | 12 length of the head | 16 head, body
 * </pre>
 *
 * <p>The checksum is the CRC32C of all that follows it, mixed with the log's ID and the frame's
 * address. So a frame is valid in one place only, yet the costly part is known before that place.
 */
record Frame(int group, LogRecord record) {
  static final int HEADER_BYTES = 16;
  static final int MAX_BYTES = Addresses.MAX_SEGMENT_BYTES / 2;

  private static final int LENGTH_AT = 4;
  private static final int GROUP_AT = 8;
  private static final int HEAD_BYTES_AT = 12;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The header of one record after another. */
  static final class Header {
    private final byte[] bytes = new byte[HEADER_BYTES];
    private final CRC32C crc = new CRC32C();

    /** Does all the work that does not depend on the record's place. */
    void describe(int group, byte[] source, int offset, int headBytes, int bodyBytes) {
      long length = (long) HEADER_BYTES + headBytes + bodyBytes;
      Invariant.check(length <= MAX_BYTES, "a record of %d bytes exceeds %d", length, MAX_BYTES);
      INT.set(bytes, LENGTH_AT, (int) length);
      INT.set(bytes, GROUP_AT, group);
      INT.set(bytes, HEAD_BYTES_AT, headBytes);
      digest(crc, bytes, 0, HEADER_BYTES);
      crc.update(source, offset, headBytes + bodyBytes);
    }

    byte[] boundTo(long logId, long address) {
      INT.set(bytes, 0, checksum(crc, logId, address));
      return bytes;
    }
  }

  /** The length that a header claims, or 0 if it cannot be a header. */
  static int claimedLength(Bytes header) {
    if (header.length() < HEADER_BYTES) return 0;
    int length = field(header.array(), header.offset(), LENGTH_AT);
    return length >= HEADER_BYTES && length <= MAX_BYTES ? length : 0;
  }

  /** Null unless the bytes are exactly the frame that was written at this address. */
  static @Nullable Frame parse(Bytes bytes, long logId, long address) {
    if (!isIntact(bytes.array(), bytes.offset(), bytes.length(), new CRC32C(), logId, address))
      return null;
    return new Frame(group(bytes.array(), bytes.offset()), record(bytes));
  }

  /** Whether the bytes are exactly the frame that was written at this address. */
  static boolean isIntact(
      byte[] array, int frame, int length, CRC32C crc, long logId, long address) {
    if (length < HEADER_BYTES) return false;
    digest(crc, array, frame, length);
    int headBytes = field(array, frame, HEAD_BYTES_AT);
    return storedChecksum(array, frame) == checksum(crc, logId, address)
        && field(array, frame, LENGTH_AT) == length
        && headBytes >= 0
        && headBytes <= length - HEADER_BYTES;
  }

  static int group(byte[] array, int frame) {
    return field(array, frame, GROUP_AT);
  }

  /** Counts from the start of the frame. */
  static int bodyOffset(byte[] array, int frame) {
    return HEADER_BYTES + field(array, frame, HEAD_BYTES_AT);
  }

  /** Slices a frame that is intact. */
  static LogRecord record(Bytes frame) {
    int body = bodyOffset(frame.array(), frame.offset());
    return new LogRecord(
        frame.slice(HEADER_BYTES, body - HEADER_BYTES), frame.slice(body, frame.length() - body));
  }

  /** Begins the checksum with what it covers of a frame's first bytes. */
  private static void digest(CRC32C crc, byte[] array, int frame, int count) {
    crc.reset();
    crc.update(array, frame + LENGTH_AT, count - LENGTH_AT);
  }

  private static int field(byte[] array, int frame, int at) {
    return (int) INT.get(array, frame + at);
  }

  static int storedChecksum(byte[] array, int frame) {
    return field(array, frame, 0);
  }

  static int checksum(CRC32C crc, long logId, long address) {
    return (int) crc.getValue() ^ (int) (((logId ^ address) * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
