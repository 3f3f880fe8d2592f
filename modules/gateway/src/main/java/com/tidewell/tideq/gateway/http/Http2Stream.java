package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.http.HttpService.Trouble;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import org.jspecify.annotations.Nullable;

/**
 * A stream of HTTP/2, from its head until its call is answered or abandoned. Then it is forgotten,
 * and the rest of a refused request is dropped as it comes.
 */
final class Http2Stream implements Carrier {
  private final Http2Connection connection;
  private final Connections connections;
  private final int id;
  private final HttpCall call;
  private Phase phase = Phase.READING;
  private long deadlineMillis;

  /** What the client has added to this stream's window. */
  private long creditBytes;

  private @Nullable UploadTracker upload;
  private boolean hasLength;
  private boolean answerHasBody = true;
  private boolean isHeld;

  Http2Stream(Http2Connection connection, int id, long nowMillis) {
    this.connection = connection;
    this.id = id;
    connections = connection.connections;
    deadlineMillis = nowMillis + phase.limitMillis;
    call = connections.slots().take();
  }

  int id() {
    return id;
  }

  void begin(RequestFields fields, boolean last) {
    call.begin(this);
    call.answer().shareSocket();
    var head = call.headers();
    long announcedBytes;
    try {
      fields.fill(head);
      hasLength = head.has(Header.CONTENT_LENGTH);
      announcedBytes = hasLength ? BodyFraming.contentLength(head) : HttpCall.NOT_ANNOUNCED;
    } catch (MalformedException _) {
      refuse(Trouble.MALFORMED);
      return;
    }
    answerHasBody = head.wantsBody();
    if (!call.expect(announcedBytes)) {
      refuse(Trouble.TOO_LARGE);
      return;
    }
    if (!last && head.waitsForLeaveToSend()) connection.output().giveLeaveToSend(id);
    take(Unpooled.EMPTY_BUFFER, last);
  }

  void take(ByteBuf data, boolean last) {
    int count = data.readableBytes();
    if (phase != Phase.READING) {
      reset(Http2Error.STREAM_CLOSED);
    } else if (hasLength && (last ? count != call.missingBytes() : count > call.missingBytes())) {
      refuse(Trouble.MALFORMED);
    } else if (count > call.missingBytes()) {
      refuse(Trouble.TOO_LARGE);
    } else if (!call.append(data, data.readerIndex(), count)) {
      tracker().endForWantOfRoom();
      refuse(Trouble.OVERLOADED);
    } else if (last) {
      serve();
    } else {
      connection.noteUnfinished(this);
    }
  }

  /** For the end of a read that has added to it. */
  void trackUpload() {
    if (phase == Phase.READING && !tracker().advance(call.bodyLength(), call.heldBytes()))
      refuse(Trouble.OVERLOADED);
  }

  void widen(int bytes) {
    creditBytes += bytes;
  }

  boolean isServingSince(long millis) {
    return phase == Phase.SERVING && sinceMillis() <= millis;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis;
  }

  void expire() {
    if (phase == Phase.READING) refuse(Trouble.TOO_SLOW);
    else reset(Http2Error.CANCEL);
  }

  /** The rest of its request will not come, so its client may send it elsewhere. */
  void refuseIfUnfinished() {
    if (phase == Phase.READING) reset(Http2Error.REFUSED_STREAM);
  }

  /** Nobody will read its answer, so a long poll ends, and claims nothing. Safe to repeat. */
  void abandon() {
    if (phase == Phase.CLOSED) return;
    boolean served = phase == Phase.SERVING;
    end();
    if (served) call.abandon();
    else call.end();
  }

  @Override
  public void respond(HttpCall answered, Response response) {
    if (!connections.keepsOpen(sinceMillis())) connection.retire();
    answer(response);
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public void extendDeadline(long millis) {
    deadlineMillis += millis;
  }

  @Override
  public boolean tryHoldAnswer() {
    isHeld = isHeld || connections.tryHoldStream();
    return isHeld;
  }

  @Override
  public long prefetch() {
    return deadlineMillis;
  }

  private void serve() {
    call.arrivedAt(connection.earliestArrivalMillis());
    deadlineMillis += Phase.SERVING.limitMillis - phase.limitMillis;
    phase = Phase.SERVING;
    if (upload != null) upload.end();
    connections.service().serve(call);
  }

  private void refuse(Trouble trouble) {
    if (phase == Phase.READING) answer(connections.service().refusal(call.headers(), trouble));
  }

  private void answer(Response response) {
    var encoder = connections.encoder();
    var body = encoder.encodeForStream(response, answerHasBody, call.answer().bufferBytes());
    // Its balancer took it for a call with a short answer.
    if (body.remaining() > call.headers().maxAnswerBytes())
      connection.output().reset(id, Http2Error.CANCEL);
    else connection.output().answer(id, creditBytes, encoder.fields(), body, call.answer());
    encoder.finish();
    end();
    call.end();
  }

  private void reset(Http2Error error) {
    if (phase == Phase.CLOSED) return;
    connection.output().reset(id, error);
    abandon();
  }

  private void end() {
    phase = Phase.CLOSED;
    if (upload != null) upload.end();
    if (isHeld) connections.releaseHeldStream();
    isHeld = false;
    connection.forget(this);
  }

  private long sinceMillis() {
    return deadlineMillis - phase.limitMillis;
  }

  private UploadTracker tracker() {
    if (upload == null) upload = new UploadTracker(connections, () -> refuse(Trouble.OVERLOADED));
    return upload;
  }
}
