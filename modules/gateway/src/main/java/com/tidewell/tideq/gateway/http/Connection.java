package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.http.HttpService.Trouble;
import com.tidewell.tideq.transport.ClientSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** One client connection: reads a request, waits for its answer, writes that, and starts again. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure on a channel ends in its close.
final class Connection extends ChannelInboundHandlerAdapter implements ClientSocket.Listener {
  /** The largest message, with every byte written as a six-byte JSON escape, and room to spare. */
  private static final int MAX_BODY_BYTES = 7 << 20;

  /** How many bytes a connection is counted as, with and without the state of TLS. */
  private static final int PLAIN_BYTES = 2_560;

  private static final int ENCRYPTED_BYTES = 8 << 10;

  /** Longer than a call takes, unless it is a long poll, is being held, or its client is slow. */
  private static final long LINGER_MILLIS = 1_000;

  /** Past this, pipelined requests would have too little of their life left. */
  private static final long MAX_BACKLOG_MILLIS = CallLimits.PATIENCE_MILLIS / 2;

  private static final long NO_BACKLOG = Long.MAX_VALUE;

  /** Goes with a connection that moves to another loop. */
  private static final AttributeKey<Boolean> SIGNED = AttributeKey.valueOf("signed");

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  private enum Phase {
    IDLE(600_000),
    READING(10_000),
    /** The request has been refused. Its sender may not look at the answer until all is sent. */
    DISCARDING(10_000),
    /** Longer than any call should take, since calls have deadlines of their own. */
    SERVING(60_000),
    WRITING(30_000),
    CLOSED(0);

    final long limitMillis;

    Phase(long limitMillis) {
      this.limitMillis = limitMillis;
    }
  }

  private final Connections connections;
  private final Channel channel;
  private final Runnable moveAway;
  private final UploadTracker upload;
  private final boolean encrypted;
  private final int channelHash;
  private final ChannelFutureListener onClose = _ -> close();

  /** Null where there is no epoll. All reads and writes then go through the channel. */
  private final @Nullable ClientSocket socket;

  /** No answer may overtake what waits in the channel's queue. */
  private boolean channelHasWrites;

  /** Who is charged if the socket has no room for the answer that it has been offered. */
  private long answeredAccount;

  private Phase phase = Phase.IDLE;
  private long deadlineMillis;

  /** Part of a head, or what was sent ahead of an answer. The latter stops further reads. */
  private @Nullable ByteBuf unread;

  /** What the budget has been charged for {@link #unread}. */
  private int unreadBytes;

  /** Null between bodies. */
  private @Nullable BodyFraming framing;

  /** The number of open connections that includes this one. */
  private @Nullable ConnectionCount tally;

  private @Nullable HttpCall call;

  /** Since when pipelined requests may have waited, here or in the socket, by the cluster clock. */
  private long backlogMillis = NO_BACKLOG;

  private long resumedMillis;

  private int maxBodyBytes;
  private boolean keepAlive;
  private boolean answerHasBody;
  private boolean taking;
  private boolean paused;
  private boolean signed;

  Connection(Connections connections, Channel channel, Runnable moveAway) {
    this.moveAway = moveAway;
    this.connections = connections;
    this.channel = channel;
    upload = new UploadTracker(connections, this::giveWay);
    channelHash = channel.hashCode();
    encrypted = channel.pipeline().get(SslHandler.class) != null;
    signed = channel.hasAttr(SIGNED);
    socket = ClientSocket.of(channel);
  }

