package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AcceptorTest {
  private static final int CLIENTS = 100;

  @Test
  void connectionsThatCameDuringALongTurnAreAllTakenInTheNext() throws Exception {
    var firstTurn = new CompletableFuture<Integer>();
    var group = new LoopGroup(1, firstTurn::completeExceptionally);
    var loop = group.loop(0);
    var served = new AtomicInteger();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(1_000),
            (_, _) -> {
              served.incrementAndGet();
              loop.atEndOfTurn(() -> firstTurn.complete(served.get()));
            });
    try {
      loop.execute(() -> connectAll((InetSocketAddress) listener.localAddress(), sockets));

      assertThat(firstTurn.get(30, TimeUnit.SECONDS)).isEqualTo(CLIENTS);
    } finally {
      group.close();
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  @Timeout(30)
  void anOverworkedThreadGetsNoConnections() throws Exception {
    var group = new LoopGroup(2, Throwable::printStackTrace);
    TestLoops.keepTicking(group.loop(0));
    TestLoops.await(() -> IntStream.range(0, 1_000).allMatch(group.loop(0)::keepsClient));
    var busy = new AtomicBoolean(true);
    TestLoops.keepBusy(group.loop(0), busy::get);
    var served = new LinkedBlockingQueue<Integer>();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(1_000),
            (_, index) -> served.add(index));
    try {
      TestLoops.await(() -> IntStream.range(0, 1_000).noneMatch(group.loop(0)::keepsClient));

      connectAll((InetSocketAddress) listener.localAddress(), sockets);

      for (int client = 0; client < CLIENTS; client++) assertThat(served.take()).isEqualTo(1);
    } finally {
      busy.set(false);
      group.close();
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  @Timeout(30)
  void pastItsLimitAPortTakesAConnectionOnlyWhenAnotherHasClosed() throws Exception {
    var group = new LoopGroup(1, Throwable::printStackTrace);
    var served = new LinkedBlockingQueue<Channel>();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(10),
            (channel, _) -> served.add(channel));
    try {
      group
          .thread(0)
          .events()
          .submit(() -> connectAll((InetSocketAddress) listener.localAddress(), sockets))
          .sync();
      var open = new ArrayDeque<Channel>();
      while (open.size() < 10) open.add(served.take());
      assertThat(served.poll(200, TimeUnit.MILLISECONDS)).isNull();

      open.remove().close().sync();

      assertThat(served.take().isOpen()).isTrue();
      assertThat(served.poll(200, TimeUnit.MILLISECONDS)).isNull();
    } finally {
      group.close();
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  @Timeout(30)
  void aCrowdOfStrangersOnThePeerPortNeitherCutsALinkNorKeepsAPeerOut() throws Exception {
    var sockets = new ArrayList<Socket>();
    try (var network = new TestNetwork()) {
      var crowded = network.start(1);
      network.start(2).assertReaches(crowded);

      connectAll(crowded.address, sockets);

      // Well before it would be dropped for saying nothing.
      sockets.getFirst().setSoTimeout(2_000);
      sockets.getFirst().getInputStream().readAllBytes();
      crowded.received.clear();
      network.start(3).assertReaches(crowded);
      assertThat(crowded.lost).isEmpty();
    } finally {
      for (var socket : sockets) socket.close();
    }
  }

  private static void connectAll(InetSocketAddress address, List<Socket> sockets) {
    try {
      while (sockets.size() < CLIENTS)
        sockets.add(new Socket(address.getAddress(), address.getPort()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
