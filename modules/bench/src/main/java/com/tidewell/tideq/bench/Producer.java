package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Call;
import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * One thread's sends, and its {@link Receiver}.
 *
 * <p>In an open loop, arrivals are a Poisson process that never waits for the server. Only the next
 * intended time is stored: when no connection is free that time slips into the past, and latency is
 * counted from it all the same.
 */
final class Producer {
  /** Sends due within this time share a timer. Under load, answers wake the thread sooner. */
  private static final long MIN_SLEEP_NANOS = 100_000;

  private static final long BLOCKED_SLEEP_NANOS = 10_000_000;

  private final Session session;
  private final Plan plan;
  private final Schedule schedule;
  private final Queues queues;
  private final Tally tally;
  private final EventLoop loop;
  private final Caller caller;
  private final Requests requests;
  private final Receiver receiver;
  private final SplittableRandom arrivals;
  private final int batch;
  private final int number;

  private volatile long nextDueNanos;
  private Options terms;
  private boolean stopped;
  private long messagesUnderWay;

  Producer(Load load, int number) {
    this.number = number;
    session = load.session();
    plan = load.plan();
    terms = session.options;
    schedule = new Schedule(session.options, plan.mode());
    queues = load.queues();
    tally = load.tally();
    loop = session.client.loops().get(number);
    caller = session.loadCaller(loop, plan.sendsAtOnce());
    requests = new Requests(session.options, load.bodies());
    receiver = new Receiver(load, loop, requests, this::messagesFinished);
    arrivals =
        new SplittableRandom(
            Seeds.mix(Seeds.mix(session.options.seed, session.options.part.number()), number));
    batch = session.options.batch;
  }

  void start() {
    nextDueNanos = System.nanoTime();
    if (session.options.standingPolls > 0) loop.execute(this::startWorkers);
    loop.execute(plan.isOpenLoop() ? this::tick : this::sendWhatIsDue);
  }

  /** Returns once no new send will start. Receives and deletes go on. */
  void stop() {
    loop.submit(() -> stopped = true).syncUninterruptibly();
  }

  /** Messages that the open loop should have sent by now, and has not. Any thread may ask. */
  long overdueMessages() {
    long start = plan.startNanos();
    double seconds = schedule.secondsDue(nextDueNanos - start, System.nanoTime() - start);
    return Math.round(seconds * plan.sendsPerSecond()) * batch;
  }

  /** Each queue gets one, and the rest go where the traffic does. */
  private void startWorkers() {
    for (int i = 0; i < plan.receivesAtOnce(); i++) {
      int worker = i * session.options.threads + number;
      receiver.poll(worker < queues.size() ? worker : session.traffic.queueOf(worker));
    }
  }

  private boolean hasRoom() {
    return caller.hasRoom() && !receiver.isSwamped();
  }

  private void tick() {
    sendWhatIsDue();
    if (!stopped) {
      long sleepNanos =
          hasRoom() && isOpenLoop()
              ? Math.max(MIN_SLEEP_NANOS, nextDueNanos - System.nanoTime())
              : BLOCKED_SLEEP_NANOS;
      var _ = loop.schedule(this::tick, sleepNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void sendWhatIsDue() {
    // The clock is read once, or a thread that is behind would never get back to reading answers.
    long now = System.nanoTime();
    if (!isOpenLoop()) nextDueNanos = now;
    if (!terms.equals(session.changes.latest())) adopt(session.changes.latest(), now);
    abandonLateSends(now);
    while (!stopped
        && hasRoom()
        && (isOpenLoop()
            ? now - nextDueNanos >= 0
            : messagesUnderWay + batch <= session.options.shareOfWindow(terms.window()))) {
      long send = tally.sends.getAndUpdate(sends -> Math.min(sends + 1, plan.maxSends()));
      if (send == plan.maxSends()) {
        stopped = true;
      } else {
        send(send, isOpenLoop() ? startArrival() : System.nanoTime());
      }
    }
  }

  private boolean isOpenLoop() {
    return terms.rate > 0;
  }

  private void adopt(Options changed, long now) {
    terms = changed;
    requests.setTimeout(changed.timeout);
    if (isOpenLoop())
      schedule.changeAt(now - plan.startNanos(), (double) changed.rate / session.options.rate);
  }

  private void abandonLateSends(long now) {
    var maxLate = terms.maxLate;
    while (maxLate != null && !stopped && now - nextDueNanos > maxLate.toNanos()) {
      skipArrival();
      tally.abandonedSends.add(batch);
    }
  }

  private long startArrival() {
    long dueNanos = nextDueNanos;
    skipArrival();
    tally.lateStart.record(System.nanoTime() - dueNanos);
    return dueNanos;
  }

  private void skipArrival() {
    long dueNanos = nextDueNanos;
    double perSecond = plan.sendsPerSecond() * schedule.multipleAt(dueNanos - plan.startNanos());
    nextDueNanos = dueNanos + Math.round(arrivals.nextExponential() * 1e9 / perSecond);
  }

  private void send(long send, long dueNanos) {
    int queue = session.traffic.queueOf(send);
    Call call =
        requests.send(
            queues.get(queue),
            Labels.firstId(session.options) + send * batch,
            (dueNanos - plan.startNanos()) / 1000);
    messagesUnderWay += batch;
    caller.call(
        CallTally.Kind.SEND,
        queues.get(queue),
        call,
        dueNanos,
        answer -> {
          var failed = FailedEntry.of(call, answer);
          if (!answer.isSuccess()) {
            session.troubles.abandon(call, answer);
          } else if (!failed.isEmpty()) {
            session.troubles.abandon("a batch entry was refused with " + failed.getFirst().code());
          } else {
            acknowledged(send, queue, dueNanos);
          }
        });
    if (plan.mode() == Options.Mode.RUN
        && !session.options.receiveAfterAck
        && session.options.delaySeconds == 0) {
      receiver.expect(queue, batch);
    }
  }

  private void acknowledged(long send, int queue, long dueNanos) {
    tally.send.record(System.nanoTime() - dueNanos);
    tally.acknowledged.add(batch);
    if (plan.mode() == Options.Mode.FILL) {
      messagesFinished(batch);
      return;
    }
    for (int i = 0; i < batch; i++) {
      tally.ledger.acknowledge(send * batch + i);
      if (session.options.sharesQueue())
        tally.idBalance.add(Labels.checksum(Labels.firstId(session.options) + send * batch + i));
    }
    if (session.options.delaySeconds > 0) {
      Runnable due = () -> receiver.expect(queue, batch);
      var _ = loop.schedule(due, session.options.delaySeconds, TimeUnit.SECONDS);
    } else if (session.options.receiveAfterAck) {
      receiver.expect(queue, batch);
    }
    sendWhatIsDue();
  }

  private void messagesFinished(int messages) {
    messagesUnderWay -= messages;
    sendWhatIsDue();
  }
}