  void start() {
    connections.buffers().lendTo(channel, encrypted);
    channel.pipeline().addLast(this);
    if (socket != null) socket.listen(this);
    channel.closeFuture().addListener(onClose);
    enter(Phase.IDLE);
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (message instanceof ByteBuf bytes) read(bytes);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public long earliestArrivalMillis() {
    long millis = connections.earliestArrivalMillis();
    return socket == null ? millis : Math.min(millis, socket.earliestArrivalMillis());
  }

  @Override
  public void read(ByteBuf bytes) {
    if (unread == null) takeAll(bytes);
    if (bytes.isReadable() && phase != Phase.CLOSED) keep(bytes);
    if (phase == Phase.READING) trackUpload();
  }

  @Override
  public void written(@Nullable ChannelFuture rest, int restBytes) {
    if (rest == null || rest.isDone()) {
      afterWrite(rest == null || rest.isSuccess(), Phase.IDLE);
      return;
    }
    var charge = new AnswerCharge(connections.budget());
    charge.chargeTo(answeredAccount);
    awaitWrite(rest, restBytes, charge, Phase.IDLE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
    if (!(cause instanceof IOException)) context.fireExceptionCaught(cause);
  }

  String remoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  void respond(HttpCall answered, Response response) {
    keepAlive &= connections.keepsOpen(this);
    int expectedBytes = answered.answer().bufferBytes();
    var bytes = connections.encoder().encode(response, keepAlive, answerHasBody, expectedBytes);
    call = null;
    if (keepAlive && offer(bytes, answered.answer())) {
      connections.encoder().finish();
      enter(Phase.WRITING);
      answered.end();
    } else {
      write(bytes, answered, keepAlive ? Phase.IDLE : Phase.CLOSED);
    }
  }

  /** The client notices nothing: what it sends meanwhile waits in the socket. */
  void moveIfIdle() {
    // Reading the clock closes the connection if the process has been paused.
    var _ = connections.nowMillis();
    if (phase != Phase.IDLE || unread != null || hasBacklog()) return;
    channel.config().setAutoRead(false);
    channel.pipeline().remove(this);
    channel.closeFuture().removeListener(onClose);
    if (signed) channel.attr(SIGNED).set(true);
    SocketBuffers.withdrawFrom(channel);
    if (socket != null) socket.withdraw();
    letGo();
    moveAway.run();
  }

  void countIn(ConnectionCount open, int max) {
    if (!open.equals(tally)) {
      uncount();
      tally = open;
      open.addConnections(1);
    }
    if (open.connections() <= max) return;
    uncount();
    keepAlive = false;
  }

  long prefetch() {
    return deadlineMillis
        + (call == null ? 0 : 1)
        + (socket == null ? 0 : socket.earliestArrivalMillis());
  }

  int channelHash() {
    return channelHash;
  }

  boolean isEncrypted() {
    return encrypted;
  }

  int footprintBytes() {
    return isEncrypted() ? ENCRYPTED_BYTES : PLAIN_BYTES;
  }

  void markSigned() {
    if (signed) return;
    signed = true;
    connections.trust(this);
  }

  boolean isSigned() {
    return signed;
  }

  /** Until it has carried a signed call, an unfinished request or an unread answer is no work. */
  boolean isIdle() {
    return signed ? phase == Phase.IDLE : phase != Phase.SERVING;
  }

  boolean isLingering(long nowMillis) {
    return nowMillis - (deadlineMillis - phase.limitMillis) >= LINGER_MILLIS;
  }

  boolean isServingSince(long millis) {
    return phase == Phase.SERVING && deadlineMillis - phase.limitMillis <= millis;
  }

  /** How many are counted with this one. */
  int tenantsConnections() {
    return tally == null ? 0 : tally.connections();
  }

  /** Lets the call that is being served take that much longer. */
  void extendDeadline(long millis) {
    deadlineMillis += millis;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis;
  }

  void expire() {
    if (phase == Phase.READING) {
      refuse(Trouble.TOO_SLOW, Phase.CLOSED);
    } else {
      close();
    }
  }

  void close() {
    if (phase == Phase.CLOSED) return;
    var unanswered = call;
    boolean served = phase == Phase.SERVING;
    call = null;
    letGo();
    dropUnread();
    if (socket != null) socket.flushBeforeClose();
    channel.close();
    if (unanswered == null) return;
    if (served) unanswered.abandon();
    else unanswered.end();
  }

  /** An answer may come inside this call, and then finds that the loop below will go on. */
  private void takeAll(ByteBuf in) {
    taking = true;
    try {
      boolean progressed = true;
      while (progressed && in.isReadable() && isListening()) progressed = take(in);
    } catch (MalformedException _) {
      refuse(Trouble.MALFORMED, Phase.CLOSED);
    } finally {
      taking = false;
    }
  }

  /** Copies what cannot be taken yet, so that the loop has its buffer back. */
  private void keep(ByteBuf bytes) {
    unread = unread == null ? Unpooled.buffer(bytes.readableBytes()) : unread.discardReadBytes();
    unread.writeBytes(bytes);
    takeUnread();
  }

  private void takeUnread() {
    var in = unread;
    if (in == null || taking) return;
    // Closing the connection meanwhile releases it.
    takeAll(in.retain());
    if (!in.isReadable()) dropUnread();
    in.release();
    if (unread != null) chargeFor(unread);
    boolean pause = unread != null && !isListening();
    if (pause == paused) return;
    if (!pause) resumedMillis = connections.turnMillis();
    else if (!hasBacklog()) backlogMillis = earliestArrivalMillis();
    paused = pause;
    channel.config().setAutoRead(!pause);
  }

  /** It ends once all has been read that had arrived when reading last resumed. */
  private boolean hasBacklog() {
    if (backlogMillis != NO_BACKLOG && !paused && earliestArrivalMillis() > resumedMillis)
      backlogMillis = NO_BACKLOG;
    return backlogMillis != NO_BACKLOG;
  }

  /** A backlog's age only grows, so its client must at last send the rest on a new connection. */
  private void date(HttpCall arrived) {
    boolean waited = hasBacklog();
    arrived.arrivedAt(waited ? backlogMillis : earliestArrivalMillis());
    if (waited && connections.turnMillis() - backlogMillis > MAX_BACKLOG_MILLIS) keepAlive = false;
  }

  /** A buffer counts in full, however little is in it. */
  private void chargeFor(ByteBuf kept) {
    int moreBytes = kept.capacity() - unreadBytes;
    if (moreBytes <= 0) return;
    if (connections.budget().tryHold(moreBytes)) {
      unreadBytes += moreBytes;
      return;
    }
    giveWay();
  }

  private void giveWay() {
    dropUnread();
    if (phase == Phase.READING) refuse(Trouble.OVERLOADED, Phase.CLOSED);
    close();
  }

  /** The rest of a refused body is read and dropped, so that its client gets to see the answer. */
  private void trackUpload() {
    if (call == null) {
      if (!upload.advance(0, unreadBytes)) giveWay();
    } else if (!upload.advance(call.bodyLength(), unreadBytes + call.heldBytes())) {
      refuse(Trouble.OVERLOADED, Phase.DISCARDING);
    }
  }

  /** Returns false if more bytes must come first. */
  private boolean take(ByteBuf in) {
    if (phase == Phase.IDLE) {
      // Some clients end a body with a line break that they do not count. It begins no request.
      byte first = in.getByte(in.readerIndex());
      if (first == '\r' || first == '\n') {
        in.skipBytes(1);
        return true;
      }
      enter(Phase.READING);
    }
    if (framing == null && isListening() && !takeHead(in)) return false;
    if (framing != null && isListening()) takeBody(in, framing);
    return true;
  }

  private boolean takeHead(ByteBuf in) {
    var next = connections.slots().take();
    var head = next.headers();
    if (!connections.parser().parse(in, head)) {
      next.recycle();
      return false;
    }
    next.begin(this);
    call = next;
    framing = connections.framings().take();
    framing.start(head);
    keepAlive = head.keepsAlive();
    answerHasBody = head.wantsBody();
    long announced = framing.announcedBytes(MAX_BODY_BYTES);
    maxBodyBytes = (int) Math.min(announced, MAX_BODY_BYTES);
    if (announced > MAX_BODY_BYTES) {
      refuse(Trouble.TOO_LARGE, head.waitsForLeaveToSend() ? Phase.CLOSED : Phase.DISCARDING);
    } else if (head.waitsForLeaveToSend()) {
      channelHasWrites |= !channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE)).isDone();
    }
    return true;
  }

