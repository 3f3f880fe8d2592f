package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Invariant;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection of HTTP/2. It may be a balancer's, with the calls of many tenants, so it never stops
 * reading, and what goes wrong with one call ends only that call's stream.
 *
 * <p>It retires without failing a call. It sends GOAWAY, and still serves the streams that were on
 * their way. When none is left it sends a ping, whose answer shows that no more are coming and that
 * the client has read all answers.
 *
 * <p>After bytes that it cannot decode it understands no more, but still answers the calls that it
 * has begun to serve. The others have had no effect, and are refused as such.
 */
final class Http2Connection extends Connection {
  /**
   * Memory is what bounds calls. A lower limit would have a balancer dial during a stall, which is
   * what this protocol is here to spare.
   */
  static final int MAX_STREAMS = 32_768;

  /** The table of HPACK, and an unfinished frame. */
  private static final int STATE_BYTES = (8 << 10) + Http2Input.FRAME_BYTES;

  /** How long a client that has been told to go may still begin streams, or linger with none. */
  private static final long NOTICE_MILLIS = 5_000;

  /**
   * Less than a dedup ID lasts. A client that gives a call up keeps this connection, so its kernel
   * still delivers that call after a cut, long after its resend.
   */
  static final long MAX_IDLE_MILLIS = 240_000;

  /**
   * It cannot move to another loop, so its client must dial again. That pays after so many calls.
   * Quiet ones go after one to two such spans, so that a change of threads brings no crowd.
   */
  private static final int MAX_MISPLACED_CALLS = 500;

  private static final int MISPLACED_MILLIS = 60_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final IntObjectHashMap<Http2Stream> streams = new IntObjectHashMap<>();
  private final List<Http2Stream> unfinished = new ArrayList<>();
  private final Http2Output output;
  private final Http2Input input;
  private @Nullable ChannelHandlerContext context;
  private long account = AnswerBudget.NOBODY;
  private int lastStreamId;

  /** When it was last read, and when a stream last began. */
  private long readMillis;

  private long begunMillis;
  private long retiredMillis = NEVER;

  /** The last sweep that found it on the right loop, and its last stream then. */
  private long placedMillis;

  private int placedStreamId;
  private boolean open = true;
  private boolean isDeaf;

  Http2Connection(Connections connections, Channel channel) {
    super(connections, channel);
    output = new Http2Output(this);
    input = new Http2Input(this, output);
  }

  @Override
  void start() {
    super.start();
    context = channel.pipeline().context(this);
    readMillis = begunMillis = placedMillis = connections.turnMillis();
    output.greet();
  }

  @Override
  public void read(ByteBuf bytes) {
    readMillis = connections.turnMillis();
    if (open && readMillis - earliestArrivalMillis() > MAX_BACKLOG_MILLIS) retire();
    try {
      if (isReading()) input.read(Invariant.present(context, "a connection's context"), bytes);
    } catch (Http2Exception e) {
      stopReading(e.error(), String.valueOf(e.getMessage()));
    }
    bytes.skipBytes(bytes.readableBytes());
    for (int i = 0; i < unfinished.size(); i++) unfinished.get(i).trackUpload();
    unfinished.clear();
  }

  @Override
  public void written(@Nullable ChannelFuture rest, int restBytes) {
    output.written(rest, restBytes);
  }

  boolean isOpen() {
    return open;
  }

  boolean isReading() {
    return open && !isDeaf;
  }

  Http2Output output() {
    return output;
  }

  /** Who is charged for what the socket has no room for. */
  long account() {
    return account;
  }

  boolean isNew(int streamId) {
    return streamId > lastStreamId;
  }

