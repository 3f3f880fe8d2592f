package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** The end of a link that was dialled. It offers the way back to this loop's sender. */
final class InboundLink extends LinkHandler {
  private final Mesh mesh;
  private final Strangers strangers;
  private NettyLoop loop;

  /** Until our greeter has let us answer, the peer may send nothing more. */
  private @Nullable Meeting meeting;

  private boolean offered;

  InboundLink(Mesh mesh, NettyLoop loop, Strangers strangers) {
    super(mesh, LinkSecurity.End.LISTENER);
    this.strangers = strangers;
    this.mesh = mesh;
    this.loop = loop;
  }

  @Override
  void onHello(Channel channel, Hello hello) {
    strangers.recognise(channel);
    expectBatches(channel);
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
    // Only its first batch shows that the dialler has dealt with our greeting.
    if (!offered && isWayBack(hello)) {
      offered = true;
      var link = mesh.lane(hello.lane()).link(hello.kind(), hello.from());
      loop.guard(() -> link.offer(channel, this, met));
    }
    deliver(channel, loop, hello.from(), met, frame);
  }

  /** A peer with more loops dials each of ours several times. Those would oust one another. */
  private boolean isWayBack(Hello hello) {
    return hello.lane() < mesh.lanes();
  }

  private void answer(Channel channel, Hello hello) {
    var own = mesh.hello(hello.from(), hello.lane(), hello.kind());
    meeting = mesh.greeter().meet(hello.from(), own.greeting(), hello.greeting());
    sayHello(channel, own);
  }
}
