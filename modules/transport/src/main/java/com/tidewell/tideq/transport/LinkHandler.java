package com.tidewell.tideq.transport;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.transport.LinkSecurity.End;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a link do. Each sends a random challenge, and answers the other's with a signed
 * {@link Hello}, the dialler first. Batches follow, and an empty frame if the link closes for want
 * of use or for a new greeting.
 */
abstract class LinkHandler extends ChannelInboundHandlerAdapter {
  static final long HELLO_TIMEOUT_MILLIS = 3_000;

  private final Mesh mesh;
  private final End end;
  private final Intake intake;
  private final UnsentBudget.Charge unsent;
  private final Frames frames = new Frames();
  private final Bytes ownChallenge;
  private final Batch batch = new Batch();

  /** That of the thread which reads the connection. */
  private Outbox outbox;

  private @Nullable LinkSocket socket;
  private @Nullable Bytes peersChallenge;
  private @Nullable Hello hello;
  private ClusterClock.@Nullable Sender peersClock;

  /** TLS may keep a closed channel open a little longer. */
  private boolean refused;

  private boolean parted;

  LinkHandler(Mesh mesh, Outbox outbox, End end) {
    this.outbox = outbox;
    this.mesh = mesh;
    this.end = end;
    ownChallenge = mesh.newChallenge();
    intake = new Intake(mesh.group());
    unsent = mesh.unsent().new Charge();
  }

  void onChallenge(Channel channel) {}

  abstract void onHello(Channel channel, Hello hello);

  abstract void onFrame(Channel channel, Hello hello, Decoder frame);

  /** Whether the process that has said hello counts as its node, and so is missed when it goes. */
  boolean isAdmitted() {
    return true;
  }

  /** Known from the challenge on. */
  final long peersProcess() {
    return LinkSecurity.processOf(requireNonNull(peersChallenge));
  }

  final Outbox outbox() {
    return outbox;
  }

  /** Readies the channel for batches, which are larger than anything before them. */
  static void expectBatches(Channel channel) {
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(512, 16 << 10, 2 * Batch.FULL_BYTES));
  }

  /** Registers the channel, and then runs the task. Call it on the thread that is to read it. */
  final void settle(Channel channel, Outbox reader, Runnable task) {
    var thread = reader.thread();
    outbox = reader;
    socket = LinkSocket.of(channel, this, thread.linkBuffers());
    thread.adoptLink(channel, socket, task);
  }

  final boolean hasHeardHello() {
    return hello != null;
  }

  /** Hands a batch's messages to their ports, unless the two ends must greet again first. */
  final void deliver(Channel channel, int from, Meeting meeting, Decoder frame) {
    batch.open(frame);
    outbox.thread().clock().nextStep();
    try {
      meeting.stamped(batch.stamp());
      if (meeting.isStale()) part(channel);
      if (!parted) deliverMessages(channel, from);
    } catch (RuntimeException | Error e) {
      outbox.thread().fail(e);
    }
    batch.close();
  }

  private void deliverMessages(Channel channel, int from) {
    if (peersClock == null) peersClock = mesh.peer(from).clockOf(peersProcess());
    if (!mesh.group().clusterClock().hear(peersClock, batch.clock())) return;
    mesh.peer(from).hasActiveThreads(batch.threads());
    int passedBytes = 0;
    while (batch.next()) {
      int bytes = batch.message().remaining();
      if (outbox.deliver(from, batch.port(), batch.message()))
        passedBytes += bytes + Handoff.HEAD_BYTES;
    }
    if (passedBytes > 0) intake.passedOn(channel, outbox, passedBytes);
  }

  final void write(Channel channel, Encoder content) {
    if (socket != null) {
      socket.write(
          frames.header(content.array(), 0, content.size()), content.array(), content.size());
    } else {
      var frame = frames.frame(channel, content.array(), 0, content.size());
      var _ = channel.writeAndFlush(frame, channel.voidPromise());
    }
    unsent.count(channel);
  }

  private void write(Channel channel, Bytes content) {
    var _ =
        channel.writeAndFlush(
            frames.frame(channel, content.array(), content.offset(), content.length()));
  }

  /** Begins the exchange on a connected channel. */
  final void challenge(Channel channel) {
    write(channel, ownChallenge);
    Runnable giveUp =
        () -> {
          if (hello == null) close(channel);
        };
    var _ = channel.eventLoop().schedule(giveUp, HELLO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  final void sayHello(Channel channel, Hello own) {
    var signed = mesh.security().sign(end, requireNonNull(peersChallenge), own);
    write(channel, signed);
  }

  /**
   * Has the other end close the link, so that neither takes the other for dead. Closing it here
   * would lose the stamps of a dead run's last batches.
   */
  final void part(Channel channel) {
    if (parted) return;
    parted = true;
    write(channel, Bytes.EMPTY);
  }

  final boolean isParted() {
    return parted;
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      read(context.channel(), input);
    } finally {
      input.release();
    }
  }

  /** The bytes are lent. */
  final void read(Channel channel, ByteBuf input) {
    Decoder frame;
    while (!refused
        && channel.isOpen()
        && (frame = frames.next(input, maxFrameBytes(), outbox.arrays())) != null) {
      take(channel, frame);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    if (hello == null || !isAdmitted()) return;
    if (parted) mesh.switchboard().linkParted(hello.from());
    else mesh.switchboard().linkLost(hello.from());
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!refused && !(cause instanceof IOException))
      mesh.complain(context.channel().remoteAddress(), cause.toString());
    refused = true;
    close(context.channel());
  }

  static void close(Channel channel) {
    var _ = channel.close();
  }

  private int maxFrameBytes() {
    if (peersChallenge == null) return LinkSecurity.CHALLENGE_BYTES;
    return hello == null ? Hello.MAX_BYTES : Batch.MAX_BYTES;
  }

  private void take(Channel channel, Decoder frame) {
    if (peersChallenge == null) {
      if (frame.remaining() != LinkSecurity.CHALLENGE_BYTES)
        throw new MalformedException("a short challenge");
      peersChallenge = frame.rest();
      onChallenge(channel);
    } else if (hello == null) {
      hello =
          mesh.checked(mesh.security().verify(channel, end.other(), ownChallenge, frame.rest()));
      onHello(channel, hello);
    } else if (frame.remaining() == 0) {
      parted = true;
      close(channel);
    } else {
      onFrame(channel, hello, frame);
    }
  }
}