  private void takeBody(ByteBuf in, BodyFraming body) {
    int count = body.advance(in);
    int start = in.readerIndex();
    in.skipBytes(count);
    boolean last = body.isComplete();
    if (last) {
      framing = null;
      connections.framings().giveBack(body);
    }
    var afterBody = keepAlive ? Phase.IDLE : Phase.CLOSED;
    var afterRefusal = last ? afterBody : Phase.DISCARDING;
    var current = call;
    if (current == null) {
      if (last && keepAlive) enter(Phase.IDLE);
      else if (last) close();
    } else if (count > maxBodyBytes - current.bodyLength()) {
      refuse(Trouble.TOO_LARGE, afterRefusal);
    } else if (!current.append(in, start, count, maxBodyBytes)) {
      upload.endForWantOfRoom();
      refuse(Trouble.OVERLOADED, afterRefusal);
    } else if (last) {
      date(current);
      enter(Phase.SERVING);
      if (phase == Phase.SERVING) connections.service().serve(current);
    }
  }

  private void refuse(Trouble trouble, Phase next) {
    var refused = call == null ? connections.slots().take() : call;
    call = null;
    var response = connections.service().refusal(refused.headers(), trouble);
    write(connections.encoder().encode(response, next != Phase.CLOSED, true, 0), refused, next);
  }