  /** Null if it has ended, or its call has been answered. */
  @Nullable Http2Stream stream(int id) throws Http2Exception {
    if (isNew(id))
      throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "stream %d is idle", id);
    return streams.get(id);
  }

  /** Returns false if it has refused the stream, which a client may then send elsewhere. */
  boolean begin(int id, RequestFields fields, boolean last) {
    lastStreamId = id;
    if (streams.size() + output.waitingAnswers() >= MAX_STREAMS
        || readMillis - NOTICE_MILLIS > retiredMillis) {
      output.reset(id, Http2Error.REFUSED_STREAM);
      return false;
    }
    begunMillis = readMillis;
    var stream = new Http2Stream(this, id, readMillis);
    streams.put(id, stream);
    stream.begin(fields, last);
    return true;
  }

  void noteUnfinished(Http2Stream stream) {
    unfinished.add(stream);
  }

  void forget(Http2Stream stream) {
    streams.remove(stream.id());
    askIfDone();
  }

  /** Call it whenever a stream has ended. */
  void askIfDone() {
    if (retiredMillis != NEVER && isEmpty() && !isDeaf) output.ping(lastStreamId, false);
  }

  void pingAnswered(long token) {
    if (retiredMillis != NEVER && token == lastStreamId && isEmpty()) leave();
  }

  @Override
  void markSigned(long signer) {
    super.markSigned(signer);
    if (account == AnswerBudget.NOBODY) account = signer;
    if (account == signer) return;
    account = AnswerBudget.SEVERAL;
    uncount();
  }

  /** One that tenants share counts for none of them, so none can have it closed. */
  @Override
  void countIn(ConnectionCount count, int max) {
    if (open && account != AnswerBudget.SEVERAL) super.countIn(count, max);
  }

  @Override
  int footprintBytes() {
    return super.footprintBytes() + STATE_BYTES;
  }

  @Override
  boolean isIdle() {
    return !isSigned() || (isEmpty() && !output.isBusy());
  }

  @Override
  boolean isLingering(long nowMillis) {
    return nowMillis - begunMillis >= LINGER_MILLIS;
  }

  @Override
  boolean isServingSince(long millis) {
    return streams.values().stream().anyMatch(stream -> stream.isServingSince(millis));
  }

  @Override
  void expire(long nowMillis) {
    input.forgetIdleFrames();
    streams.values().stream()
        .filter(stream -> stream.isOverdue(nowMillis))
        .toList()
        .forEach(Http2Stream::expire);
    output.expire(nowMillis);
    if (mustChangeLoops(nowMillis) || nowMillis - begunMillis >= MAX_IDLE_MILLIS) retire();
    if (nowMillis - NOTICE_MILLIS > retiredMillis && isEmpty() && !output.isBusy()) leave();
  }

  /** See {@link #MAX_MISPLACED_CALLS}. */
  @Override
  void move() {}

  @Override
  void retire() {
    if (retiredMillis != NEVER) return;
    retiredMillis = connections.lastMillis();
    output.goAway(Integer.MAX_VALUE, Http2Error.NO_ERROR, "");
    askIfDone();
  }

  @Override
  void close() {
    if (!open) return;
    open = false;
    input.dropUnfinished();
    output.close();
    closeChannel();
    List.copyOf(streams.values()).forEach(Http2Stream::abandon);
  }

  private boolean mustChangeLoops(long nowMillis) {
    if (connections.belongsHere(this)) {
      placedMillis = nowMillis;
      placedStreamId = lastStreamId;
    }
    long patienceMillis = MISPLACED_MILLIS + (long) Math.floorMod(channelHash(), MISPLACED_MILLIS);
    return (lastStreamId - placedStreamId) / 2 >= MAX_MISPLACED_CALLS
        || nowMillis - placedMillis >= patienceMillis;
  }

  private void stopReading(Http2Error error, String reason) {
    isDeaf = true;
    retiredMillis = Math.min(retiredMillis, connections.lastMillis());
    input.dropUnfinished();
    List.copyOf(streams.values()).forEach(Http2Stream::refuseIfUnfinished);
    output.goAway(lastStreamId, error, reason);
    if (isEmpty() && !output.isBusy()) leave();
  }

  private void leave() {
    if (!isDeaf) output.goAway(lastStreamId, Http2Error.NO_ERROR, "");
    output.flush();
    close();
  }

  private boolean isEmpty() {
    return streams.isEmpty() && output.waitingAnswers() == 0;
  }
}
