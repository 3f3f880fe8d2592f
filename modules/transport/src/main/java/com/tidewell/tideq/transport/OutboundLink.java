package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a link. It dials when it has something to send, drops what it cannot send, and
 * hangs up when it has long had nothing.
 */
final class OutboundLink {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final long REDIAL_MILLIS = 50;
  private static final int LOOKS_TO_BE_IDLE = 4;
  private static final int CONGESTED_BYTES = 4 << 20;

  /** Past this much unsent, batches are lost, as they may be on any network. */
  private static final long MAX_UNSENT_BYTES = 24 << 20;

  private record Open(Meeting meeting, Runnable hangUp) {}

  private final Mesh mesh;
  private final NettyLoop loop;
  private final int lane;
  private final int peer;
  private final Runnable flushTask = this::flushAtEndOfTurn;
  private Batch batch = new Batch();
  private @Nullable Channel channel;

  /** Present once the greetings are done. */
  private @Nullable Open open;

  private boolean flushDue;
  private boolean usedLately;
  private long redialAtMillis;

  OutboundLink(Mesh mesh, int lane, int peer) {
    this.mesh = mesh;
    this.loop = mesh.loop(lane);
    this.lane = lane;
    this.peer = peer;
  }

  void send(int port, Encodable message) {
    if (channel == null) dial();
    if (channel == null || unsentBytes() > MAX_UNSENT_BYTES) return;
    // While the link is being opened, one batch waits for it.
    if (open == null && batch.sizeBytes() >= Batch.FULL_BYTES) return;
    batch.add(port, message);
    if (batch.sizeBytes() >= Batch.FULL_BYTES) {
      flush();
    } else if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(flushTask);
    }
  }

  boolean isCongested() {
    return open != null ? unsentBytes() > CONGESTED_BYTES : batch.sizeBytes() >= Batch.FULL_BYTES;
  }

  private long unsentBytes() {
    var unsent = channel == null ? null : channel.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes();
  }

  private void flushAtEndOfTurn() {
    flushDue = false;
    flush();
  }

  private void flush() {
    if (channel == null || open == null || batch.sizeBytes() == 0) return;
    if (open.meeting().isStale()) {
      open.hangUp().run();
      return;
    }
    usedLately = true;
    var _ =
        channel.writeAndFlush(
            Frames.frame(channel, batch.finish(mesh.greeter().stamp())), channel.voidPromise());
  }

  private void dial() {
    if (loop.nowMillis() < redialAtMillis) return;
    redialAtMillis = loop.nowMillis() + REDIAL_MILLIS;
    var address = mesh.address(peer);
    if (address == null) return;
    var dialled = Sockets.newLink();
    channel = dialled;
    dialled.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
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

  private void forget(Channel ended) {
    if (!ended.equals(channel)) return;
    channel = null;
    open = null;
    batch = new Batch();
  }

  /** The peer sends nothing on this connection but its hello. */
  private final class Answers extends LinkHandler {
    private Bytes said = Bytes.EMPTY;

    Answers() {
      super(mesh, LinkSecurity.End.DIALLER);
    }

    @Override
    void onChallenge(Channel answered) {
      var own = mesh.hello(peer, lane);
      said = own.greeting();
      sayHello(answered, own);
    }

    @Override
    void onHello(Channel answered, Hello hello) {
      if (hello.from() != peer)
        throw new MalformedException("node " + hello.from() + " answers for node " + peer);
      loop.guard(() -> {
        var meeting = mesh.greeter().meet(peer, said, hello.greeting());
        mesh.greeter()
            .greeted(peer, hello.greeting(), () -> loop.execute(() -> begin(answered, meeting)));
      });
    }

    @Override
    void onFrame(Channel answered, Hello hello, Bytes frame) {
      throw new MalformedException("messages on a link that only sends");
    }

    private void begin(Channel answered, Meeting meeting) {
      if (!answered.equals(channel)) return;
      open = new Open(meeting, () -> hangUp(answered));
      flush();
      watchForIdleness(answered, 0);
    }

    private void hangUp(Channel answered) {
      forget(answered);
      part(answered);
    }

    /** Looks now and then, which spares each send a reading of the clock. */
    private void watchForIdleness(Channel answered, int idleLooks) {
      if (idleLooks == LOOKS_TO_BE_IDLE) {
        hangUp(answered);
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
