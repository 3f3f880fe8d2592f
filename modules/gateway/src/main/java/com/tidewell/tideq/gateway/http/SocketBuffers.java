package com.tidewell.tideq.gateway.http;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The few buffers through which all of a loop's sockets are read and written, and in which TLS
 * works. They stay in the processor's cache, and unlike Netty's need no new view for each use.
 * While slow clients hold them all, Netty's serve.
 */
final class SocketBuffers extends AbstractByteBufAllocator {
  private static final int BYTES = 64 << 10;

  /** These buffers cannot grow, and TLS may want a little more than it has asked for. */
  private static final int MOST_ASKED_BYTES = BYTES / 2;

  private static final int MOST_BUFFERS = 8;
  private static final int READS_PER_TURN = 16;

  /**
   * Left alone, Netty sizes a read by the connection's last ones. A large request after many small
   * ones then fills its buffer, and takes several system calls.
   */
  private static final RecvByteBufAllocator PLAIN_READS =
      new FixedRecvByteBufAllocator(MOST_ASKED_BYTES).maxMessagesPerRead(READS_PER_TURN);

  /** TLS keeps the buffer of a record that is not yet whole, so one of Netty's must be small. */
  private static final RecvByteBufAllocator ENCRYPTED_READS =
      new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, MOST_ASKED_BYTES)
          .maxMessagesPerRead(READS_PER_TURN);

  /** This list has a reference to each, so one that has no other is free. */
  private final List<ByteBuf> buffers = new ArrayList<>();

  SocketBuffers() {
    super(true);
  }

  void lendTo(Channel channel, boolean encrypted) {
    channel.config().setAllocator(this);
    channel.config().setRecvByteBufAllocator(encrypted ? ENCRYPTED_READS : PLAIN_READS);
  }

  /** Before the channel leaves this loop. */
  static void withdrawFrom(Channel channel) {
    channel.config().setAllocator(ByteBufAllocator.DEFAULT);
  }

  @Override
  protected ByteBuf newDirectBuffer(int bytes, int maxBytes) {
    if (bytes <= MOST_ASKED_BYTES && maxBytes >= BYTES) {
      for (int i = 0; i < MOST_BUFFERS; i++) {
        if (i == buffers.size())
          buffers.add(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(BYTES)));
        if (buffers.get(i).refCnt() == 1) return buffers.get(i).clear().retain();
      }
    }
    return DEFAULT.directBuffer(bytes, maxBytes);
  }

  @Override
  protected ByteBuf newHeapBuffer(int bytes, int maxBytes) {
    return DEFAULT.heapBuffer(bytes, maxBytes);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
