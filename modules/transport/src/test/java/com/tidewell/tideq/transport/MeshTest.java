package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class MeshTest {
  private static final int PORT = Ports.shard(1);

  private final List<NettyLoop> running = new ArrayList<>();
  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  private final class TestNode implements Greeter {
    final List<NettyLoop> loops =
        List.of(new NettyLoop("a", failures::add), new NettyLoop("b", failures::add));
    final BlockingQueue<Bytes> received = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> lost = new LinkedBlockingQueue<>();
    final BlockingQueue<Runnable> heldGreetings = new LinkedBlockingQueue<>();
    final Peers peers;
    volatile boolean holdsGreetings;
    volatile long lastStamp;

    TestNode(long cluster, int id) throws IOException {
      running.addAll(loops);
      var mesh =
          new Mesh(
              LinkSecurity.loopbackOnly(Bytes.utf8("cluster " + cluster)),
              id,
              loops,
              this,
              addresses::get);
      peers = mesh.peers(1);
      peers.listen(PORT, (_, message) -> received.add(message));
      peers.onLinkLost(lost::add);
      addresses.put(
          id,
          (InetSocketAddress)
              mesh.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                  .localAddress());
    }

    void send(int to, Bytes message) {
      loops.get(1).execute(() -> peers.send(to, PORT, out -> out.raw(message)));
    }

    @Override
    public Bytes greeting(int peer) {
      return Bytes.EMPTY;
    }

    @Override
    public void greeted(int peer, Bytes greeting, Runnable proceed) {
      if (holdsGreetings) heldGreetings.add(proceed);
      else proceed.run();
    }

    @Override
    public long stamp() {
      return 42;
    }

    @Override
    public void stamped(int peer, Bytes greeting, long stamp) {
      lastStamp = stamp;
    }
  }

  @AfterEach
  void stop() {
    running.forEach(NettyLoop::close);
    assertThat(failures).isEmpty();
  }

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() throws Exception {
    var one = new TestNode(7, 1);
    var two = new TestNode(7, 2);
    var large = new byte[Peers.MAX_MESSAGE_BYTES];
    new SplittableRandom(1).nextBytes(large);
    one.send(2, Bytes.EMPTY);
    assertThat(two.received.take()).isEqualTo(Bytes.EMPTY);

    one.send(2, Bytes.wrap(large));
    one.send(2, Bytes.utf8("after"));

    assertThat(two.received.take()).isEqualTo(Bytes.wrap(large));
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("after"));
    assertThat(two.lastStamp).isEqualTo(42);
  }

  @Test
  void noMessageIsHeardBeforeTheGreetingHasBeenDealtWith() throws Exception {
    var one = new TestNode(7, 1);
    var two = new TestNode(7, 2);
    two.holdsGreetings = true;

    one.send(2, Bytes.utf8("vote for me"));
    var proceed = two.heldGreetings.take();

    assertThat(two.received.poll(200, TimeUnit.MILLISECONDS)).isNull();
    proceed.run();
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("vote for me"));
  }

  @Test
  void aNodeOfAnotherClusterIsNotHeard() throws Exception {
    var stranger = new TestNode(8, 3);
    var one = new TestNode(7, 1);
    var two = new TestNode(7, 2);

    stranger.send(2, Bytes.utf8("from a stranger"));
    one.send(2, Bytes.utf8("from a peer"));

    assertThat(two.received.take()).isEqualTo(Bytes.utf8("from a peer"));
    assertThat(two.received.poll(200, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void aPeerThatStopsIsReported() throws Exception {
    var one = new TestNode(7, 1);
    var two = new TestNode(7, 2);
    one.send(2, Bytes.EMPTY);
    two.received.take();

    one.loops.forEach(NettyLoop::close);

    assertThat(two.lost.take()).isEqualTo(1);
  }
}
