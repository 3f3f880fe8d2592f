package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Decoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The two buffers through which all of a loop's plain sockets are read and written.
 *
 * <p>Left alone, Netty sizes a read by the connection's last ones. A send that follows a few
 * deletes then fills its buffer, and takes several system calls.
 */
final class SocketBuffers {
  private static final int BYTES = 64 << 10;
  private static final int READS_PER_TURN = 16;

  /** TLS keeps the buffer of a record that is not yet whole, so it needs one of its own. */
  private static final RecvByteBufAllocator ENCRYPTED_READS =
      new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, BYTES).maxMessagesPerRead(READS_PER_TURN);

  private final ByteBuf in =
      Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(BYTES)));
  private final ByteBuffer out = ByteBuffer.allocateDirect(BYTES);

  /** What a plain channel reads from now on is valid only until the loop's next read. */
  void lendTo(Channel channel, boolean encrypted) {
    if (encrypted) {
      channel.config().setRecvByteBufAllocator(ENCRYPTED_READS);
    } else if (channel.config().getRecvByteBufAllocator() instanceof PlainReads moved) {
      // Netty never asks a channel's allocator for a second handle.
      moved.buffer = in;
    } else {
      channel.config().setRecvByteBufAllocator(new PlainReads(in));
    }
  }

  /** Moves past as many of the bytes as the socket takes at once. Large answers are left alone. */
  void send(Socket socket, Decoder bytes) throws IOException {
    if (bytes.remaining() > BYTES) return;
    out.put(0, bytes.array(), bytes.position(), bytes.remaining());
    bytes.skip(socket.send(out, 0, bytes.remaining()));
  }

  private static final class PlainReads extends DefaultMaxMessagesRecvByteBufAllocator {
    private ByteBuf buffer;

    PlainReads(ByteBuf buffer) {
      super(READS_PER_TURN);
      this.buffer = buffer;
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator unused) {
          return buffer.clear();
        }
      };
    }
  }
}
