package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ConnectTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a link. It dials when it has something to send, drops what it cannot send, and
 * hangs up when it has long had nothing.
 *
 * <p>It shares a connection with the peer's, so that TCP's acknowledgements ride on batches and
 * cost no packets of their own. If both ends have dialled, the lower ID's is kept.
 */
final class OutboundLink {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final long REDIAL_MILLIS = 50;
  private static final int LOOKS_TO_BE_IDLE = 4;
  private static final int CONGESTED_BYTES = 4 << 20;

  /** Past this much unsent, batches are lost, as they may be on any network. */
  private static final long MAX_UNSENT_BYTES = 24 << 20;

  private record Open(Channel channel, LinkHandler handler, Meeting meeting) {}

  private final Mesh mesh;
  private final NettyLoop loop;
  private final int lane;
  private final int peer;
  private final LinkKind kind;

  /** The timetables on which it waits. The first departure takes the whole batch. */
  private final List<Timetable> booked = new ArrayList<>(2);

  private Batch batch = new Batch();
  private @Nullable Channel channel;

  /** Present once the greetings are done. */
  private volatile @Nullable Open open;

  /** While the link is being opened, one batch waits for it. */
  private volatile boolean fullWhileOpening;

  private boolean usedLately;
  private long redialAtMillis;

  OutboundLink(Mesh mesh, int lane, int peer, LinkKind kind) {
    this.mesh = mesh;
    this.loop = mesh.loop(lane);
    this.lane = lane;
    this.peer = peer;
    this.kind = kind;
  }

  void send(int port, Encodable message, Timetable timetable) {
    connect();
    if (channel == null || fullWhileOpening || unsentBytes() > MAX_UNSENT_BYTES) return;
    batch.add(port, message);
    if (batch.sizeBytes() >= Batch.FULL_BYTES) {
      fullWhileOpening = open == null;
      flush();
    } else if (!booked.contains(timetable)) {
      booked.add(timetable);
      timetable.book(() -> depart(timetable));
    }
  }

  void connect() {
    if (channel == null) dial();
  }

  /** Safe for any thread. */
  boolean isOpen() {
    return open != null;
  }

  /** Safe for any thread. */
  boolean isCongested() {
    return fullWhileOpening || unsentBytes() > CONGESTED_BYTES;
  }

  /** Takes a connection that the peer has dialled, unless its own is the one to keep. */
  void offer(Channel accepted, LinkHandler handler, Meeting meeting) {
    if (meeting.isStale() || (channel != null && mesh.self() < peer)) return;
    var replaced = open;
    if (replaced != null) replaced.handler().part(replaced.channel());
    Sockets.limitRetransmissions(accepted);
    channel = accepted;
    accepted.closeFuture().addListener(_ -> forget(accepted));
    begin(new Open(accepted, handler, meeting));
  }

  private long unsentBytes() {
    var link = open;
    var unsent = link == null ? null : link.channel().unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes();
  }

  private long depart(Timetable timetable) {
    booked.remove(timetable);
    var link = open;
    if (link == null || batch.sizeBytes() == 0) return 0;
    flush();
    return link.handler().roundTripNanos();
  }

  private void begin(Open link) {
    open = link;
    fullWhileOpening = false;
    flush();
  }

  private void flush() {
    var link = open;
    if (link == null || batch.sizeBytes() == 0) return;
    if (link.meeting().isStale() || link.handler().isParted()) {
      hangUp(link.channel(), link.handler());
      return;
    }
    usedLately = true;
    var content = batch.finish(mesh.greeter().stamp(), loop.clusterClock().reading());
    var frame = Frames.frame(link.channel(), content);
    var _ = link.channel().writeAndFlush(frame, link.channel().voidPromise());
  }

  private void dial() {
    if (loop.nowMillis() < redialAtMillis) return;
    redialAtMillis = loop.nowMillis() + REDIAL_MILLIS;
    var address = mesh.address(peer);
    if (address == null) return;
    Channel dialled;
    try {
      dialled = Sockets.newLink();
    } catch (ChannelException e) {
      // The system is out of files. To the layers above that is one more lost message.
      mesh.complain(address, e.toString());
      return;
    }
    channel = dialled;
    dialled.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    if (kind == LinkKind.BULK) LinkHandler.expectBatches(dialled);
    var answers = new Answers();
    dialled.pipeline().addLast(answers);
    mesh.security().protect(dialled, LinkSecurity.End.DIALLER, address);
    loop.adopt(
        dialled,
        () -> {
          dialled.closeFuture().addListener(_ -> forget(dialled));
          dialled.connect(address).addListener(done -> connected(dialled, answers, done.cause()));
        });
  }

  private void connected(Channel dialled, Answers answers, @Nullable Throwable failure) {
    if (failure == null) {
      answers.challenge(dialled);
      return;
    }
    LinkHandler.close(dialled);
    if (!(failure instanceof ConnectTimeoutException)) mesh.switchboard().linkLost(peer);
  }

  private void hangUp(Channel ended, LinkHandler handler) {
    forget(ended);
    handler.part(ended);
  }

  private void forget(Channel ended) {
    if (!ended.equals(channel)) return;
    channel = null;
    open = null;
    fullWhileOpening = false;
    batch = new Batch();
  }

  /** What the peer sends on a connection that this end has dialled. */
  private final class Answers extends LinkHandler {
    private Bytes said = Bytes.EMPTY;

    /** Present once our greeter has dealt with the peer's greeting. */
    private @Nullable Meeting meeting;

    Answers() {
      super(mesh, LinkSecurity.End.DIALLER);
    }

    @Override
    void onChallenge(Channel answered) {
      var own = mesh.hello(peer, lane, kind);
      said = own.greeting();
      sayHello(answered, own);
    }

    @Override
    void onHello(Channel answered, Hello hello) {
      if (hello.from() != peer)
        throw new MalformedException("node " + hello.from() + " answers for node " + peer);
      loop.guard(() -> {
        var met = mesh.greeter().meet(peer, said, hello.greeting());
        mesh.greeter()
            .greeted(peer, hello.greeting(), () -> loop.execute(() -> greeted(answered, met)));
      });
    }

    @Override
    void onFrame(Channel answered, Hello hello, Bytes frame) {
      if (meeting == null) throw new MalformedException("messages out of turn");
      usedLately = true;
      deliver(answered, loop, peer, meeting, frame);
    }

    private void greeted(Channel answered, Meeting met) {
      if (!answered.equals(channel)) {
        part(answered);
        return;
      }
      meeting = met;
      begin(new Open(answered, this, met));
      watchForIdleness(answered, 0);
    }

    /** Looks now and then, which spares each send a reading of the clock. */
    private void watchForIdleness(Channel answered, int idleLooks) {
      if (idleLooks == LOOKS_TO_BE_IDLE) {
        hangUp(answered, this);
        return;
      }
      usedLately = false;
      loop.schedule(
          mesh.idleMillis() / LOOKS_TO_BE_IDLE,
          () -> {
            if (!answered.equals(channel)) return;
            boolean busy = usedLately || batch.sizeBytes() > 0 || unsentBytes() > 0;
            watchForIdleness(answered, busy ? 0 : idleLooks + 1);
          });
    }
  }
}
