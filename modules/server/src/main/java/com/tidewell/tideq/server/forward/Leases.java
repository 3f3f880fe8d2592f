package com.tidewell.tideq.server.forward;

import static com.tidewell.tideq.server.forward.Lease.State.DONE;
import static com.tidewell.tideq.server.forward.Lease.State.POSTED;
import static com.tidewell.tideq.server.forward.Lease.State.RETURNING;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.server.UserException;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Makes the calls that one batch's leases are owed, in rounds. If a round is not answered soon, the
 * next goes to another node beside it, and whichever answers counts.
 *
 * <p>All renewals of a batch are attempts at one call, which lets a node guard a timeout that the
 * handler has set: see {@code docs/internals/retries.md}. A higher attempt may only lengthen that
 * timeout, and a repeated attempt is refused if anyone has changed the lease since.
 */
final class Leases {
  static final long TICK_MILLIS = 100;

  /** So five sixths of a lease are left when an outage begins. */
  private static final int RENEWALS_PER_LEASE = 6;

  private static final long MOST_PATIENCE_MILLIS = 3_000;
  private static final long RETRY_PAUSE_MILLIS = 500;
  private static final long NOTE_AFTER_MILLIS = 15_000;

  /** From its receive a message can be hidden for 12 hours. A minute is left for a call's way. */
  private static final long MOST_HIDDEN_MILLIS = (12 * 3_600 - 60) * 1_000L;

  private final Line line;
  private final Mailbox mailbox;
  private final Consumer<String> notes;
  private final int leaseSeconds;
  private final long periodMillis;
  private final long receivedMillis;
  private final List<Lease> all;

  private Invocation renewal = Invocation.first();
  private int round;
  private int node;
  private int unanswered;
  private long nextRoundMillis;

  /** Whether the latest round has left something undone. */
  private boolean hasFailed;

  private boolean isThrottled;
  private long untroubledMillis;
  private boolean hasNotedTrouble;
  private String trouble = "no answer";
  private @Nullable UserException refusal;

  Leases(
      Line line,
      Mailbox mailbox,
      Consumer<String> notes,
      int leaseSeconds,
      long receivedMillis,
      List<JsonNode> messages) {
    this.line = line;
    this.mailbox = mailbox;
    this.notes = notes;
    this.leaseSeconds = leaseSeconds;
    this.receivedMillis = receivedMillis;
    periodMillis = 1_000L * leaseSeconds / RENEWALS_PER_LEASE;
    all = messages.stream().map(Lease::new).toList();
  }

  /** In the order of the receive. */
  List<Lease> all() {
    return all;
  }

  List<Lease> that(Predicate<Lease> test) {
    return all.stream().filter(test).toList();
  }

  int nextRound() {
    return round + 1;
  }

  /** How long a round has before the next is begun. */
  long patienceMillis() {
    return Math.min(periodMillis, MOST_PATIENCE_MILLIS);
  }

  /** Whether enough of the lease is known to be left to begin a job. */
  boolean isFresh(Lease lease) {
    return mailbox.nowMillis() - lease.renewedMillis() < 1_000L * leaseSeconds / 2;
  }

  boolean canBeRenewedFor(long seconds) {
    return seconds + leaseSeconds <= mostSeconds();
  }

  /** The latest answer, if that was a refusal for good. */
  @Nullable UserException refusal() {
    return refusal;
  }

  /** Whether the latest answer was a quota's refusal. */
  boolean isThrottled() {
    return isThrottled;
  }

  /** Whether no call is owed, or to wait for one is of no use. */
  boolean isSettled() {
    return refusal != null || all.stream().noneMatch(Lease::isOwedACall);
  }

  /** For calls that have just become owed, which need not wait for a pause or an older refusal. */
  void hurry() {
    nextRoundMillis = mailbox.nowMillis();
    refusal = null;
  }

  void keepUntil(BooleanSupplier isOver) throws InterruptedException {
    while (!isOver.getAsBoolean()) {
      tick();
      mailbox.runNext(TICK_MILLIS);
    }
  }

  void tick() {
    if (mailbox.nowMillis() >= nextRoundMillis) beginRound();
  }

