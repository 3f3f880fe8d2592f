package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.http.HttpService.Trouble;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * A connection of HTTP/1.1: reads a request, waits for its answer, writes that, and starts again.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure on a channel ends in its close.
final class Http1Connection extends Connection implements Carrier {
  private static final long NO_BACKLOG = Long.MAX_VALUE;

  /** Goes with a connection that moves to another loop after its first request. */
  private static final AttributeKey<Boolean> USED = AttributeKey.valueOf("used");

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  private final Runnable moveAway;
  private final UploadTracker upload;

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

  private @Nullable HttpCall call;

  /** Since when pipelined requests may have waited, here or in the socket, by the cluster clock. */
  private long backlogMillis = NO_BACKLOG;

  private long resumedMillis;

  private boolean keepAlive;
  private boolean retired;
  private boolean answerHasBody;
  private boolean taking;
  private boolean paused;

  /** Until then its bytes may be the preface of HTTP/2. */
  private boolean used;

  Http1Connection(Connections connections, Channel channel, Runnable moveAway) {
    super(connections, channel);
    this.moveAway = moveAway;
    upload = new UploadTracker(connections, this::giveWay);
    used = channel.hasAttr(USED);
  }

  @Override
  void start() {
    super.start();
    enter(Phase.IDLE);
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
  public Connection connection() {
    return this;
  }

  @Override
  public void respond(HttpCall answered, Response response) {
    keepAlive &= connections.keepsOpen(sinceMillis());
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
  @Override
  void move() {
    // Reading the clock closes the connection if the process has been paused.
    var _ = connections.nowMillis();
    if (phase != Phase.IDLE || retired || unread != null || hasBacklog()) return;
    channel.config().setAutoRead(false);
    if (used) channel.attr(USED).set(true);
    SocketBuffers.withdrawFrom(channel);
    if (socket != null) socket.withdraw();
    letGo();
    detach();
    moveAway.run();
  }

  @Override
  void retire() {
    retired = true;
    keepAlive = false;
  }

  @Override
  public long prefetch() {
    return deadlineMillis
        + (call == null ? 0 : 1)
        + (socket == null ? 0 : socket.earliestArrivalMillis());
  }

  @Override
  boolean isIdle() {
    return isSigned() ? phase == Phase.IDLE : phase != Phase.SERVING;
  }

  @Override
  boolean isLingering(long nowMillis) {
    return nowMillis - sinceMillis() >= LINGER_MILLIS;
  }

  @Override
  boolean isServingSince(long millis) {
    return phase == Phase.SERVING && sinceMillis() <= millis;
  }

  @Override
  public void extendDeadline(long millis) {
    deadlineMillis += millis;
  }

  /** The connection's own footprint pays for it. */
  @Override
  public boolean tryHoldAnswer() {
    return true;
  }

  @Override
  void expire(long nowMillis) {
    boolean mayBeLateHttp2 = !used && nowMillis - sinceMillis() >= Http2Connection.MAX_IDLE_MILLIS;
    if (nowMillis < deadlineMillis && !mayBeLateHttp2) return;
    if (phase == Phase.READING) refuse(Trouble.TOO_SLOW, Phase.CLOSED);
    else close();
  }

  @Override
  void close() {
    if (phase == Phase.CLOSED) return;
    var unanswered = call;
    boolean served = phase == Phase.SERVING;
    call = null;
    letGo();
    dropUnread();
    closeChannel();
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
    if (!used && Http2Input.mayBePreface(in)) {
      if (in.readableBytes() >= Http2Input.PREFACE_BYTES) yieldToHttp2(in);
      return false;
    }
    used = true;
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
    keepAlive = head.keepsAlive() && !retired;
    answerHasBody = head.wantsBody();
    if (!next.expect(framing.announcedBytes())) {
      refuse(Trouble.TOO_LARGE, head.waitsForLeaveToSend() ? Phase.CLOSED : Phase.DISCARDING);
    } else if (head.waitsForLeaveToSend()) {
      channelHasWrites |= !channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE)).isDone();
    }
    return true;
  }

  private void yieldToHttp2(ByteBuf in) {
    var heir = new Http2Connection(connections, channel);
    letGo();
    detach();
    connections.admit(heir);
    heir.read(in.skipBytes(Http2Input.PREFACE_BYTES));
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
    } else if (count > current.missingBytes()) {
      refuse(Trouble.TOO_LARGE, afterRefusal);
    } else if (!current.append(in, start, count)) {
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
    var written = writeToChannel(bytes);
    connections.encoder().finish();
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
  }

  private long sinceMillis() {
    return deadlineMillis - phase.limitMillis;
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
