package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** The receiving end of a link. */
final class InboundLink extends LinkHandler {
  private final Mesh mesh;
  private NettyLoop loop;

  /** Until our greeter has let us answer, the peer may send nothing more. */
  private @Nullable Meeting meeting;

  InboundLink(Mesh mesh, NettyLoop loop) {
    super(mesh, LinkSecurity.End.LISTENER);
    this.mesh = mesh;
    this.loop = loop;
  }

  @Override
  void onHello(Channel channel, Hello hello) {
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(512, 16 << 10, 2 * Batch.FULL_BYTES));
    var lane = mesh.loop(hello.lane());
    channel
        .deregister()
        .addListener(_ ->
            lane.adopt(
                channel,
                () -> {
                  loop = lane;
                  mesh.greeter()
                      .greeted(
                          hello.from(),
                          hello.greeting(),
                          () -> lane.execute(() -> answer(channel, hello)));
                }));
  }

  @Override
  void onFrame(Channel channel, Hello hello, Bytes frame) {
    var met = meeting;
    if (met == null) throw new MalformedException("messages before the greeting");
    var contents = Batch.decode(frame);
    loop.guard(() -> {
      met.stamped(contents.stamp());
      if (isParted()) return;
      if (met.isStale()) {
        // Closing at once would lose the stamps of a dead run's last batches.
        var _ = askToPart(channel);
        return;
      }
      for (var parcel : contents.parcels()) {
        mesh.switchboard().deliver(loop, hello.from(), parcel.port(), parcel.message());
      }
    });
  }

  private void answer(Channel channel, Hello hello) {
    var own = mesh.hello(hello.from(), hello.lane());
    meeting = mesh.greeter().meet(hello.from(), own.greeting(), hello.greeting());
    sayHello(channel, own);
  }
}
