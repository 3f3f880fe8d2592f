package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.raft.Message.Refusal;
import com.tidewell.tideq.raft.Message.Submit;
import com.tidewell.tideq.raft.Proposal.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commands that were proposed on this replica and await their outcome.
 *
 * <p>Each has a ticket, which its entry carries, so no reply from the leader is needed. A leader
 * takes tickets in rising order and only for its own term. So once a later ticket or term has been
 * applied, a command that has not been never will be.
 */
final class Proposals<R> {
  /** Leaves room for the framing of a message. */
  private static final long MAX_BYTES = Peers.MAX_MESSAGE_BYTES - (1 << 20);

  private record Batch(
      long term, long firstTicket, int count, long expiresMillis, @Nullable Waiter waiter) {}

  private final Core<R> core;
  private final Group group;
  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();

  /** The first ticket of this run. It is random, so no other run's tickets are taken for ours. */
  private final long session;

  private long nextTicket;

  Proposals(Core<R> core) {
    this.core = core;
    group = core.group;
    session = Group.randomId(group.loop);
    nextTicket = session;
  }

  static long bytesOf(List<Bytes> commands) {
    long bytes = 0;
    for (var command : commands) bytes += command.length();
    return bytes;
  }

  void add(List<Bytes> commands, long deadlineMillis, boolean mayForward, @Nullable Waiter waiter) {
    int count = commands.size();
    var batch = new Batch(core.term(), nextTicket, count, group.requestExpiryMillis(), waiter);
    nextTicket += count;
    var failure =
        count == 0
            ? Failure.UNKNOWN
            : offer(commands, batch.firstTicket, deadlineMillis, mayForward);
    if (failure == null) waiting.add(batch);
    else fail(batch, failure);
  }

  @SuppressWarnings("unchecked")
  @Nullable R waiterOf(long ticket) {
    if (ticket < session || ticket >= nextTicket) return null;
    failWhile(batch -> batch.firstTicket + batch.count <= ticket, Failure.NOT_LEADER);
    var batch = waiting.peek();
    if (batch == null || batch.firstTicket > ticket) return null;
    if (ticket == batch.firstTicket + batch.count - 1) waiting.remove();
    return (R) batch.waiter;
  }

  /** An entry of that term has been applied. */
  void reached(long term) {
    failWhile(batch -> batch.term < term, Failure.NOT_LEADER);
  }

  void onRefusal(Refusal refusal) {
    for (var batches = waiting.iterator(); batches.hasNext(); ) {
      var batch = batches.next();
      if (batch.firstTicket != refusal.firstTicket()) continue;
      batches.remove();
      fail(batch, refusal.failure());
      return;
    }
  }

  void tick() {
    long now = group.loop.nowMillis();
    failWhile(batch -> batch.expiresMillis <= now, Failure.UNKNOWN);
  }

  void abandonAll() {
    failWhile(_ -> true, Failure.UNKNOWN);
  }

  private @Nullable Failure offer(
      List<Bytes> commands, long firstTicket, long deadlineMillis, boolean mayForward) {
    if (bytesOf(commands) > MAX_BYTES) return Failure.BUSY;
    var leadership = core.leadership();
    if (leadership != null) return leadership.accept(commands, firstTicket, deadlineMillis);
    if (!mayForward || core.leader() == 0 || core.suspicion.isSuspect()) return Failure.NOT_LEADER;
    if (group.peers.isCongested(core.leader())) return Failure.BUSY;
    group.send(
        core.leader(), new Submit(core.term(), session, firstTicket, deadlineMillis, commands));
    return null;
  }

  private void failWhile(Predicate<Batch> test, Failure failure) {
    while (!waiting.isEmpty() && test.test(waiting.element())) fail(waiting.remove(), failure);
  }

  private void fail(Batch batch, Failure failure) {
    var waiter = batch.waiter;
    if (waiter != null) group.loop.execute(() -> waiter.failed(failure));
  }
}
