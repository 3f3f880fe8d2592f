package com.tidewell.tideq.bench;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Conducts a run, a fill or a drain: starts the workers, watches them, and checks the end state.
 */
final class LoadRun {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** The counters at one moment. */
  private record Reading(
      long nanos, long done, long backlog, long unsent, long generatorMillis, long serverMillis) {}

  private record Span(Reading from, Reading to) {}

  private final Session session;
  private final Options options;
  private final Load load;
  private final Plan plan;
  private final Tally tally = new Tally();
  private final ServerCpu serverCpu;
  private final List<Producer> producers = new ArrayList<>();
  private long lastLineNanos;
  private long lastLineDone;

  LoadRun(Session session, Options.Mode mode, Queues queues, Bodies bodies) {
    this.session = session;
    options = session.options;
    plan = Plan.of(options, mode, session.traffic);
    load = new Load(session, plan, queues, bodies, tally);
    serverCpu = new ServerCpu(session);
    lastLineNanos = plan.startNanos();
  }

  LoadReport run() {
    var expected = new long[load.queues().size()];
    Span span =
        switch (plan.mode()) {
          case FILL -> fill(expected);
          case DRAIN -> drain();
          default -> flow();
        };
    if (session.timeline != null) writeRow(session.timeline);
    return report(span, check(expected));
  }

  private Span flow() {
    session.changes.poll();
    startProducers();
    watchUntil("warm-up", Session.after(options.warmup));
    tally.timers().forEach(Timer::reset);
    var _ = session.slowCalls.take();
    Reading from = read();
    watchUntil("run", session.measured());
    Reading to = read();
    producers.forEach(Producer::stop);
    producers.clear();
    awaitDeletes();
    return new Span(from, to);
  }

  private Span fill(long[] expected) {
    Reading from = read();
    startProducers();
    watchUntil("fill", () -> done() == plan.maxSends() * options.batch);
    var span = new Span(from, read());
    long[] sends = session.traffic.sendsPerQueue(plan.maxSends());
    Arrays.setAll(expected, queue -> sends[queue] * options.batch);
    return span;
  }

  /** The fill's sends are computed again from the same options, and taken as acknowledged. */
  private Span drain() {
    long messages = plan.maxSends() * options.batch;
    tally.sends.set(plan.maxSends());
    tally.acknowledged.add(messages);
    for (long id = 0; id < messages; id++) {
      tally.ledger.acknowledge(id);
    }
    long[] sends = session.traffic.sendsPerQueue(plan.maxSends());
    Reading from = read();
    for (int thread = 0; thread < options.threads; thread++) {
      startDraining(thread, sends);
    }
    awaitDeletes();
    return new Span(from, read());
  }

  private void startDraining(int thread, long[] sends) {
    EventLoop loop = session.client.loops().get(thread);
    var receiver = new Receiver(load, loop, new Requests(options, load.bodies()), _ -> {});
    if (plan.isOpenLoop()) {
      loop.execute(new PacedDrain(load, loop, receiver, thread)::start);
      return;
    }
    loop.execute(() -> {
      for (int queue = 0; queue < sends.length; queue++) {
        // Over all threads, these quotients add up to the queue's sends.
        long mine = (sends[queue] + (queue + thread) % options.threads) / options.threads;
        receiver.expect(queue, mine * options.batch);
      }
    });
  }

  private void startProducers() {
    IntStream.range(0, options.threads)
        .forEach(thread -> producers.add(new Producer(load, thread)));
    producers.forEach(Producer::start);
  }

  /** Gives up when nothing has moved or failed for so long that a hidden message would be back. */
  private void awaitDeletes() {
    watchUntil("drain", () -> tally.acknowledged.sum() == sent());
    BooleanSupplier stuck =
        unchangedFor(2 * SECOND_NANOS * options.visibilitySeconds, () -> done() + failedAttempts());
    watchUntil("drain", () -> done() == sent() || stuck.getAsBoolean());
  }

  private static BooleanSupplier unchangedFor(long nanos, LongSupplier counter) {
    var last = new AtomicLong(-1);
    var changedNanos = new AtomicLong();
    return () -> {
      long value = counter.getAsLong();
      if (last.getAndSet(value) != value) {
        changedNanos.set(System.nanoTime());
      }
      return System.nanoTime() - changedNanos.get() > nanos;
    };
  }

