package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Invocation;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Keeps long polls open on empty queues, and measures the servers' CPU. */
final class IdleRun {
  private static final int WAIT_SECONDS = 20;

  private final Session session;
  private final Queues queues;
  private final int polls;
  private final Caller caller;
  private final AtomicLong emptyReceives = new AtomicLong();
  private final AtomicLong unexpectedMessages = new AtomicLong();

  IdleRun(Session session, Queues queues) {
    this.session = session;
    this.queues = queues;
    polls = Math.ceilDiv(session.options.polls, session.options.part.count());
    caller = session.caller(session.mainLoop(), polls);
  }

  IdleReport run() {
    var options = session.options;
    // Starts are spread over the warm-up, so that the polls do not all end at the same moment.
    for (int poll = 0; poll < polls; poll++) {
      BenchQueue queue = queues.get(poll % queues.size());
      Call call =
          queue
              .call("ReceiveMessage", Map.of("WaitTimeSeconds", WAIT_SECONDS))
              .withTimeout(options.timeout.plusSeconds(WAIT_SECONDS));
      var _ =
          session
              .mainLoop()
              .schedule(
                  () -> poll(queue, call),
                  options.warmup.toNanos() / polls * poll,
                  TimeUnit.NANOSECONDS);
    }
    session.say("opening %,d long polls".formatted(polls));
    waitUntil(Session.after(options.warmup));
    session.say("measuring for %d s".formatted(options.duration.toSeconds()));
    var serverCpu = new ServerCpu(session);
    long startMillis = serverCpu.millis();
    long startNanos = System.nanoTime();
    waitUntil(session.measured());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double percent =
        (serverCpu.millis() - startMillis) / 10.0 / seconds / session.cluster.nodes().size();
    return new IdleReport(
        seconds,
        polls,
        emptyReceives.get(),
        unexpectedMessages.get(),
        percent,
        session.troubles.failedAttempts());
  }

  private void poll(BenchQueue queue, Call call) {
    caller.call(
        CallTally.Kind.RECEIVE,
        queue,
        call.withInvocation(Invocation.first()),
        System.nanoTime(),
        answer -> {
          if (!answer.isSuccess()) {
            session.troubles.abandon(call, answer);
            return;
          }
          (answer.json().path("Messages").isEmpty() ? emptyReceives : unexpectedMessages)
              .incrementAndGet();
          poll(queue, call);
        });
  }

  private void waitUntil(BooleanSupplier condition) {
    var timeline = session.timeline;
    var noMessages = new Tally();
    session.await(() -> {
      if (timeline != null && timeline.isDue())
        timeline.write(noMessages, 0, 0, session.troubles.failedAttemptsInAll());
      return condition.getAsBoolean();
    });
  }
}
