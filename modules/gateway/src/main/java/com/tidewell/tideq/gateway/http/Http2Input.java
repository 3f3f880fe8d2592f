package com.tidewell.tideq.gateway.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import org.jspecify.annotations.Nullable;

/**
 * Reads one connection's frames, with Netty's reader and HPACK decoder. Those get only whole
 * <i>units</i>: a frame, or all frames of a block of fields. So all that waits for more bytes is
 * here, where it is bounded and charged.
 */
final class Http2Input extends Http2FrameAdapter {
  private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1);
  static final int PREFACE_BYTES = PREFACE.length;

  /** The connection's footprint covers this much of an unfinished unit. */
  static final int FRAME_BYTES = FRAME_HEADER_LENGTH + DEFAULT_MAX_FRAME_SIZE;

  /** Four times a head's limit, so that a balancer's long head fails only its own stream. */
  private static final int MAX_FRAMES_A_BLOCK = 8;

  /** Requests are bounded by the node's budget, so windows never hold a client back. */
  static final int WINDOW_BYTES = 1 << 30;

  /**
   * Of the frames that bring no request nearer: resets, pings, settings and the like. A client that
   * sends more between two sweeps is asked to leave, and at twice as many it is cut off.
   */
  private static final int MAX_IDLE_FRAMES = Http2Connection.MAX_STREAMS;

  private static final int TYPE_AT = 3;
  private static final int FLAGS_AT = 4;

  private final Http2Connection connection;
  private final Http2Output output;
  private final LoopBudget budget;
  private final RequestFields fields;
  private final DefaultHttp2FrameReader reader;
  private @Nullable ByteBuf unfinished;
  private int chargedBytes;
  private int unacknowledgedBytes;
  private int idleFrames;

  Http2Input(Http2Connection connection, Http2Output output) {
    this.connection = connection;
    this.output = output;
    budget = connection.connections.budget();
    fields = connection.connections.fields();
    reader =
        new DefaultHttp2FrameReader(
            new DefaultHttp2HeadersDecoder(false, MAX_FRAMES_A_BLOCK * FRAME_BYTES) {
              @Override
              protected Http2Headers newHeaders() {
                return fields.begin();
              }
            });
  }

  /** Whether the bytes begin as the preface does, however few they are. */
  static boolean mayBePreface(ByteBuf in) {
    for (int i = Math.min(in.readableBytes(), PREFACE_BYTES) - 1; i >= 0; i--) {
      if (in.getByte(in.readerIndex() + i) != PREFACE[i]) return false;
    }
    return true;
  }

  /** Takes all the bytes. Any error is the connection's, as the reader cannot go on after one. */
  void read(ChannelHandlerContext context, ByteBuf in) throws Http2Exception {
    while (in.isReadable() && connection.isReading()) {
      var kept = unfinished;
      if (kept == null && unitBytes(in) <= in.readableBytes()) {
        reader.readFrame(context, in.readSlice(unitBytes(in)), this);
        continue;
      }
      if (kept == null) kept = unfinished = Unpooled.buffer(FRAME_HEADER_LENGTH);
      reserve(kept, unitBytes(kept));
      kept.writeBytes(in, Math.min(kept.writableBytes(), in.readableBytes()));
      if (unitBytes(kept) > kept.readableBytes()) continue;
      dropUnfinished();
      reader.readFrame(context, kept, this);
    }
  }

  void forgetIdleFrames() {
    idleFrames = 0;
  }

  void dropUnfinished() {
    unfinished = null;
    if (chargedBytes > 0) budget.release(chargedBytes);
    chargedBytes = 0;
  }

  @Override
  public int onDataRead(ChannelHandlerContext c, int id, ByteBuf data, int padding, boolean last)
      throws Http2Exception {
    unacknowledgedBytes += data.readableBytes() + padding;
    if (unacknowledgedBytes >= WINDOW_BYTES / 2) {
      output.windowUpdate(unacknowledgedBytes);
      unacknowledgedBytes = 0;
    }
    if (!data.isReadable() && !last) countIdleFrame();
    var stream = connection.stream(id);
    if (stream != null) stream.take(data, last);
    return 0;
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext c, int id, Http2Headers headers, int padding, boolean last)
      throws Http2Exception {
    if (id % 2 == 0) throw connectionError(PROTOCOL_ERROR, "a client's streams are odd");
    if (connection.isNew(id)) {
      if (!connection.begin(id, fields, last)) countIdleFrame();
      return;
    }
    // Trailers, which are passed over.
    countIdleFrame();
    var stream = connection.stream(id);
    if (stream != null) stream.take(Unpooled.EMPTY_BUFFER, last);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    onHeadersRead(context, id, headers, padding, last);
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext c, int id, long error) throws Http2Exception {
    countIdleFrame();
    // HAProxy resets a stream whose head it could not send.
    if (connection.isNew(id)) return;
    var stream = connection.stream(id);
    if (stream != null) stream.abandon();
    else output.dropAnswer(id);
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext c, int id, int bytes) throws Http2Exception {
    var stream = id == 0 ? null : connection.stream(id);
    if (stream != null) stream.widen(bytes);
    else output.widen(id, bytes);
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext c, Http2Settings settings)
      throws Http2Exception {
    countIdleFrame();
    output.acknowledgeSettings(settings.initialWindowSize());
  }

  @Override
  public void onPingRead(ChannelHandlerContext c, long token) throws Http2Exception {
    countIdleFrame();
    output.ping(token, true);
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext c, long token) throws Http2Exception {
    countIdleFrame();
    connection.pingAnswered(token);
  }

  @Override
  public void onPushPromiseRead(
      ChannelHandlerContext c, int id, int promised, Http2Headers headers, int padding)
      throws Http2Exception {
    throw connectionError(PROTOCOL_ERROR, "a client cannot push");
  }

  private void countIdleFrame() throws Http2Exception {
    if (++idleFrames == MAX_IDLE_FRAMES) connection.retire();
    if (idleFrames > 2 * MAX_IDLE_FRAMES)
      throw connectionError(ENHANCE_YOUR_CALM, "too many resets, pings or empty frames");
  }

  private void reserve(ByteBuf kept, int bytes) throws Http2Exception {
    int moreBytes = bytes - FRAME_BYTES - chargedBytes;
    if (moreBytes > 0) {
      if (!budget.tryHold(moreBytes))
        throw connectionError(Http2Error.INTERNAL_ERROR, "no memory for a long head");
      chargedBytes += moreBytes;
    }
    if (bytes > kept.capacity()) kept.capacity(bytes);
  }

  /** The length of the unit that the bytes begin with. If that is more than they are, at least. */
  private static int unitBytes(ByteBuf in) throws Http2Exception {
    int bytes = 0;
    for (int frames = 0; frames < MAX_FRAMES_A_BLOCK; frames++) {
      int at = in.readerIndex() + bytes;
      bytes += FRAME_HEADER_LENGTH;
      if (bytes > in.readableBytes()) return bytes;
      int length = in.getUnsignedMedium(at);
      if (length > DEFAULT_MAX_FRAME_SIZE)
        throw connectionError(FRAME_SIZE_ERROR, "a frame of %d bytes is too long", length);
      bytes += length;
      if (bytes > in.readableBytes() || !continues(in, at)) return bytes;
    }
    throw connectionError(ENHANCE_YOUR_CALM, "a head in over %d frames", MAX_FRAMES_A_BLOCK);
  }

  private static boolean continues(ByteBuf in, int frameAt) {
    byte type = in.getByte(frameAt + TYPE_AT);
    boolean hasFields =
        type == Http2FrameTypes.HEADERS
            || type == Http2FrameTypes.CONTINUATION
            || type == Http2FrameTypes.PUSH_PROMISE;
    return hasFields && (in.getByte(frameAt + FLAGS_AT) & Http2Flags.END_HEADERS) == 0;
  }
}