  /** Polls stop when all is accounted for, so only a count can show a copy at a queue's tail. */
  private Checks check(long[] expected) {
    session.say("counting what the queues hold");
    if (options.sharesQueue()) awaitOtherParts();
    long[] held = load.queues().count();
    session.await(() -> tally.deleteCallsUnderWay.sum() == 0);
    long lost = sent() - done();
    long leftOver = 0;
    for (int queue = 0; queue < held.length; queue++) {
      lost += Math.max(0, expected[queue] - held[queue]);
      leftOver += Math.max(0, held[queue] - expected[queue]);
    }
    return new Checks(lost, tally.duplicated.sum(), tally.changed.sum(), leftOver);
  }

  private void awaitOtherParts() {
    session.say(
        "ID balance %d: over all parts it must add up to 0".formatted(tally.idBalance.sum()));
    var held = new AtomicLong();
    BooleanSupplier stuck = unchangedFor(2 * SECOND_NANOS * options.visibilitySeconds, held::get);
    do {
      watchUntil("others", Session.after(Duration.ofSeconds(1)));
      held.set(load.queues().count()[0]);
    } while (held.get() > 0 && !stuck.getAsBoolean());
  }

  private void watchUntil(String phase, BooleanSupplier condition) {
    session.await(() -> {
      session.changes.poll();
      var timeline = session.timeline;
      if (timeline != null && timeline.isDue()) writeRow(timeline);
      if (System.nanoTime() - lastLineNanos >= SECOND_NANOS) {
        serverCpu.poll();
        showProgress(phase);
      }
      return condition.getAsBoolean();
    });
  }

  private void writeRow(Timeline timeline) {
    long done = done();
    timeline.write(tally, done, sent() - done + unsent(), failedAttempts());
  }

  private void showProgress(String phase) {
    long now = System.nanoTime();
    long done = done();
    long wrong = tally.duplicated.sum() + tally.changed.sum();
    session.say(
        "%-7s %4d s %,9.0f messages/s   p99 send %7.1f ms, to receive %7.1f ms   backlog %,7d   failed attempts %,d%s"
            .formatted(
                phase,
                (now - plan.startNanos()) / SECOND_NANOS,
                (done - lastLineDone) * 1e9 / (now - lastLineNanos),
                tally.send.lap().p99(),
                tally.sendToReceive.lap().p99(),
                sent() - done + unsent(),
                failedAttempts(),
                wrong == 0 ? "" : "   WRONG MESSAGES " + wrong));
    lastLineNanos = now;
    lastLineDone = done;
  }

  private long failedAttempts() {
    return session.troubles.failedAttemptsInAll();
  }

  private long sent() {
    return tally.sends.get() * options.batch;
  }

  private long done() {
    return plan.mode() == Options.Mode.FILL ? tally.acknowledged.sum() : tally.ledger.completed();
  }

  private long unsent() {
    return plan.mode() == Options.Mode.RUN
        ? producers.stream().mapToLong(Producer::overdueMessages).sum()
        : 0;
  }

  private Reading read() {
    long done = done();
    long unsent = unsent();
    long ownMillis =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
    return new Reading(
        System.nanoTime(), done, sent() - done + unsent, unsent, ownMillis, serverCpu.millis());
  }

  private LoadReport report(Span span, Checks checks) {
    Reading from = span.from();
    Reading to = span.to();
    double seconds = (to.nanos() - from.nanos()) / 1e9;
    long messages = to.done() - from.done();
    double share = session.traffic.share();
    double longestStall =
        Stream.of(tally.send, tally.sendToReceive, tally.delete)
            .map(Timer::total)
            .filter(Objects::nonNull)
            .mapToDouble(Percentiles::max)
            .max()
            .orElse(0);
    return new LoadReport(
        Math.round(seconds * 100) / 100.0,
        Math.round(options.rate * share),
        Math.round(messages / seconds),
        Math.round((to.backlog() - from.backlog()) / seconds),
        tally.send.total(),
        tally.sendToReceive.total(),
        tally.delete.total(),
        tally.lateStart.total(),
        longestStall,
        session.slowCalls.take(),
        // The servers also work for the other parts, which are taken to keep pace with this one.
        LoadReport.Cpu.of(to.serverMillis() - from.serverMillis(), seconds, messages / share),
        LoadReport.Cpu.of(
            to.generatorMillis() - from.generatorMillis(), seconds, (double) messages),
        new LoadReport.Counts(
            sent(),
            to.unsent(),
            tally.abandonedSends.sum(),
            tally.receiveCalls.sum(),
            tally.emptyReceiveCalls.sum(),
            tally.expired.sum(),
            session.troubles.pastSdkAttempts(),
            session.forwardedCalls.sum(),
            tally.idBalance.sum()),
        session.troubles.failedAttempts(),
        checks);
  }
}
