package com.tidewell.tideq.simulator.http;

import static com.tidewell.tideq.simulator.http.Call.NEVER;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.tidewell.tideq.simulator.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * All that was asked of one queue's name, and so how many copies of each message it must hold at
 * the end. Names in capitals, and the cases of retries, are those of docs/guarantees.md.
 */
final class QueueLedger {
  /** Who may send. A topic of the owner's counts as the owner. */
  enum Policy {
    OWNER,
    OWNER_AND_GUEST,
    NOBODY;

    boolean admits(boolean guest) {
      return this == OWNER_AND_GUEST || (this == OWNER && !guest);
    }
  }

  /** A send or a publish. No two have the same body. */
  record Message(Call call, String body, String colour, boolean hasDedupId, boolean byGuest) {
    /** ONE_ID_PER_SEND, but for cases 1 (neither ID) and 2 (a proxy repeats a doubtful one). */
    long mostCopies() {
      if (hasDedupId || call.id == Call.Id.UNIQUE) return Math.min(1, call.mostEffects());
      return call.id == Call.Id.NONE
          ? call.mostEffects()
          : Math.min(1 + call.proxyRepeats, call.mostEffects());
    }

    /** After this no attempt stores it, as long as its queue or topic is the same. */
    long storedMillis() {
      return Math.min(
          call.allAnsweredMillis(), mostCopies() > 1 ? NEVER : call.acknowledgedMillis());
    }
  }

  final String name;
  final Setting<Boolean> exists = new Setting<>(true);
  final Setting<Policy> policy = new Setting<>(Policy.OWNER);

  /** Those that its subscription lets through: none while it has no subscription. */
  final Setting<List<String>> colours = new Setting<>(List.of());

  final List<Message> sends = new ArrayList<>();
  final List<Call> purges = new ArrayList<>();
  final List<Call> deletions = new ArrayList<>();
  private final Trace trace;

  QueueLedger(String name, Trace trace) {
    this.name = name;
    this.trace = trace;
  }

  /** Takes the body of each message that the queue held at the end. */
  void judge(List<Message> publishes, Iterable<String> bodies) {
    Multiset<String> found = TreeMultiset.create(bodies);
    for (var send : sends) {
      judgeAccess(send);
      // CHANGES_HOLD: a queue created again inherits no dedup ID.
      if (deletions.isEmpty()) judgeIds(send);
      judgeSend(send, found.setCount(send.body, 0));
    }
    for (var publish : publishes) judgeCopies(publish, found.setCount(publish.body, 0));
    if (!found.isEmpty())
      throw new AssertionError(
          "gateway retries: NOTHING_INVENTED: %s has %s".formatted(name, found));
  }

  static void judgeIds(Message message) {
    var ids =
        message.call.successes().map(each -> each.response.first("MessageId")).distinct().toList();
    if (ids.size() > message.mostCopies())
      throw new AssertionError(
          "gateway retries: ONE_ID_PER_SEND: %s got %s".formatted(message.call, ids));
  }

  private void judgeAccess(Message send) {
    Predicate<Policy> admits = each -> each.admits(send.byGuest);
    for (var attempt : send.call.attempts) {
      var response = attempt.response;
      // ONE_ID_PER_SEND lets a retry succeed for what an earlier attempt was allowed to store.
      if (!policy.mayBe(admits, send.call.startMillis, attempt.endMillis))
        demand(!response.isSuccess(), "access: CHANGES_HOLD: a barred send fails", send, response);
      if (policy.mustBe(admits, attempt.startMillis, attempt.endMillis)
          && exists.mustBe(is -> is, attempt.startMillis, attempt.endMillis))
        demand(
            !response.isRefusal() || response.blamesTheClock(),
            "access: CHANGES_HOLD: an allowed send is not refused",
            send,
            response);
    }
  }

  private void judgeSend(Message send, int copies) {
    var call = send.call;
    if (send.mostCopies() == 0) demand(copies == 0, "retries: REFUSAL_DID_NOTHING", send, copies);
    else demand(copies <= send.mostCopies(), "retries: ONE_ID_PER_SEND", send, copies);
    if (!policy.mayBe(
        each -> each.admits(send.byGuest), call.startMillis, call.allAnsweredMillis()))
      demand(copies == 0, "access: CHANGES_HOLD: a barred send is not stored", send, copies);
    if (surelyFollows(purges, send.storedMillis())
        || surelyFollows(deletions, call.allAnsweredMillis()))
      demand(copies == 0, "retries: GONE_STAYS_GONE", send, copies);
    if (call.acknowledgedMillis() != NEVER
        && !mayFollow(purges, call)
        && !mayFollow(deletions, call)) demand(copies > 0, "retries: NOTHING_LOST", send, copies);
  }

  /** EACH_SUBSCRIBER_GETS_IT, and the promises of topics that it links to. */
  private void judgeCopies(Message publish, int copies) {
    long fromMillis = publish.call.startMillis;
    long toMillis = publish.storedMillis();
    Predicate<List<String>> matches = each -> each.contains(publish.colour);
    Predicate<Policy> admits = each -> each.admits(false);
    if (!colours.mayBe(matches, fromMillis, toMillis))
      demand(copies == 0, "topics: no copy without a matching subscription", publish, copies);
    else if (!policy.mayBe(admits, fromMillis, toMillis))
      demand(copies == 0, "topics: no copy against a Deny", publish, copies);
    else if (surelyFollows(deletions, toMillis))
      demand(copies == 0, "topics: a new queue inherits no copy", publish, copies);
    else demand(copies <= publish.mostCopies(), "topics: no copy too many", publish, copies);
    if (publish.call.acknowledgedMillis() != NEVER
        && colours.mustBe(matches, fromMillis, toMillis)
        && policy.mustBe(admits, fromMillis, toMillis)
        && exists.mustBe(is -> is, fromMillis, NEVER))
      demand(
          copies > 0,
          "topics: EACH_SUBSCRIBER_GETS_IT" + (deletions.isEmpty() ? "" : " in a new queue"),
          publish,
          copies);
  }

  private static boolean surelyFollows(List<Call> removals, long millis) {
    return removals.stream()
        .anyMatch(each -> each.startMillis > millis && each.acknowledgedMillis() != NEVER);
  }

  /** NOTHING_LOST: a purge spares only the sends begun after its answer. So does a deletion. */
  private static boolean mayFollow(List<Call> removals, Call send) {
    return removals.stream()
        .anyMatch(each -> each.mostEffects() > 0 && removedMillis(each) >= send.startMillis);
  }

  /** Case 4 excuses a retry with no ID only after a minute, and none here comes so late. */
  private static long removedMillis(Call removal) {
    return Math.min(removal.acknowledgedMillis(), removal.allAnsweredMillis());
  }

  private void demand(boolean holds, String rule, Message message, Object found) {
    trace.count("judged " + rule, 1);
    if (!holds)
      throw new AssertionError(
          "gateway %s: %s of %s, in %s: found %s"
              .formatted(rule, message.body, message.call, name, found));
  }
}
