package com.tidewell.tideq.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts and encrypts for all of one thread's clients, straight from and into its buffers. Netty
 * still does each handshake and each farewell, with the same engine.
 */
final class ClientCipher {
  /** Far more than the heads and tags of an answer's records. */
  static final int OVERHEAD_BYTES = 1 << 10;

  static final int MAX_ANSWER_BYTES = 64 << 10;

  /** An engine may hold all but the last byte of a record from earlier reads. */
  private static final int RECORD_BYTES = 17 << 10;

  private final ByteBuffer input = ByteBuffer.allocateDirect(ClientReads.READ_BYTES + RECORD_BYTES);
  private final ByteBuf inputView = Unpooled.wrappedBuffer(input);
  private final ByteBuffer output = ByteBuffer.allocateDirect(MAX_ANSWER_BYTES);

  /**
   * Null until the handshake has ended and all of it has left. Only the native engine will do,
   * since it takes part of a record, and so leaves no bytes with the handler.
   */
  static @Nullable SSLEngine establishedEngine(Channel channel, SslHandler handler) {
    var unsent = channel.unsafe().outboundBuffer();
    boolean established =
        handler.handshakeFuture().isSuccess()
            && handler.engine() instanceof ReferenceCountedOpenSslEngine
            && unsent != null
            && unsent.totalPendingWriteBytes() == 0;
    return established ? handler.engine() : null;
  }

  /** What it returns is lent until the next call. It may be followed by the client's farewell. */
  ByteBuf decrypt(SSLEngine engine, ByteBuffer records) throws SSLException {
    input.clear();
    while (records.hasRemaining()) {
      var result = engine.unwrap(records, input);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) break;
      check(result);
    }
    int count = input.position();
    input.clear();
    return inputView.setIndex(0, count);
  }

  void encrypt(SSLEngine engine, byte[] source, int offset, int count, ByteBuffer records)
      throws SSLException {
    output.clear().put(0, source, offset, count).limit(count);
    while (output.hasRemaining()) check(engine.wrap(output, records));
  }

  private static void check(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK
        || result.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING
        || result.bytesConsumed() == 0) throw new SSLException(result.toString());
  }
}
