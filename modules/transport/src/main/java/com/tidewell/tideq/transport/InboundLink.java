package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Greeter.Meeting;
import com.tidewell.tideq.base.MalformedException;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** The end of a link that was dialled. It offers the way back to its thread's sender. */
final class InboundLink extends LinkHandler {
  private final Mesh mesh;
  private final Strangers strangers;

  /** Until our greeter has let us answer, the peer may send nothing more. */
  private @Nullable Meeting meeting;

  /** Present once it has been offered this connection. */
  private @Nullable OutboundLink wayBack;

  private boolean admitted;

  /** Whether it was admitted while this node knew no address at which to call it back. */
  private boolean onTrust;

  InboundLink(Mesh mesh, Outbox outbox, Strangers strangers) {
    super(mesh, outbox, LinkSecurity.End.LISTENER);
    this.strangers = strangers;
    this.mesh = mesh;
  }

  @Override
  void onHello(Channel channel, Hello hello) {
    strangers.recognise(channel);
    var callBack = mesh.peer(hello.from()).callBack();
    onTrust = !mesh.knows(hello.from());
    if (onTrust || callBack.hasReached(peersProcess())) {
      admit(channel, hello);
      return;
    }
    var thread = outbox().thread();
    callBack.call(
        outbox(), peersProcess(), found -> thread.execute(() -> calledBack(channel, hello, found)));
  }

  @Override
  boolean isAdmitted() {
    return admitted;
  }

  private void calledBack(Channel channel, Hello hello, boolean found) {
    if (!channel.isOpen()) return;
    if (found) {
      admit(channel, hello);
      return;
    }
    mesh.complain(
        channel.remoteAddress(),
        "it calls itself node %d, and does not answer at that node's address. If the node's name has a new address, it is linked once that resolves here. If this goes on, it may belong to a copy of the cluster, or have moved to a host that 'founders' or 'movedNodes' in node.yaml should name"
            .formatted(hello.from()));
    close(channel);
  }

  private void admit(Channel channel, Hello hello) {
    admitted = true;
    expectBatches(channel);
    var reader = mesh.outbox(Math.floorMod(hello.thread(), mesh.group().size()));
    var thread = reader.thread();
    Runnable answer = () -> thread.execute(() -> answer(channel, hello));
    Runnable greet = () -> mesh.greeter().greeted(hello.from(), hello.greeting(), answer);
    channel.deregister().addListener(_ -> thread.execute(() -> settle(channel, reader, greet)));
  }

  @Override
  void onFrame(Channel channel, Hello hello, Decoder frame) {
    var met = meeting;
    if (met == null) throw new MalformedException("messages before the greeting");
    if (onTrust && mesh.knows(hello.from())) part(channel);
    // Only its first batch shows that the dialler has dealt with our greeting.
    // The sender may have kept its own connection, and lost that since.
    if (wayBack == null ? isWayBack(hello) : !wayBack.isOpen()) {
      var link = mesh.peer(hello.from()).link(hello.kind(), hello.thread());
      wayBack = link;
      link.thread().guard(() -> link.offer(channel, this, met));
    }
    deliver(channel, hello.from(), met, frame);
  }

  /** A peer may dial for a thread that an earlier run of this node had, and this one lacks. */
  private boolean isWayBack(Hello hello) {
    return hello.thread() >= 0 && hello.thread() < mesh.group().size();
  }

  private void answer(Channel channel, Hello hello) {
    var own = mesh.hello(hello.from(), hello.thread(), hello.kind());
    meeting = mesh.greeter().meet(hello.from(), own.greeting(), hello.greeting());
    sayHello(channel, own);
  }
}
