package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ArrayPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out which process answers at a peer's address. A copy of that peer has its ID, secret and
 * certificate, so nothing else tells the two apart. Safe for any thread.
 *
 * <p>It reads only the challenge, which names the process. A listener says that unasked, so two
 * nodes that call each other back do not wait for each other.
 */
final class CallBack {
  private final Mesh mesh;
  private final int node;
  private final List<Runnable> waiting = new ArrayList<>();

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

  /** Call it on the outbox's thread. The task runs on any, when a call has ended. */
  void call(Outbox outbox, Runnable done) {
    synchronized (this) {
      waiting.add(done);
      if (waiting.size() > 1) return;
    }
    var address = mesh.address(node);
    var channel = address == null ? null : mesh.newDialler(address);
    if (address == null || channel == null) {
      finish();
      return;
    }
    channel.pipeline().addLast(new Listening(outbox.arrays()));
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

  private void finish() {
    List<Runnable> tasks;
    synchronized (this) {
      tasks = List.copyOf(waiting);
      waiting.clear();
    }
    tasks.forEach(Runnable::run);
  }

  private final class Listening extends ChannelInboundHandlerAdapter {
    private final Frames frames = new Frames();
    private final ArrayPool arrays;

    Listening(ArrayPool arrays) {
      this.arrays = arrays;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      try {
        var frame = frames.next(input, LinkSecurity.CHALLENGE_BYTES, arrays);
        if (frame == null) return;
        reached(LinkSecurity.processOf(frame.rest()));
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
