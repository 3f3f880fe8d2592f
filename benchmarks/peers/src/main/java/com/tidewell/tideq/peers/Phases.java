package com.tidewell.tideq.peers;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The measurements. Each returns what the driver prints as one line of JSON. */
final class Phases {
  private static final int DRAIN_SECONDS = 45;

  record Millis(double p50, double p99, double p999, double max) {
    static Millis of(Recorder recorder) {
      Histogram micros = recorder.getIntervalHistogram();
      return new Millis(
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getValueAtPercentile(99.9) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  record Saturated(Sample.Usage usage, long residentMegabytes, Messages.Counts counts) {}

  record OpenLoop(
      long offered,
      Sample.Usage usage,
      Millis sendMillis,
      Millis sendToReceiveMillis,
      Messages.Counts counts) {}

  record Killed(
      long offered, Millis sendMillis, Millis sendToReceiveMillis, Messages.Counts counts) {}

  private final Options options;
  private final Messages messages;
  private final Peer peer;

  Phases(Options options, Messages messages, Peer peer) {
    this.options = options;
    this.messages = messages;
    this.peer = peer;
  }

  /** Opens the peer, and passes a message through every queue. */
  Messages.Counts setUp() throws Exception {
    peer.open();
    var generator = new Generator(options, messages, peer);
    for (int queue = 0; queue < options.queues; queue++) {
      generator.send(System.nanoTime());
    }
    return drain();
  }

  Saturated saturate() throws Exception {
    var generator = new Generator(options, messages, peer);
    generator.startClosedLoop();
    Sample.Usage usage = measure();
    long resident = Sample.residentMegabytes(options.pids);
    generator.stop();
    return new Saturated(usage, resident, drain());
  }

  OpenLoop openLoop(long rate) throws Exception {
    var generator = new Generator(options, messages, peer);
    generator.startOpenLoop((double) rate);
    Sample.Usage usage = measure();
    generator.stop();
    var counts = drain();
    return new OpenLoop(
        rate,
        usage,
        Millis.of(messages.sendMicros),
        Millis.of(messages.sendToReceiveMicros),
        counts);
  }

  Killed killLeader(long rate) throws Exception {
    var generator = new Generator(options, messages, peer);
    generator.startOpenLoop((double) rate);
    warmUp();
    var victim = ProcessHandle.of(options.pids.get(peer.hottestLeader())).orElseThrow();
    messages.failingOver = true;
    victim.destroyForcibly();
    waitWhileSending(options.seconds);
    generator.stop();
    var counts = drain();
    return new Killed(
        rate, Millis.of(messages.sendMicros), Millis.of(messages.sendToReceiveMicros), counts);
  }

  private Sample.Usage measure() throws IOException, InterruptedException {
    warmUp();
    var start = Sample.take(options.pids, messages);
    waitWhileSending(options.seconds);
    return Sample.take(options.pids, messages).since(start);
  }

  private void warmUp() throws InterruptedException {
    waitWhileSending(options.warmupSeconds);
    if (messages.limitReached()) {
      throw new IllegalStateException("--max-messages was reached before measuring began");
    }
    messages.sendMicros.reset();
    messages.sendToReceiveMicros.reset();
  }

  private void waitWhileSending(int seconds) throws InterruptedException {
    waitUntil(messages::limitReached, seconds);
  }

  private Messages.Counts drain() throws InterruptedException {
    waitUntil(
        () -> {
          var counts = messages.counts();
          // A kill can lose the confirmation of a delete that took effect.
          return messages.failingOver
              ? counts.acknowledged() == counts.sent() && counts.received() == counts.sent()
              : counts.completed() == counts.sent();
        },
        DRAIN_SECONDS);
    return messages.counts();
  }

  private static void waitUntil(BooleanSupplier condition, int maxSeconds)
      throws InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(maxSeconds);
    while (System.nanoTime() - endNanos < 0 && !condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
