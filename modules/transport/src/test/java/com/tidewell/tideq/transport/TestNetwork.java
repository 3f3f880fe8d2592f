package com.tidewell.tideq.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Nodes on real loopback sockets, which record what reaches them. */
final class TestNetwork implements AutoCloseable {
  static final Bytes SECRET = Bytes.utf8("this cluster");
  static final long STAMP = 42;
  static final int MAX_STRANGERS = 32;

  static final int PORT = Ports.shard(1);

  /** One that takes no calls. */
  static final int OTHER_PORT = Ports.RELAY;

  final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();

  /** Further addresses of a node, which come before its own. */
  final Map<Integer, List<InetSocketAddress>> decoys = new ConcurrentHashMap<>();

  long idleMillis = 60_000;

  private final List<LoopGroup> running = new ArrayList<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  Node start(int id) throws IOException {
    return start(id, LinkSecurity.loopbackOnly(SECRET));
  }

  Node start(int id, LinkSecurity security) throws IOException {
    return new Node(id, security, 2, 1);
  }

  /** Starts a second process with that node's ID, at an address that nobody has for it. */
  Node startCopyOf(int id) throws IOException {
    var original = requireNonNull(addresses.get(id));
    var copy = start(id);
    addresses.put(id, original);
    return copy;
  }

  Node startWithOneLoop(int id) throws IOException {
    return new Node(id, LinkSecurity.loopbackOnly(SECRET), 1, 1);
  }

  Node start(int id, int loops, int threads) throws IOException {
    return new Node(id, LinkSecurity.loopbackOnly(SECRET), loops, threads);
  }

  @Override
  public void close() {
    running.forEach(LoopGroup::close);
    assertThat(failures).isEmpty();
  }

  private List<InetSocketAddress> addressesOf(int id) {
    return Stream.concat(
            decoys.getOrDefault(id, List.of()).stream(), Stream.ofNullable(addresses.get(id)))
        .toList();
  }

  /** The budget of the nodes that start from now on. */
  long unsentBytes = 96 << 20;

  final class Node implements Greeter {
    final ClusterVersion version = new ClusterVersion(ClusterVersion.NONE);
    final LoopGroup group;
    final List<Loop> loops;
    final Mesh mesh;
    final BlockingQueue<Bytes> received = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> lost = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> parted = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> greetedBy = new LinkedBlockingQueue<>();
    final BlockingQueue<Runnable> heldGreetings = new LinkedBlockingQueue<>();

    /** Raising it makes every meeting so far stale. */
    final AtomicInteger news = new AtomicInteger();

    final InetSocketAddress address;
    volatile boolean holdsGreetings;
    volatile long lastStamp;

    private final int id;

    private Node(int id, LinkSecurity security, int lanes, int threads) throws IOException {
      this.id = id;
      group = TestLoops.onOwnThreads(lanes, failures::add);
      TestLoops.spreadOver(group, threads);
      loops = group.loops();
      running.add(group);
      mesh =
          new Mesh(
              security,
              id,
              group,
              version,
              this,
              TestNetwork.this::addressesOf,
              unsentBytes,
              idleMillis);
      Peers peers = mesh.peers(lanes - 1);
      peers.listen(PORT, (_, message) -> received.add(message.rest()));
      peers.listen(OTHER_PORT, (_, message) -> received.add(message.rest()));
      peers.onLinkLost(lost::add);
      peers.onLinkParted(parted::add);
      address =
          (InetSocketAddress)
              mesh.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), MAX_STRANGERS)
                  .localAddress();
      addresses.put(id, address);
    }

    /** Finds out which process that node is, as any earlier link would have, and opens none. */
    void callBack(int node) {
      var done = new CompletableFuture<Boolean>();
      var outbox = mesh.outbox(0);
      outbox.thread().execute(() -> mesh.peer(node).callBack().call(outbox, 0, done::complete));
      done.join();
    }

    void send(int to, Bytes message) {
      sendFromLane(loops.size() - 1, to, message);
    }

    void sendUrgent(int to, int port, Bytes message) {
      loops.getFirst().execute(() -> mesh.peers(0).sendUrgent(to, port, out -> out.raw(message)));
    }

    void sendFromLane(int lane, int to, Bytes message) {
      loops.get(lane).execute(() -> mesh.peers(lane).send(to, PORT, out -> out.raw(message)));
    }

    /** Whether the first loop's link to that node is free of congestion, or comes to be in time. */
    boolean findsRoomFor(int to, Duration patience) throws InterruptedException {
      var congested = (Supplier<Boolean>) () -> mesh.peers(0).isCongested(to);
      for (long waited = 0; waited < patience.toMillis(); waited++) {
        if (!CompletableFuture.supplyAsync(congested, loops.getFirst()).join()) return true;
        Thread.sleep(1);
      }
      return false;
    }

    /** Sends again and again, as the layers above do, until the other hears something. */
    void assertReaches(Node other) throws InterruptedException {
      do {
        send(other.id, Bytes.utf8("from " + id));
      } while (other.received.poll(100, TimeUnit.MILLISECONDS) == null);
    }

    /** Lets the link fall idle again and again. Neither end may report it as lost. */
    void assertReopensWithoutAlarm(Node other) throws InterruptedException {
      while (other.greetedBy.size() < 3) {
        assertReaches(other);
        Thread.sleep(5 * idleMillis);
      }
      assertThat(lost).isEmpty();
      assertThat(other.lost).isEmpty();
    }

    /** A refused node is not heard, greeted or even reported as lost, at either end. */
    void assertRefusedBy(Node other) throws InterruptedException {
      for (int attempt = 0; attempt < 5; attempt++) {
        send(other.id, Bytes.utf8("let me in"));
        assertThat(other.received.poll(100, TimeUnit.MILLISECONDS)).isNull();
      }
      assertThat(greetedBy).isEmpty();
      assertThat(other.greetedBy).doesNotContain(id);
      assertThat(other.lost).isEmpty();
    }

    @Override
    public Bytes greeting(int peer) {
      return Bytes.EMPTY;
    }

    @Override
    public void greeted(int peer, Bytes greeting, Runnable proceed) {
      greetedBy.add(peer);
      if (holdsGreetings) heldGreetings.add(proceed);
      else proceed.run();
    }

    @Override
    public long stamp() {
      return STAMP;
    }

    @Override
    public Meeting meet(int peer, Bytes said, Bytes heard) {
      int newsThen = news.get();
      return new Meeting() {
        @Override
        public void stamped(long stamp) {
          lastStamp = stamp;
        }

        @Override
        public boolean isStale() {
          return news.get() != newsThen;
        }
      };
    }
  }
}
