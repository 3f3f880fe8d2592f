package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;

/** The receiving end of a link. */
final class InboundLink extends LinkHandler {
  private final Mesh mesh;
  private NettyLoop loop;

  /** Until our greeter has let us answer, the peer may send nothing more. */
  private boolean greeted;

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
  void onFrame(Hello hello, Bytes frame) {
    if (!greeted) throw new MalformedException("messages before the greeting");
    var contents = Batch.decode(frame);
    loop.guard(() -> {
      mesh.greeter().stamped(hello.from(), hello.greeting(), contents.stamp());
      for (var parcel : contents.parcels()) {
        mesh.switchboard().deliver(loop, hello.from(), parcel.port(), parcel.message());
      }
    });
  }

  private void answer(Channel channel, Hello hello) {
    greeted = true;
    sayHello(channel, hello.from(), hello.lane());
  }
}
