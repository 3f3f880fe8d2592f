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
 * order. A batch whose calls are late is put aside, so that one dead part of a queue stops no
 * other.
 */
final class Worker {
  private static final long IDLE_MILLIS = 100;
  private static final long FIRST_PAUSE_MILLIS = 1_000;
  private static final long LONGEST_PAUSE_MILLIS = 5_000;

  /** Longer than any attempt, or on a slow cluster a batch would be put aside again and again. */
  private static final long RESUMED_PATIENCE_MILLIS = 20_000;

  /** How long a worker that is to stop waits for the cluster. */
  private static final long STOP_PATIENCE_MILLIS = 60_000;

  private final Forwarder shared;
  private final LateBatches late;
  private final Mailbox mailbox;
  private final BooleanSupplier isStopping;
  private final Receiver receiver;

  /** The batch in hand, if it had been put aside. */
  private @Nullable Leases resumed;

  Worker(Forwarder shared, Mailbox mailbox, BooleanSupplier isStopping) {
    this.shared = shared;
    late = new LateBatches(mailbox);
    this.mailbox = late;
    this.isStopping = isStopping;
    receiver = new Receiver(shared.line, late, shared.notes);
  }

  /** Until it is stopped, or the queue refuses a call for good. */
  void run() throws InterruptedException {
    try {
      while (!isStopping.getAsBoolean() || !late.all().isEmpty()) {
        resumed = late.take(leases -> leases.isSettled() || isStopping.getAsBoolean());
        if (resumed != null) work(resumed);
        else if (!mayReceive()) mailbox.sleep(IDLE_MILLIS);
        else if (shared.queue.refresh(receiver, mailbox.nowMillis(), this::mayReceive))
          work(receive());
      }
    } finally {
      late.all().forEach(this::noteUndeleted);
    }
  }

  private Leases receive() throws InterruptedException {
    long startMillis = mailbox.nowMillis();
    var batch = receiver.receive(shared.batchSize, shared.leaseSeconds, this::mayReceive);
    var leases =
        new Leases(shared.line, mailbox, shared.notes, shared.leaseSeconds, startMillis, batch);
    leases.that(lease -> shared.finished.include(lease.message)).forEach(Lease::finish);
    return leases;
  }

  /** More batches would take from a quota that the deletes need. */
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

  /** Empty once no message waits and no call is owed, or the batch has been put aside. */
  private List<Lease> nextEvent(Leases leases) throws InterruptedException {
    if (!settle(leases)) return List.of();
    for (boolean isProven = false; ; isProven = true) {
      releaseUnfit(leases);
      var waiting = leases.that(lease -> lease.is(WAITING));
      boolean isOwed = !leases.that(Lease::isOwedACall).isEmpty();
      if (!isOwed && waiting.isEmpty()) return waiting;
      if (!isOwed && isProven && waiting.stream().allMatch(leases::isFresh))
        return waiting.subList(0, LambdaEvent.countFitting(shared.queue.arn(), messages(waiting)));
      waiting.forEach(lease -> lease.askForProof(leases.nextRound()));
      if (!settle(leases)) return List.of();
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

  private void conclude(Leases leases, List<Lease> event, Verdict verdict) {
    var failedIds = verdict.failed().stream().map(Verdict::idOf).toList();
    for (var lease : event) {
      if (failedIds.contains(lease.id()))
        lease.fail(shared.queue.retrySeconds(), leases.nextRound());
      else lease.finish();
    }
    verdict.done().forEach(shared.finished::add);
    shared.done.addAndGet(verdict.done().size());
    shared.failed.addAndGet(failedIds.size());
    if (!failedIds.isEmpty())
      shared.notes.accept(
          "Failed, since %s: %s".formatted(verdict.reason(), String.join(" ", failedIds)));
  }

  /**
   * Returns true once no call is owed, or false once it has put the batch aside. It gives up only
   * at a refusal for good, or long after a stop.
   */
  private boolean settle(Leases leases) throws InterruptedException {
    leases.hurry();
    long lateMillis =
        mailbox.nowMillis()
            + (resumed != null ? RESUMED_PATIENCE_MILLIS : 2 * leases.patienceMillis());
    leases.keepUntil(() -> leases.isSettled() || mailbox.nowMillis() >= lateMillis);
    BooleanSupplier mayPutAside = () -> late.hasRoom() && !leases.isThrottled();
    int waits =
        mayPutAside.getAsBoolean() || leases.that(lease -> lease.is(DONE)).isEmpty() ? 0 : 1;
    shared.waitingDeletes.addAndGet(waits);
    try {
      leases.keepUntil(
          () -> leases.isSettled() || isStopping.getAsBoolean() || mayPutAside.getAsBoolean());
      if (!leases.isSettled() && !isStopping.getAsBoolean()) {
        late.add(leases);
        return false;
      }
      long endMillis = mailbox.nowMillis() + STOP_PATIENCE_MILLIS;
      leases.keepUntil(() -> leases.isSettled() || mailbox.nowMillis() >= endMillis);
    } finally {
      shared.waitingDeletes.addAndGet(-waits);
    }
    for (var lease : leases.that(lease -> lease.is(DELETED))) shared.finished.remove(lease.message);
    if (leases.that(Lease::isOwedACall).isEmpty()) return true;
    noteUndeleted(leases);
    var refusal = leases.refusal();
    throw refusal != null
        ? refusal
        : new UserException(shared.line.url() + " gave no answer, so a batch was given up.");
  }

  private void noteUndeleted(Leases leases) {
    for (var lease : leases.that(lease -> lease.is(DONE)))
      shared.notes.accept(
          "Message %s was handled but not deleted, and may run twice.".formatted(lease.id()));
  }

  private static List<JsonNode> messages(List<Lease> leases) {
    return leases.stream().map(lease -> lease.message).toList();
  }
}
