package com.tidewell.tideq.bench;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.bench.SlowCalls.Phase;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Outcome;
import io.netty.channel.EventLoop;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a bounded number of calls at once from one thread. It retries as an SDK does, with the same
 * invocation ID and a jittered pause, but on another node and for longer, so that a run outlasts a
 * fault and can report it. A call that still fails abandons the run.
 */
final class Caller {
  /**
   * With the longest timeout, inside the dedup window, so that a retried send must not become a
   * duplicate.
   */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(200);

  private static final int FIRST_PAUSE_MILLIS = 50;
  private static final int MAX_DOUBLINGS = 4;

  private final EventLoop loop;
  private final Pool pool;
  private final Troubles troubles;
  private final int capacity;

  /** Null unless leaders are followed. */
  private final @Nullable LeaderRouting leaders;

  private final LongAdder forwardedCalls;
  private final SlowCalls slowCalls;
  private final @Nullable Timeline timeline;

  private int active;

  Caller(Session session, EventLoop loop, Pool pool, int capacity) {
    timeline = session.timeline;
    leaders = session.leaders;
    forwardedCalls = session.forwardedCalls;
    slowCalls = session.slowCalls;
    this.loop = loop;
    this.pool = pool;
    this.capacity = capacity;
    troubles = session.troubles;
  }

  boolean hasRoom() {
    return active < capacity && troubles.fatal() == null;
  }

  /** Needs room. {@code done} gets a success or a refusal, and has room for one call again. */
  void call(Call call, Consumer<Outcome.Answered> done) {
    call(null, call, Call::nextAttempt, done);
  }

  /**
   * The same for a call on a queue, which goes to the queue's leader if leaders are followed. The
   * timeline counts its time from {@code dueNanos}.
   */
  void call(
      CallTally.Kind kind,
      BenchQueue queue,
      Call call,
      long dueNanos,
      Consumer<Outcome.Answered> done) {
    new Attempts(kind, queue, dueNanos, Call::nextAttempt, done).begin(call);
  }

  /** After a failed attempt, {@code again} makes the next. */
  void call(
      @Nullable BenchQueue queue,
      Call call,
      UnaryOperator<Call> again,
      Consumer<Outcome.Answered> done) {
    new Attempts(CallTally.Kind.OTHER, queue, System.nanoTime(), again, done).begin(call);
  }

  /** One call, from its first attempt to its last. */
  private final class Attempts {
    private final CallTally.Kind kind;
    private final @Nullable BenchQueue queue;
    private final long dueNanos;
    private final long startNanos = System.nanoTime();
    private final UnaryOperator<Call> again;
    private final Consumer<Outcome.Answered> done;
    private final Phases phases;
    private boolean metFaultyNode;

    Attempts(
        CallTally.Kind kind,
        @Nullable BenchQueue queue,
        long dueNanos,
        UnaryOperator<Call> again,
        Consumer<Outcome.Answered> done) {
      this.kind = kind;
      this.queue = queue;
      this.dueNanos = dueNanos;
      this.again = again;
      this.done = done;
      phases = new Phases(dueNanos);
    }

    void begin(Call call) {
      active++;
      int leader =
          leaders == null || queue == null ? Nodes.NONE : leaders.nodeFor(queue.url(), startNanos);
      attempt(call, leader, Nodes.NONE);
    }

    private void attempt(Call call, int leader, int failedNode) {
      phases.enter(Phase.POOL);
      pool.take(
          leader,
          failedNode,
          lease -> lease.call(call, phases, outcome -> ended(call, lease, outcome)));
    }

    private void ended(Call call, Lease lease, Outcome outcome) {
      if (timeline != null) metFaultyNode |= timeline.metFaultyNode(lease.node(), outcome);
      lease.giveBack(outcome instanceof Outcome.Answered);
      if (outcome instanceof Outcome.Answered answer && isFinal(call, answer)) {
        learnFrom(answer, lease);
        finish(answer, done);
      } else if (System.nanoTime() - startNanos > RETRY_NANOS) {
        troubles.abandon(call, outcome);
      } else {
        int node = lease.node();
        phases.attemptFailed();
        retryLater(call, node, outcome, () -> attempt(again.apply(call), Nodes.NONE, node));
      }
    }

    private void learnFrom(Outcome.Answered answer, Lease lease) {
      long nanos = System.nanoTime() - dueNanos;
      if (timeline != null) {
        timeline.servedBy(serverOf(answer, lease));
        timeline.calls(metFaultyNode).ended(kind, nanos);
      }
      if (nanos > SlowCalls.SLOW_NANOS
          && (kind == CallTally.Kind.SEND || kind == CallTally.Kind.DELETE)) {
        phases.end();
        slowCalls.add(phases);
        if (timeline != null) timeline.calls(metFaultyNode).slow.add(phases);
      }
      if (answer.leaderId() > 0) forwardedCalls.increment();
      if (leaders == null) return;
      if (answer.isSuccess()) leaders.succeededAt(lease.node(), System.nanoTime());
      if (queue != null && answer.leaderId() != Outcome.Answered.NO_ID)
        leaders.named(queue.url(), answer.leaderId());
    }
  }

  private static String serverOf(Outcome.Answered answer, Lease lease) {
    return answer.leader() != null ? answer.leader() : lease.endpoint().toString();
  }

  /** A batch is retried whole: its invocation ID keeps the entries that succeeded from doubling. */
  private static boolean isFinal(Call call, Outcome.Answered answer) {
    var failed = FailedEntry.of(call, answer);
    return !answer.isRetryable()
        && (failed.isEmpty() || failed.stream().allMatch(FailedEntry::senderFault));
  }

  private void finish(Outcome.Answered answer, Consumer<Outcome.Answered> done) {
    active--;
    try {
      done.accept(answer);
    } catch (RuntimeException e) {
      troubles.abandon("could not handle an answer: " + e);
    }
  }

  private void retryLater(Call call, int node, Outcome outcome, Runnable retry) {
    if (loop.isShuttingDown() || troubles.fatal() != null) {
      return;
    }
    int attempt = requireNonNull(call.invocation()).attempt();
    boolean entriesFailed = outcome instanceof Outcome.Answered answer && answer.isSuccess();
    String label = entriesFailed ? "failed batch entry" : outcome.label();
    troubles.attemptFailed(label, attempt);
    if (timeline != null) timeline.through(node).attemptFailed(label);
    int maxPauseMillis = FIRST_PAUSE_MILLIS << Math.min(attempt - 1, MAX_DOUBLINGS);
    var _ =
        loop.schedule(
            retry, ThreadLocalRandom.current().nextInt(maxPauseMillis), TimeUnit.MILLISECONDS);
  }
}
