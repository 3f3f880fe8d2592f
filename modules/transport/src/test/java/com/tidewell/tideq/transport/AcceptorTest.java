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
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AcceptorTest {
  private static final int CLIENTS = 100;

  @Test
  void connectionsThatCameDuringALongTurnAreAllTakenInTheNext() throws Exception {
    var firstTurn = new CompletableFuture<Integer>();
    var loop = new NettyLoop("acceptor", firstTurn::completeExceptionally);
    var served = new AtomicInteger();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            List.of(loop),
            new ConnectionLimit(1_000),
            (_, _) -> {
              served.incrementAndGet();
              loop.atEndOfTurn(() -> firstTurn.complete(served.get()));
            });
    try {
      loop.execute(() -> connectAll((InetSocketAddress) listener.localAddress(), sockets));

      assertThat(firstTurn.get(30, TimeUnit.SECONDS)).isEqualTo(CLIENTS);
    } finally {
      loop.close();
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  @Timeout(30)
  void anOverworkedLoopGetsNoConnections() throws Exception {
    long startNanos = System.nanoTime();
    var busy =
        new NettyLoop("busy", Throwable::printStackTrace, () -> System.nanoTime() - startNanos);
    var loops = List.of(busy, new NettyLoop("idle", Throwable::printStackTrace, () -> 0));
    busy.join(loops);
    var served = new LinkedBlockingQueue<Integer>();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            loops,
            new ConnectionLimit(1_000),
            (_, index) -> served.add(index));
    try {
      while (!busy.isAboveItsShare()) busy.events().submit(() -> {}).sync();

      connectAll((InetSocketAddress) listener.localAddress(), sockets);

      for (int client = 0; client < CLIENTS; client++) assertThat(served.take()).isEqualTo(1);
    } finally {
      loops.forEach(NettyLoop::close);
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  @Timeout(30)
  void pastItsLimitAPortTakesAConnectionOnlyWhenAnotherHasClosed() throws Exception {
    var loop = new NettyLoop("acceptor", Throwable::printStackTrace);
    var served = new LinkedBlockingQueue<Channel>();
    var sockets = new ArrayList<Socket>();
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            List.of(loop),
            new ConnectionLimit(10),
            (channel, _) -> served.add(channel));
    try {
      loop.events()
          .submit(() -> connectAll((InetSocketAddress) listener.localAddress(), sockets))
          .sync();
      var open = new ArrayDeque<Channel>();
      while (open.size() < 10) open.add(served.take());
      assertThat(served.poll(200, TimeUnit.MILLISECONDS)).isNull();

      open.remove().close().sync();

      assertThat(served.take().isOpen()).isTrue();
      assertThat(served.poll(200, TimeUnit.MILLISECONDS)).isNull();
    } finally {
      loop.close();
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
