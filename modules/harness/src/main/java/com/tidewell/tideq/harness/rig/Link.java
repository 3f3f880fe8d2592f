package com.tidewell.tideq.harness.rig;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A TCP proxy for the connections that one node dials to another. */
final class Link implements Closeable {
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int CHUNKS_IN_TRANSIT = 4096;

  /** No bytes stand for the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, long dueNanos) {}

  private interface Pump {
    void run() throws IOException, InterruptedException;
  }

  private final Set<Relay> relays = ConcurrentHashMap.newKeySet();
  private final ServerSocket listener;
  private final int targetPort;
  private final Direction there;
  private final Direction back;

  Link(int port, int targetPort, Direction there, Direction back) throws IOException {
    this.targetPort = targetPort;
    this.there = there;
    this.back = back;
    listener = Ports.listen(port);
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Breaks the connections, losing whatever is in transit. */
  void reset() {
    relays.forEach(Relay::close);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    reset();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        new Relay(listener.accept()).start();
      } catch (IOException _) {
        // The link was closed, or that one connection broke.
      }
    }
  }

  private final class Relay {
    private final Set<Thread> pumps = ConcurrentHashMap.newKeySet();
    private final Socket sender;
    private final Socket target = new Socket();

    Relay(Socket sender) {
      this.sender = sender;
    }

    void start() {
      relays.add(this);
      pump(this::connect);
    }

    /** On platform threads, which a workload of many thousand virtual ones cannot starve. */
    private void pump(Pump pump) {
      Thread thread = Thread.ofPlatform().daemon().unstarted(() -> runOrClose(pump));
      pumps.add(thread);
      thread.start();
    }

    private void runOrClose(Pump pump) {
      try {
        pump.run();
      } catch (IOException | InterruptedException _) {
        close();
      }
    }

    private void connect() throws IOException, InterruptedException {
      there.awaitMend();
      sender.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
      carry(sender, target, there);
      carry(target, sender, back);
    }

    private void carry(Socket from, Socket to, Direction direction) {
      BlockingQueue<Chunk> inTransit = new ArrayBlockingQueue<>(CHUNKS_IN_TRANSIT);
      pump(() -> read(from, direction, inTransit));
      pump(() -> write(inTransit, direction, to));
    }

    private static void read(Socket from, Direction direction, BlockingQueue<Chunk> inTransit)
        throws IOException, InterruptedException {
      byte[] buffer = new byte[CHUNK_BYTES];
      for (int count = 1; count > 0; ) {
        count = Math.max(0, from.getInputStream().read(buffer));
        inTransit.put(new Chunk(Arrays.copyOf(buffer, count), direction.dueNanos()));
      }
    }

    private void write(BlockingQueue<Chunk> inTransit, Direction direction, Socket to)
        throws IOException, InterruptedException {
      for (Chunk chunk = inTransit.take(); ; chunk = inTransit.take()) {
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        direction.awaitMend();
        if (chunk.bytes().length == 0) {
          close();
          return;
        }
        to.getOutputStream().write(chunk.bytes());
      }
    }

    void close() {
      relays.remove(this);
      try (sender;
          target) {
        pumps.forEach(Thread::interrupt);
      } catch (IOException _) {
        // Nothing more can be done with a socket that will not close.
      }
    }
  }
}
