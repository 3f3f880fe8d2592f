package com.tidewell.tideq.gateway;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shards that record their calls, and keep just enough to hand each message out once. */
final class FakeShards implements Queues {
  final List<Call<?>> calls = new ArrayList<>();
  final List<CompletableFuture<Reply>> held = new ArrayList<>();

  /** Whether calls are left in {@link #held}, unanswered. */
  boolean holding;

  /** The same for counts, which precede a purge or a deletion for its audit line. */
  boolean holdingCounts;

  /** The parts at which every call is held. */
  final Set<Part> down = new HashSet<>();

  /** The parts whose messages cannot be decrypted. */
  final Set<Part> unreadable = new HashSet<>();

  /** The age that each part's counts give, if it is not 0. */
  final Map<Part, Long> oldestAgesMillis = new HashMap<>();

  /** What every call throws. */
  @Nullable Error failure;

  /** The one part at which every attempt is said to hold a claim. */
  @Nullable Part claimedAt;

  /** What every listed message is said to be a dead letter of. */
  Message.@Nullable Origin listedOrigin;

  /** The latest watch on each part. None is ever answered by itself. */
  final Map<Part, CompletableFuture<Reply>> watches = new HashMap<>();

  /** What becomes of every start of a move task. */
  Reply.Started.Decision taskDecision = Reply.Started.Decision.BUSY;

  /** The move tasks that each part lists. */
  final Map<Part, List<Redrive>> tasks = new HashMap<>();

  /** When the latest call was said to have arrived. */
  long arrivedMillis;

  /** How much memory the latest call was said to pin. */
  long pinnedBytes;

  /** The latest receive at each part. */
  final Map<Part, Call.Receive> receivesAt = new HashMap<>();

  /** Whether a former part's filter rules out every key. */
  boolean remembersNothing;

  private final FakeCatalog catalog;
  private final Map<Part, List<Message>> stored = new HashMap<>();
  private final Map<DedupKey, Long> sequences = new HashMap<>();
  private final Map<Part, Integer> delivered = new HashMap<>();

