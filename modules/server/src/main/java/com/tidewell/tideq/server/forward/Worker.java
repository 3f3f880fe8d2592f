package com.tidewell.tideq.server.forward;

import static com.tidewell.tideq.server.forward.Lease.State.DELETED;
import static com.tidewell.tideq.server.forward.Lease.State.DONE;
import static com.tidewell.tideq.server.forward.Lease.State.WAITING;

import com.tidewell.tideq.server.UserException;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Takes one batch after another from its receive to its deletes. It posts only messages whose
 * leases it has just renewed. A FIFO queue gives no more of a group meanwhile, which keeps its
 * order.
 */
final class Worker {
  private static final long IDLE_MILLIS = 100;
  private static final long FIRST_PAUSE_MILLIS = 1_000;
  private static final long LONGEST_PAUSE_MILLIS = 5_000;

  /** How long a worker that is to stop waits for the cluster. */
  private static final long STOP_PATIENCE_MILLIS = 60_000;

  private final Forwarder shared;
  private final Mailbox mailbox;
  private final BooleanSupplier isStopping;
  private final Receiver receiver;

  Worker(Forwarder shared, Mailbox mailbox, BooleanSupplier isStopping) {
    this.shared = shared;
    this.mailbox = mailbox;
    this.isStopping = isStopping;
    receiver = new Receiver(shared.line, mailbox, shared.notes);
  }

  /** Until it is stopped, or the queue refuses a call for good. */
  void run() throws InterruptedException {
    while (!isStopping.getAsBoolean()) {
      if (!mayReceive()) {
        mailbox.sleep(IDLE_MILLIS);
      } else if (shared.queue.refresh(receiver, mailbox.nowMillis(), this::mayReceive)) {
        long startMillis = mailbox.nowMillis();
        var batch = receiver.receive(shared.batchSize, shared.leaseSeconds, this::mayReceive);
        work(
            new Leases(
                shared.line, mailbox, shared.notes, shared.leaseSeconds, startMillis, batch));
      }
    }
  }

  /** A receive could bring back the very message whose delete waits. */
  private boolean mayReceive() {
    return !isStopping.getAsBoolean() && shared.waitingDeletes.get() == 0;
  }

  /** A handler that is down uses up no receives, or its whole backlog would become dead letters. */
  private void work(Leases leases) throws InterruptedException {
    long pauseMillis = FIRST_PAUSE_MILLIS;
    for (var event = nextEvent(leases); !event.isEmpty(); event = nextEvent(leases)) {
      var verdict = post(leases, event);
      if (verdict.hasReachedHandler() || isStopping.getAsBoolean()) {
        conclude(leases, event, verdict);
        continue;
      }
      if (pauseMillis == FIRST_PAUSE_MILLIS)
        shared.notes.accept(verdict.reason() + ". Waiting for it.");
      event.forEach(Lease::unpost);
      long endMillis = mailbox.nowMillis() + pauseMillis;
      leases.keepUntil(() -> mailbox.nowMillis() >= endMillis || isStopping.getAsBoolean());
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
  }

  /** Empty once no message waits, and no call is owed. */
  private List<Lease> nextEvent(Leases leases) throws InterruptedException {
    for (boolean isProven = false; ; isProven = true) {
      releaseUnfit(leases);
      var waiting = leases.that(lease -> lease.is(WAITING));
      boolean isOwed = !leases.that(Lease::isOwedACall).isEmpty();
      if (!isOwed && waiting.isEmpty()) return waiting;
      if (!isOwed && isProven && waiting.stream().allMatch(leases::isFresh))
        return waiting.subList(0, LambdaEvent.countFitting(shared.queue.arn(), messages(waiting)));
      waiting.forEach(lease -> lease.askForProof(leases.nextRound()));
      settle(leases);
    }
  }

  /** A FIFO message must not run before one of its group that will come back. */
  private void releaseUnfit(Leases leases) {
    boolean hasTime = leases.canBeRenewedFor(shared.handler.timeoutSeconds());
    var stoppedGroups = new HashSet<String>();
    for (var lease : leases.all()) {
      String group = Verdict.fifoGroupOf(lease.message);
      if (lease.is(WAITING)) {
        if (!hasTime || stoppedGroups.contains(group)) lease.release();
      } else if (group != null && !lease.is(DELETED)) {
        stoppedGroups.add(group);
      }
    }
  }

  private Verdict post(Leases leases, List<Lease> event) throws InterruptedException {
    event.forEach(Lease::post);
    var answer = new AtomicReference<@Nullable Verdict>();
    mailbox.expect(shared.handler.handle(shared.queue.arn(), messages(event)), answer::set);
    while (true) {
      var verdict = answer.get();
      if (verdict != null) return verdict;
      leases.keepUntil(() -> answer.get() != null);
    }
  }

  private void conclude(Leases leases, List<Lease> event, Verdict verdict)
      throws InterruptedException {
    var failedIds = verdict.failed().stream().map(Verdict::idOf).toList();
    for (var lease : event) {
      if (failedIds.contains(lease.id()))
        lease.fail(shared.queue.retrySeconds(), leases.nextRound());
      else lease.finish();
    }
    shared.done.addAndGet(verdict.done().size());
    shared.failed.addAndGet(failedIds.size());
    if (!failedIds.isEmpty())
      shared.notes.accept(
          "Failed, since %s: %s".formatted(verdict.reason(), String.join(" ", failedIds)));
    settle(leases);
  }

  /** Returns once no call is owed. It gives up only at a refusal for good, or long after a stop. */
  private void settle(Leases leases) throws InterruptedException {
    leases.hurry();
    long lateMillis = mailbox.nowMillis() + leases.patienceMillis();
    BooleanSupplier isOver =
        () -> leases.that(Lease::isOwedACall).isEmpty() || leases.refusal() != null;
    leases.keepUntil(() -> isOver.getAsBoolean() || mailbox.nowMillis() >= lateMillis);
    int waits = leases.that(lease -> lease.is(DONE)).isEmpty() ? 0 : 1;
    shared.waitingDeletes.addAndGet(waits);
    try {
      leases.keepUntil(() -> isOver.getAsBoolean() || isStopping.getAsBoolean());
      long endMillis = mailbox.nowMillis() + STOP_PATIENCE_MILLIS;
      leases.keepUntil(() -> isOver.getAsBoolean() || mailbox.nowMillis() >= endMillis);
    } finally {
      shared.waitingDeletes.addAndGet(-waits);
    }
    if (leases.that(Lease::isOwedACall).isEmpty()) return;
    for (var lease : leases.that(lease -> lease.is(DONE)))
      shared.notes.accept(
          "Message %s was handled but not deleted, and may run twice.".formatted(lease.id()));
    var refusal = leases.refusal();
    throw refusal != null
        ? refusal
        : new UserException(shared.line.url() + " gave no answer, so a batch was given up.");
  }

  private static List<JsonNode> messages(List<Lease> leases) {
    return leases.stream().map(lease -> lease.message).toList();
  }
}
