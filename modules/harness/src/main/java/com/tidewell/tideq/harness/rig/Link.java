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

/**
 * A TCP proxy for what one node sends to another.
 *
 * <p>A cut is silent, as on a real network: connections stay open and their bytes wait, to arrive
 * late when it is mended unless the link is reset first.
 */
final class Link implements Closeable {
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int CHUNKS_IN_TRANSIT = 4096;
  private static final int CUT_POLL_MILLIS = 5;

  /** No bytes stand for the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, long dueNanos) {}

  private interface Pump {
    void run() throws IOException, InterruptedException;
  }

  private final Set<Relay> relays = ConcurrentHashMap.newKeySet();
  private final ServerSocket listener;
  private final int targetPort;
  private volatile boolean cut;
  private volatile int delayMillis;

  Link(int port, int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = Ports.listen(port);
    Thread.ofPlatform().daemon().start(this::accept);
  }

  void cut() {
    cut = true;
  }

  void delay(int millis) {
    delayMillis = millis;
  }

  void mend() {
    cut = false;
    delayMillis = 0;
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
    private final BlockingQueue<Chunk> inTransit = new ArrayBlockingQueue<>(CHUNKS_IN_TRANSIT);
    private final Set<Thread> pumps = ConcurrentHashMap.newKeySet();
    private final Socket sender;
    private final Socket target = new Socket();

    Relay(Socket sender) {
      this.sender = sender;
    }

    void start() {
      relays.add(this);
      pump(this::read);
      pump(this::write);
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

    private void read() throws IOException, InterruptedException {
      byte[] buffer = new byte[CHUNK_BYTES];
      for (int count = 1; count > 0; ) {
        count = Math.max(0, sender.getInputStream().read(buffer));
        long dueNanos = System.nanoTime() + delayMillis * 1_000_000L;
        inTransit.put(new Chunk(Arrays.copyOf(buffer, count), dueNanos));
      }
    }

    private void write() throws IOException, InterruptedException {
      awaitMend();
      sender.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
      pump(this::passAnswers);
      for (Chunk chunk = inTransit.take(); ; chunk = inTransit.take()) {
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        awaitMend();
        if (chunk.bytes().length == 0) {
          close();
          return;
        }
        target.getOutputStream().write(chunk.bytes());
      }
    }

    /** Only a handshake flows this way, so it is neither delayed nor cut. */
    private void passAnswers() throws IOException, InterruptedException {
      target.getInputStream().transferTo(sender.getOutputStream());
      awaitMend();
      close();
    }

    private void awaitMend() throws InterruptedException {
      while (cut) {
        Thread.sleep(CUT_POLL_MILLIS);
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
