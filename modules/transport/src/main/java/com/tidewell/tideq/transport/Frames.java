package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames, each in an array of its own.
 *
 * <pre>| length, 4 bytes | CRC32C of the content, 4 bytes | content |</pre>
 */
final class Frames {
  private static final int HEADER_BYTES = 8;

  private final byte[] header = new byte[HEADER_BYTES];
  private byte[] target = header;
  private boolean inHeader = true;
  private int filled;

  static ByteBuf frame(Channel channel, Bytes content) {
    return channel
        .alloc()
        .ioBuffer(HEADER_BYTES + content.length())
        .writeInt(content.length())
        .writeInt(checksum(content))
        .writeBytes(content.array(), content.offset(), content.length());
  }

  /**
   * Takes input up to the end of the next frame.
   *
   * @return the frame's content, or null if the input has run out first
   */
  @Nullable Bytes next(ByteBuf input, int maxBytes) {
    if (inHeader) {
      if (!fill(input)) return null;
      int length = new Decoder(Bytes.wrap(header)).fixed32();
      if (length < 0 || length > maxBytes)
        throw new MalformedException("a frame of " + length + " bytes");
      switchTo(new byte[length]);
    }
    if (!fill(input)) return null;
    var content = Bytes.wrap(target);
    if (checksum(content) != new Decoder(Bytes.wrap(header, 4, 4)).fixed32()) {
      throw new MalformedException("a frame fails its checksum");
    }
    switchTo(header);
    return content;
  }

  private boolean fill(ByteBuf input) {
    int count = Math.min(input.readableBytes(), target.length - filled);
    input.readBytes(target, filled, count);
    filled += count;
    return filled == target.length;
  }

  private void switchTo(byte[] array) {
    target = array;
    filled = 0;
    inHeader = !inHeader;
  }

  private static int checksum(Bytes content) {
    var crc = new CRC32C();
    crc.update(content.array(), content.offset(), content.length());
    return (int) crc.getValue();
  }
}
