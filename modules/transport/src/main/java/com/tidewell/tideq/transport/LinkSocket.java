package com.tidewell.tideq.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A link's socket, which stands between epoll and the channel. Once the peer has said hello, frames
 * pass Netty by: a link has about one in a turn, which would find the pipeline, its allocator and
 * its queues cold. Hang-ups, errors and a socket that is full are left to Netty.
 */
@SuppressWarnings("try") // Netty makes every handle AutoCloseable, with any exception.
final class LinkSocket implements EpollIoHandle {
  /** The most that one system call carries. */
  private static final int PIECE_BYTES = 64 << 10;

  /** An engine may hold all but the last byte of a record from earlier reads. */
  private static final int RECORD_BYTES = 17 << 10;

  private static final int MOST_READS_PER_TURN = 64;

  /** The memory that all of one thread's links share. A frame may be written during a read. */
  static final class Buffers {
    private final Buffer records = new Buffer(PIECE_BYTES + RECORD_BYTES);
    private final Buffer input = new Buffer(PIECE_BYTES + RECORD_BYTES);
    private final Buffer output = new Buffer(PIECE_BYTES);
    private final ByteBuf inputView = Unpooled.wrappedBuffer(input.memory.duplicate());
  }

  private record Buffer(ByteBuffer memory, long address) {
    Buffer(int bytes) {
      this(ByteBuffer.allocateDirect(bytes));
    }

    private Buffer(ByteBuffer memory) {
      this(memory, MemorySegment.ofBuffer(memory).address());
    }
  }

  private final Channel channel;
  private final EpollIoHandle netty;
  private final Socket socket;
  private final LinkHandler handler;
  private final Buffers buffers;
  private final @Nullable SSLEngine engine;

  private LinkSocket(
      Channel channel, LinkHandler handler, Buffers buffers, @Nullable SSLEngine engine) {
    this.channel = channel;
    this.handler = handler;
    this.buffers = buffers;
    this.engine = engine;
    netty = (EpollIoHandle) channel.unsafe();
    socket = (Socket) netty.fd();
  }

  /**
   * Null without epoll, or without the native engine, which alone takes part of a record and so
   * leaves no bytes with Netty's handler.
   */
  static @Nullable LinkSocket of(Channel channel, LinkHandler handler, Buffers buffers) {
    if (!(channel.unsafe() instanceof EpollIoHandle) || !channel.isOpen()) return null;
    var tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) return new LinkSocket(channel, handler, buffers, null);
    return tls.engine() instanceof ReferenceCountedOpenSslEngine engine
        ? new LinkSocket(channel, handler, buffers, engine)
        : null;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    boolean isPlain = ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value();
    if (!isPlain || !handler.hasHeardHello() || !wantsInput() || !read())
      netty.handle(registration, event);
  }

  /** Writes a frame, after whatever the channel still holds. */
  void write(long header, byte[] content, int count) {
    var piece = buffers.output.memory;
    piece.clear().putLong(header);
    for (int done = 0; done < count && socket.isOpen(); piece.clear()) {
      if (UnsentBudget.bytesOf(channel) > 0) {
        var rest = channel.alloc().ioBuffer(piece.position() + count - done);
        rest.writeBytes(piece.flip()).writeBytes(content, done, count - done);
        var _ = channel.writeAndFlush(rest, channel.voidPromise());
        return;
      }
      int taken = Math.min(count - done, piece.remaining());
      piece.put(content, done, taken).flip();
      done += taken;
      try {
        send(engine == null ? buffers.output : encrypt(engine, piece));
      } catch (SSLException e) {
        channel.pipeline().fireExceptionCaught(e);
        return;
      }
    }
  }

  @Override
  public Socket fd() {
    return socket;
  }

  @Override
  public void registered() {
    netty.registered();
  }

  @Override
  public void unregistered() {
    netty.unregistered();
  }

  @Override
  public void close() throws Exception {
    netty.close();
  }

  private boolean wantsInput() {
    return socket.isOpen() && channel.config().isAutoRead();
  }

  /** Returns false if the socket has ended or failed. */
  private boolean read() {
    var target = engine == null ? buffers.input : buffers.records;
    for (int reads = 0; reads < MOST_READS_PER_TURN; reads++) {
      try {
        int count = socket.recvAddress(target.address, 0, PIECE_BYTES);
        if (count < 0) return false;
        int plainBytes = engine == null ? count : decrypt(engine, count);
        handler.read(channel, buffers.inputView.setIndex(0, plainBytes));
        if (count < PIECE_BYTES || !wantsInput()) break;
      } catch (SSLException e) {
        channel.pipeline().fireExceptionCaught(new DecoderException(e));
        break;
      } catch (IOException | RuntimeException | Error e) {
        channel.pipeline().fireExceptionCaught(e);
        break;
      }
    }
    return true;
  }

  /** Returns how many bytes the records held. They may end with the peer's farewell. */
  private int decrypt(SSLEngine tls, int count) throws SSLException {
    var records = buffers.records.memory.clear().limit(count);
    var input = buffers.input.memory.clear();
    while (records.hasRemaining()) {
      var result = tls.unwrap(records, input);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) break;
      check(result, "a record from the peer cannot be decrypted");
    }
    return input.position();
  }

  private Buffer encrypt(SSLEngine tls, ByteBuffer piece) throws SSLException {
    var records = buffers.records.memory.clear();
    while (piece.hasRemaining()) check(tls.wrap(piece, records), "the session has ended");
    records.flip();
    return buffers.records;
  }

  /** An engine that has an alert to send keeps its own exception back, and only stands still. */
  private static void check(SSLEngineResult result, String trouble) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesConsumed() == 0)
      throw new SSLException(trouble);
  }

  /** What the socket has no room for has been encrypted already, so it goes in below TLS. */
  private void send(Buffer ready) {
    var bytes = ready.memory;
    try {
      bytes.position(socket.sendAddress(ready.address, 0, bytes.limit()));
    } catch (IOException _) {
      // Netty meets the same failure with what is left, and closes the channel.
    }
    if (!bytes.hasRemaining()) return;
    var rest = channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
    var belowTls = channel.pipeline().context(SslHandler.class);
    var _ = (belowTls == null ? channel : belowTls).writeAndFlush(rest, channel.voidPromise());
  }
}