  /** A reservation must last until the client has read the answer, so it needs the channel. */
  private boolean offer(Decoder bytes, AnswerCharge charge) {
    answeredAccount = charge.account();
    return socket != null && !channelHasWrites && !charge.isReserved() && socket.offer(bytes);
  }

  /** Ends the call. A request that this lets in gets another slot, as its callers still use it. */
  private void write(Decoder bytes, HttpCall ended, Phase next) {
    int count = bytes.remaining();
    var copy = channel.alloc().ioBuffer(count).writeBytes(bytes.array(), bytes.position(), count);
    connections.encoder().finish();
    var written = channel.writeAndFlush(copy);
    var charge = written.isDone() ? null : ended.answer().detach();
    ended.release();
    if (charge == null) afterWrite(written.isSuccess(), next);
    else awaitWrite(written, count, charge, next);
    ended.recycle();
  }

  private void awaitWrite(ChannelFuture written, int bytes, AnswerCharge charge, Phase next) {
    enter(Phase.WRITING);
    boolean kept = charge.tryKeep(bytes);
    written.addListener(_ -> {
      charge.release();
      afterWrite(written.isSuccess(), next);
    });
    if (!kept) close();
  }

  private void afterWrite(boolean succeeded, Phase next) {
    if (!succeeded || next == Phase.CLOSED) {
      close();
    } else {
      enter(next);
      takeUnread();
      connections.considerMoving(this);
    }
  }

  private void letGo() {
    phase = Phase.CLOSED;
    upload.end();
    connections.forget(this);
    uncount();
  }

  private void uncount() {
    if (tally != null) tally.addConnections(-1);
    tally = null;
  }

  private void dropUnread() {
    if (unread != null) unread.release();
    unread = null;
    if (unreadBytes > 0) connections.budget().release(unreadBytes);
    unreadBytes = 0;
  }

  private boolean isListening() {
    return phase == Phase.IDLE || phase == Phase.READING || phase == Phase.DISCARDING;
  }

  /** Reading the clock may reveal a pause and close this connection, which then stays closed. */
  private void enter(Phase next) {
    long now = connections.turnMillis();
    if (phase == Phase.CLOSED) return;
    upload.end();
    phase = next;
    deadlineMillis = now + next.limitMillis;
  }
}