  private void beginRound() {
    long nowMillis = mailbox.nowMillis();
    var renewed = that(lease -> lease.needsRenewal(nowMillis - periodMillis));
    var done = that(lease -> lease.is(DONE));
    var returning = that(lease -> lease.is(RETURNING));
    if (renewed.isEmpty() && done.isEmpty() && returning.isEmpty()) {
      unanswered = 0;
      hasFailed = false;
      return;
    }
    boolean isRetry = unanswered > 0 || hasFailed;
    if (isRetry) noteLongTrouble();
    else untroubledMillis = nowMillis;
    node = isRetry ? node + 1 : line.bestNode();
    if (!isRetry && !that(lease -> lease.is(POSTED)).isEmpty()) renewal = nextRenewal();
    int number = ++round;
    unanswered = 0;
    hasFailed = false;
    nextRoundMillis = nowMillis + patienceMillis();
    send(
        renewed,
        _ -> leaseSeconds,
        renewal,
        isRetry,
        (lease, answer) -> lease.onRenewal(answer, number, nowMillis));
    send(done, null, Invocation.first(), isRetry, this::onDelete);
    send(
        returning,
        lease -> Math.clamp(mostSeconds(), 0, lease.returnSeconds()),
        Invocation.first(),
        isRetry,
        this::onReturn);
  }

  /** A new call may shorten a handler's timeout to one lease, but a spent one renews nothing. */
  private Invocation nextRenewal() {
    return renewal.attempt() < AttemptStamp.LAST_NUMBER ? renewal.next() : Invocation.first();
  }

  /** With no timeout it deletes. */
  private void send(
      List<Lease> leases,
      @Nullable ToIntFunction<Lease> timeout,
      Invocation invocation,
      boolean isRetry,
      BiConsumer<Lease, Answers.Entry> reader) {
    if (leases.isEmpty()) return;
    String action = timeout == null ? "DeleteMessageBatch" : "ChangeMessageVisibilityBatch";
    var entries = leases.stream().map(lease -> entry(lease, timeout)).toList();
    int number = round;
    unanswered++;
    mailbox.expect(
        line.attempt(node, isRetry, action, Map.of("Entries", entries), invocation),
        outcome -> {
          boolean isClear = read(action, outcome, leases, reader);
          if (number == round && unanswered > 0) endCall(isClear);
        });
  }

  private static Map<String, ?> entry(Lease lease, @Nullable ToIntFunction<Lease> timeout) {
    var receipt = lease.message.path("ReceiptHandle");
    return timeout == null
        ? Map.of("Id", lease.id(), "ReceiptHandle", receipt)
        : Map.of(
            "Id",
            lease.id(),
            "ReceiptHandle",
            receipt,
            "VisibilityTimeout",
            timeout.applyAsInt(lease));
  }

  /** Returns whether each entry was made or refused. */
  private boolean read(
      String action, Outcome outcome, List<Lease> leases, BiConsumer<Lease, Answers.Entry> reader) {
    isThrottled = false;
    if (!(outcome instanceof Outcome.Answered answer) || !answer.isSuccess()) {
      var failure = Answers.explained(line, action, outcome);
      trouble = String.valueOf(failure.getMessage());
      isThrottled = Answers.isThrottled(outcome);
      if (Answers.isFinal(outcome)) refusal = failure;
      return false;
    }
    var json = answer.json();
    boolean isClear = true;
    for (var lease : leases) {
      var entry = Answers.of(json, lease.id());
      reader.accept(lease, entry);
      isClear &=
          entry != Answers.Entry.UNKNOWN
              && !(entry == Answers.Entry.OVERTAKEN && lease.isOwedACall());
    }
    if (!isClear) trouble = action + ": " + json.at("/Failed/0/Message").asString("no verdict");
    return isClear;
  }

  private void endCall(boolean isClear) {
    hasFailed |= !isClear;
    if (--unanswered > 0) return;
    nextRoundMillis =
        Math.min(nextRoundMillis, mailbox.nowMillis() + (hasFailed ? RETRY_PAUSE_MILLIS : 0));
  }

  private void onDelete(Lease lease, Answers.Entry answer) {
    if (lease.onDelete(answer))
      notes.accept(
          "Message %s was handled but not deleted, and may run twice: its receipt was refused."
              .formatted(lease.id()));
  }

  private void onReturn(Lease lease, Answers.Entry answer) {
    if (lease.onReturn(answer))
      notes.accept("Message %s may return early: its receipt was refused.".formatted(lease.id()));
  }

  private void noteLongTrouble() {
    if (hasNotedTrouble || mailbox.nowMillis() - untroubledMillis < NOTE_AFTER_MILLIS) return;
    hasNotedTrouble = true;
    notes.accept("Still trying for a batch, after " + trouble);
  }

  private long mostSeconds() {
    return (receivedMillis + MOST_HIDDEN_MILLIS - mailbox.nowMillis()) / 1_000;
  }
}
