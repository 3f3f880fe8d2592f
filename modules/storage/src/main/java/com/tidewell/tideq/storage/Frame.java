package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import java.nio.ByteBuffer;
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

  /** The header, with a checksum that {@link #bind} has yet to tie to an address. */
  static byte[] header(int group, Bytes head, Bytes body) {
    long length = (long) HEADER_BYTES + head.length() + body.length();
    Invariant.check(length <= MAX_BYTES, "a record of %d bytes exceeds %d", length, MAX_BYTES);
    var header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(4, (int) length).putInt(8, group).putInt(12, head.length());
    var crc = new CRC32C();
    crc.update(header.array(), Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    crc.update(head.array(), head.offset(), head.length());
    crc.update(body.array(), body.offset(), body.length());
    return header.putInt(0, (int) crc.getValue()).array();
  }

  static void bind(byte[] header, long logId, long address) {
    var fields = ByteBuffer.wrap(header);
    fields.putInt(0, fields.getInt(0) ^ salt(logId, address));
  }

  /** The length that a header claims, or 0 if it cannot be a header. */
  static int claimedLength(Bytes header) {
    if (header.length() < HEADER_BYTES) return 0;
    int length = new Decoder(header.slice(Integer.BYTES, Integer.BYTES)).fixed32();
    return length >= HEADER_BYTES && length <= MAX_BYTES ? length : 0;
  }

  /** Null unless the bytes are exactly the frame that was written at this address. */
  static @Nullable Frame parse(Bytes bytes, long logId, long address) {
    if (bytes.length() < HEADER_BYTES) return null;
    var in = new Decoder(bytes);
    int checksum = in.fixed32() ^ salt(logId, address);
    if (checksum != Format.checksum(bytes.slice(Integer.BYTES, in.remaining()))) return null;
    if (in.fixed32() != bytes.length()) return null;
    int group = in.fixed32();
    int headBytes = in.fixed32();
    if (headBytes < 0 || headBytes > in.remaining()) return null;
    return new Frame(group, new LogRecord(in.raw(headBytes), in.rest()));
  }

  private static int salt(long logId, long address) {
    return (int) (((logId ^ address) * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
