package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of one write to the log. Records follow it, then zeros up to the end of a block.
 *
 * <pre>
 * 0 magic | 4 version | 8 logId | 16 address | 24 previousEnd
 * 32 contentBytes | 36 paddedBytes | 40 fileBytes | 44 CRC32C of all before it
 * </pre>
 *
 * @param logId random and never shown to clients, so no message can pass for a header
 * @param address its own, which tells it from what a recycled file held before
 * @param previousEnd where the batch before it ends; that one was synced before this was written
 * @param contentBytes the length of the header and the records
 * @param fileBytes the size of the segment's file, which gives away a truncation
 */
record BatchHeader(
    long logId, long address, long previousEnd, int contentBytes, int paddedBytes, int fileBytes) {
  static final int BYTES = 48;

  /** Every batch starts at a multiple of this, whatever block size it was written with. */
  static final int ALIGNMENT = 512;

  private static final int MAGIC = 0x54514C47; // "TQLG"

  long end() {
    return address + paddedBytes;
  }

  /** Writes one header after another. */
  static final class Writer {
    private final Encoder out = new Encoder(BYTES);
    private final CRC32C crc = new CRC32C();

    void write(int version, long logId, LogBuffer.Batch batch, int fileBytes, ByteBuffer to) {
      out.clear();
      out.fixed32(MAGIC).fixed32(version);
      out.fixed64(logId).fixed64(batch.start).fixed64(batch.previousEnd);
      out.fixed32(batch.contentBytes).fixed32(batch.paddedBytes).fixed32(fileBytes);
      crc.reset();
      crc.update(out.array(), 0, out.size());
      to.put(out.fixed32((int) crc.getValue()).array(), 0, BYTES);
    }
  }

  /** Null unless the bytes are a whole header that was written for this address. */
  static @Nullable BatchHeader parse(Bytes bytes, long address) {
    if (bytes.length() < BYTES || new Decoder(bytes).fixed32() != MAGIC) return null;
    var in = Format.verified(bytes);
    if (in == null) return null;
    in.fixed32();
    int version = in.fixed32();
    var header =
        new BatchHeader(
            in.fixed64(), in.fixed64(), in.fixed64(), in.fixed32(), in.fixed32(), in.fixed32());
    if (header.address != address) return null;
    // Only a segment's first bytes are sure not to be part of a message.
    if (Addresses.offset(address) == 0) Format.requireKnown(version, "the log");
    return header.isPlausible() ? header : null;
  }

  private boolean isPlausible() {
    return previousEnd <= address
        && contentBytes > BYTES
        && paddedBytes >= contentBytes
        && paddedBytes % ALIGNMENT == 0
        && paddedBytes <= Addresses.MAX_SEGMENT_BYTES - Addresses.offset(address);
  }
}