  FakeShards(FakeCatalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public boolean mayRemember(Queue queue, int part, long key) {
    return !remembersNothing;
  }

  Set<Part> partsSentTo() {
    return Set.copyOf(stored.keySet());
  }

  List<Message> stored() {
    return stored.values().stream().flatMap(List::stream).toList();
  }

  int deliveredFrom(Part part) {
    return delivered.getOrDefault(part, 0);
  }

  List<DedupKey> sentKeys() {
    return callsOf(Call.Send.class).stream()
        .flatMap(send -> send.messages().stream())
        .map(Call.Outgoing::key)
        .toList();
  }

  <C> List<C> callsOf(Class<C> kind) {
    return calls.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  int heldBy(Part part) {
    return stored.getOrDefault(part, List.of()).size();
  }

  @Override
  @SuppressWarnings("unchecked") // Each call gets the reply that it declares.
  public <R extends Reply> CompletableFuture<R> call(Queue queue, Part part, Call<R> call) {
    if (failure != null) throw failure;
    if (!catalog.confirms(queue)) return failedFuture(new RefusedException(Refusal.STALE_ROUTE));
    if (call instanceof Call.FindClaim late && wasRetried(late, part))
      return failedFuture(new RefusedException(Refusal.OVERTAKEN));
    if (call instanceof Call.Receive && unreadable.contains(part))
      return failedFuture(new RefusedException(Refusal.PAYLOAD_ALTERED));
    if (call instanceof Call.Receive receive) receivesAt.put(part, receive);
    calls.add(call);
    var reply = new CompletableFuture<Reply>();
    if (call instanceof Call.Receive receive && receive.isWatch()) {
      watches.put(part, reply);
    } else if (down.contains(part) || (call instanceof Call.Count ? holdingCounts : holding)) {
      held.add(reply);
    } else {
      reply.complete(answer(part, call, stored.computeIfAbsent(part, _ -> new ArrayList<>())));
    }
    return (CompletableFuture<R>) reply;
  }

  @Override
  public <R extends Reply> CompletableFuture<R> call(
      Queue queue, Part part, Call<R> call, long arrivedMillis, long pinnedBytes) {
    this.arrivedMillis = arrivedMillis;
    this.pinnedBytes = pinnedBytes;
    return call(queue, part, call);
  }

  private boolean wasRetried(Call.FindClaim late, Part part) {
    var last = receivesAt.get(part);
    return last != null
        && last.attempt() == late.attempt()
        && AttemptStamp.precedes(late.stamp(), last.stamp());
  }

  private static Reply.Messages fitted(Allowance allowance, List<Message> picked) {
    int neededBytes = 0;
    int fitting = 0;
    for (var message : picked) {
      neededBytes += Payloads.allowanceFor(message.payload());
      if (neededBytes <= allowance.bytes()) fitting++;
    }
    return fitting == picked.size() || (fitting > 0 && allowance.takesFewer())
        ? new Reply.Messages(List.copyOf(picked.subList(0, fitting)))
        : Reply.Messages.needing(neededBytes);
  }

  private Reply answer(Part part, Call<?> call, List<Message> messages) {
    return switch (call) {
      case Call.Send send ->
          new Reply.Sent(send.messages().stream().map(each -> store(messages, each)).toList());
      case Call.Receive receive -> {
        int from = delivered.getOrDefault(part, 0);
        int to = Math.min(messages.size(), from + receive.max());
        var reply = fitted(receive.allowance(), messages.subList(from, to));
        delivered.put(part, from + reply.messages().size());
        yield reply;
      }
      case Call.FindSends find ->
          new Reply.Found(
              find.keys().stream()
                  .map(key -> sequences.getOrDefault(key, Reply.Found.NOTHING))
                  .toList());
      case Call.Purge purge ->
          new Reply.Purged(
              purge.mayBegin() ? Reply.Purged.Standing.OWN : Reply.Purged.Standing.BARRED,
              purge.key().attempt());
      case Call.FindPurge _ -> new Reply.Found(List.of(Reply.Found.NOTHING));
      case Call.FindClaim _ ->
          new Reply.Found(List.of(part.equals(claimedAt) ? 1 : Reply.Found.NOTHING));
      case Call.Get get ->
          fitted(
              get.allowance(),
              messages.stream().filter(each -> each.serial() == get.serial()).toList());
      case Call.ListMessages list -> {
        var page =
            messages.stream()
                .skip(list.afterSequence())
                .limit(list.max())
                .map(each -> new Reply.Listed(each.sequence(), each.state(), 0, 0, 1, listedOrigin))
                .toList();
        long end = list.afterSequence() + page.size();
        yield new Reply.Listing(page, end < messages.size() ? end : 0, 0);
      }
      case Call.Delete delete ->
          new Reply.Verdicts(Collections.nCopies(delete.receipts().size(), Reply.Verdict.OK));
      case Call.ChangeVisibility change ->
          new Reply.Verdicts(Collections.nCopies(change.changes().size(), Reply.Verdict.OK));
      case Call.Search _ -> new Reply.Matches(new Reply.Listing(List.of(), 0, 0), 0, 0);
      case Call.Remove _ -> new Reply.Removal(Reply.Removal.Outcome.GONE);
      case Call.FindDeadLetter _ -> new Reply.Messages(List.of());
      case Call.Count _ ->
          new Reply.Counts(messages.size(), 0, 0, oldestAgesMillis.getOrDefault(part, 0L), 0);
      case Call.Measure _ -> new Reply.Extent(part, messages.size(), messages.size(), false, null);
      case Call.StartTask start -> new Reply.Started(taskDecision, start.request().id());
      case Call.StartRedrive start ->
          new Reply.Redrives(
              List.of(
                  new Redrive(
                      start.id(),
                      Redrive.Status.RUNNING,
                      null,
                      0,
                      0,
                      0,
                      0,
                      0,
                      start.start(),
                      0,
                      0)));
      case Call.CancelRedrive _, Call.ListRedrives _ ->
          new Reply.Redrives(tasks.getOrDefault(part, List.of()));
      case Call.ListBacklogs _ -> new Reply.Backlogs(List.of());
      default -> new Reply.Done();
    };
  }

  private long store(List<Message> messages, Call.Outgoing sent) {
    messages.add(
        new Message(messages.size() + 1, sent.payload(), Message.State.VISIBLE, 7, 1, 0, null, 0));
    var key = sent.key();
    sequences.put(key, (long) messages.size());
    sequences.put(new DedupKey(key.high(), key.low(), AttemptTag.ANY), (long) messages.size());
    return messages.size();
  }
}
