package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames, and makes frames for it.
 *
 * <pre>| length, 4 bytes | CRC32C of the content, 4 bytes | content |</pre>
 */
final class Frames {
  private static final int HEADER_BYTES = 8;

  private final byte[] header = new byte[HEADER_BYTES];
  private final Decoder reader = new Decoder();
  private final CRC32C crc = new CRC32C();

  /** Taken from a pool for each frame, so that a thread's links share a few warm arrays. */
  private byte @Nullable [] content;

  private int length;
  private int checksum;
  private int filled;
  private boolean lent;

  ByteBuf frame(Channel channel, byte[] source, int offset, int count) {
    return channel
        .alloc()
        .ioBuffer(HEADER_BYTES + count)
        .writeLong(header(source, offset, count))
        .writeBytes(source, offset, count);
  }

  /** What goes before that content. */
  long header(byte[] source, int offset, int count) {
    return (long) count << Integer.SIZE | Integer.toUnsignedLong(checksum(source, offset, count));
  }

  /**
   * Takes input up to the end of the next frame.
   *
   * @return the frame's content, lent until the next call, or null if the input has run out first
   */
  @Nullable Decoder next(ByteBuf input, int maxBytes, ArrayPool arrays) {
    if (lent) takeBack(arrays);
    var target = content;
    if (target == null) {
      if (!fill(input, header, HEADER_BYTES)) return null;
      length = reader.borrow(header, 0, HEADER_BYTES).fixed32();
      checksum = reader.fixed32();
      if (length < 0 || length > maxBytes)
        throw new MalformedException("a frame of " + length + " bytes");
      target = arrays.take(length);
      content = target;
    }
    if (!fill(input, target, length)) return null;
    if (checksum(target, 0, length) != checksum)
      throw new MalformedException("a frame fails its checksum");
    lent = true;
    return reader.borrow(target, 0, length);
  }

  private void takeBack(ArrayPool arrays) {
    arrays.giveBack(Invariant.present(content, "a lent frame"));
    reader.borrow(header, 0, 0);
    content = null;
    lent = false;
  }

  private boolean fill(ByteBuf input, byte[] target, int wanted) {
    int count = Math.min(input.readableBytes(), wanted - filled);
    input.readBytes(target, filled, count);
    boolean full = filled + count == wanted;
    filled = full ? 0 : filled + count;
    return full;
  }

  private int checksum(byte[] source, int offset, int count) {
    crc.reset();
    crc.update(source, offset, count);
    return (int) crc.getValue();
  }
}
