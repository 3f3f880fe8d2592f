package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ArrayPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out which process answers at a peer's addresses. A copy of that peer has its ID, secret and
 * certificate, so nothing else tells the two apart. Safe for any thread.
 *
 * <p>It reads only the challenge, which names the process. A listener says that unasked, so two
 * nodes that call each other back do not wait for each other.
 */
final class CallBack {
  private record Question(long caller, Consumer<Boolean> answer) {}

  private final Mesh mesh;
  private final int node;
  private final List<Question> waiting = new ArrayList<>();
  private int callsUnderWay;

  /** The one that answered last. No process is named by a negative number. */
  private volatile long process = -1;

  CallBack(Mesh mesh, int node) {
    this.mesh = mesh;
    this.node = node;
  }

  boolean hasReached(long caller) {
    return process == caller;
  }

  void reached(long answering) {
    process = answering;
  }

  /**
   * Calls all the peer's addresses at once. Use it on the outbox's thread.
   *
   * @param answer told on any thread whether that process has answered: as soon as it has, or else
   *     when the last call has ended
   */
  void call(Outbox outbox, long caller, Consumer<Boolean> answer) {
    var addresses = mesh.addresses(node);
    synchronized (this) {
      waiting.add(new Question(caller, answer));
      if (callsUnderWay > 0) return;
      callsUnderWay = addresses.size() + 1;
    }
    for (var address : addresses) call(outbox, address);
    finish();
  }

  private void call(Outbox outbox, InetSocketAddress address) {
    var channel = mesh.newDialler(address);
    if (channel == null) {
      finish();
      return;
    }
    channel.pipeline().addLast(new Listening(address, outbox.arrays()));
    outbox
        .thread()
        .adopt(
            channel,
            () -> {
              channel.closeFuture().addListener(_ -> finish());
              Runnable hangUp = () -> LinkHandler.close(channel);
              outbox.thread().schedule(LinkHandler.HELLO_TIMEOUT_MILLIS, hangUp);
              channel
                  .connect(address)
                  .addListener(connected -> {
                    if (!connected.isSuccess()) hangUp.run();
                  });
            });
  }

  private void heard(long answering, InetSocketAddress address) {
    reached(answering);
    List<Question> settled;
    synchronized (this) {
      settled = waiting.stream().filter(each -> each.caller() == answering).toList();
      waiting.removeAll(settled);
    }
    if (!settled.isEmpty()) mesh.peer(node).addressChoice().answered(address);
    settled.forEach(each -> each.answer().accept(true));
  }

  private void finish() {
    List<Question> left;
    synchronized (this) {
      if (--callsUnderWay > 0) return;
      left = List.copyOf(waiting);
      waiting.clear();
    }
    left.forEach(each -> each.answer().accept(hasReached(each.caller())));
  }

  private final class Listening extends ChannelInboundHandlerAdapter {
    private final Frames frames = new Frames();
    private final InetSocketAddress address;
    private final ArrayPool arrays;

    Listening(InetSocketAddress address, ArrayPool arrays) {
      this.address = address;
      this.arrays = arrays;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      try {
        var frame = frames.next(input, LinkSecurity.CHALLENGE_BYTES, arrays);
        if (frame == null) return;
        heard(LinkSecurity.processOf(frame.rest()), address);
        LinkHandler.close(context.channel());
      } finally {
        input.release();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LinkHandler.close(context.channel());
    }
  }
}
