package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A body as it lies in a cold file. The file says whose it is.
 *
 * <pre>
 * checksum 4 | the body's length, seven bits a byte | body
 * </pre>
 *
 * <p>The checksum is that of a {@link Frame}: valid in one place only.
 */
final class ColdFrame {
  private static final int LENGTH_AT = Integer.BYTES;
  private static final int DIGIT_BITS = 7;
  private static final int MORE = 1 << DIGIT_BITS;

  static final int MAX_HEADER_BYTES = headerBytes(Addresses.MAX_SEGMENT_BYTES);

  private ColdFrame() {}

  static int headerBytes(int bodyBytes) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(bodyBytes | 1);
    return LENGTH_AT + Math.ceilDiv(bits, DIGIT_BITS);
  }

  /** Writes the header before a body that is in its place. */
  static void seal(byte[] array, int frame, int bodyBytes, CRC32C crc, long logId, long address) {
    int at = frame + LENGTH_AT;
    int rest = bodyBytes;
    for (; rest >= MORE; rest >>>= DIGIT_BITS) array[at++] = (byte) (rest | MORE);
    array[at++] = (byte) rest;
    int checksum = checksum(array, frame, at - frame + bodyBytes, crc, logId, address);
    ByteBuffer.wrap(array).putInt(frame, checksum);
  }

  /** The length of the frame that a header claims, or 0 if it cannot be a header. */
  static int claimedLength(Bytes header) {
    long bodyBytes = 0;
    for (int at = LENGTH_AT; at < Math.min(header.length(), MAX_HEADER_BYTES); at++) {
      int digit = header.array()[header.offset() + at];
      bodyBytes |= (long) (digit & (MORE - 1)) << (DIGIT_BITS * (at - LENGTH_AT));
      if (digit >= 0) return bodyBytes > Addresses.MAX_SEGMENT_BYTES ? 0 : at + 1 + (int) bodyBytes;
    }
    return 0;
  }

  /** Whether the bytes are exactly the frame that was written at this address. */
  static boolean isIntact(
      byte[] array, int frame, int length, CRC32C crc, long logId, long address) {
    return length > LENGTH_AT
        && Frame.storedChecksum(array, frame)
            == checksum(array, frame, length, crc, logId, address);
  }

  /** Of a frame that is intact, counted from its start. */
  static int bodyOffset(byte[] array, int frame) {
    int at = LENGTH_AT;
    while (array[frame + at] < 0) at++;
    return at + 1;
  }

  /** Slices a frame that is intact. */
  static LogRecord record(Bytes frame) {
    int body = bodyOffset(frame.array(), frame.offset());
    return new LogRecord(Bytes.EMPTY, frame.slice(body, frame.length() - body));
  }

  private static int checksum(
      byte[] array, int frame, int length, CRC32C crc, long logId, long address) {
    crc.reset();
    crc.update(array, frame + LENGTH_AT, length - LENGTH_AT);
    return Frame.checksum(crc, logId, address);
  }
}
