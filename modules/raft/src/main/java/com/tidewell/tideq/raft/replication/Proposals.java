package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.Waiter;
import com.tidewell.tideq.raft.message.CommandRun;
import com.tidewell.tideq.raft.message.Message.Refusal;
import com.tidewell.tideq.raft.message.Message.Submit;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The commands that were proposed on this replica and await their outcome.
 *
 * <p>Each has a ticket, which its entry carries, so no reply from the leader is needed. A leader
 * takes tickets in rising order and only for its own term. So once a later ticket or term has been
 * applied, a command that has not been never will be.
 */
public final class Proposals<W extends Waiter> {
  /**
   * Leaves room for the rest of a message. It is a little over the 15 MiB of 0.3.0, since deleting
   * the largest entry that release could store takes a command that is a little larger.
   */
  private static final long MAX_BYTES = Peers.MAX_MESSAGE_BYTES - (960 << 10);

  /**
   * What a leader has taken is not lost while it leads. A waiter that gave up would only propose
   * again, and on a slow disk never hear an outcome. This brings it to a client's patience.
   */
  private static final long LEADERS_EXTRA_MILLIS = 7_000;

  /** Commands with consecutive tickets and one waiter. */
  public static final class Pending {
    private long term;
    private long firstTicket;
    private long lastTicket;
    private long expiresMillis;
    private @Nullable Waiter waiter;
  }

  private final Core<W> core;
  private final Group group;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();

  /** The first ticket of this run. It is random, so no other run's tickets are taken for ours. */
  private final long session;

  private long nextTicket;

  public Proposals(Core<W> core) {
    this.core = core;
    group = core.group;
    session = Group.randomId(group.loop);
    nextTicket = session;
  }

  /** Takes the commands out of the run. */
  public void add(
      CommandRun commands, long deadlineMillis, boolean mayForward, @Nullable W waiter) {
    core.prefetch();
    long firstTicket = nextTicket;
    nextTicket += commands.count();
    var failure = offer(commands, firstTicket, deadlineMillis, mayForward);
    commands.clear();
    if (waiter == null) return;
    if (failure != null) {
      failSoon(waiter, failure);
      return;
    }
    var pending = group.scratch.proposals.take();
    pending.term = core.term();
    pending.firstTicket = firstTicket;
    pending.lastTicket = nextTicket - 1;
    pending.expiresMillis = group.requestExpiryMillis();
    pending.waiter = waiter;
    waiting.add(pending);
  }

  public long prefetch() {
    return Prefetchable.start(waiting.peek());
  }

  /** Reads ahead what the oldest waiters need to hear their outcomes. */
  public long prefetchWaiters(int most) {
    long sum = 0;
    for (var all = waiting.iterator(); all.hasNext() && most-- > 0; ) {
      var waiter = all.next().waiter;
      if (waiter != null) sum += waiter.prefetch();
    }
    return sum;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Notes that the entry with that ticket is being applied, and gives its waiter. */
  @SuppressWarnings("unchecked") // The slots are shared with groups that have other waiters.
  public @Nullable W applying(long ticket) {
    if (ticket < session || ticket >= nextTicket) return null;
    while (!waiting.isEmpty() && waiting.element().lastTicket < ticket)
      fail(waiting.remove(), Failure.NOT_LEADER);
    var pending = waiting.peek();
    if (pending == null || pending.firstTicket > ticket) return null;
    return (W) (pending.lastTicket == ticket ? end(waiting.remove()) : pending.waiter);
  }

  /** An entry of that term has been applied. */
  public void reached(long term) {
    while (!waiting.isEmpty() && waiting.element().term < term)
      fail(waiting.remove(), Failure.NOT_LEADER);
  }

  public void onRefusal(Refusal refusal) {
    for (var all = waiting.iterator(); all.hasNext(); ) {
      var pending = all.next();
      if (pending.firstTicket != refusal.firstTicket()) continue;
      all.remove();
      fail(pending, refusal.failure());
      return;
    }
  }

  public void tick() {
    if (waiting.isEmpty()) return;
    boolean isInOwnLog = core.leadership() != null && waiting.element().term == core.term();
    failExpired(group.loop.nowMillis() - (isInOwnLog ? LEADERS_EXTRA_MILLIS : 0));
  }

  public void abandonAll() {
    failExpired(Long.MAX_VALUE);
  }

  private @Nullable Failure offer(
      CommandRun commands, long firstTicket, long deadlineMillis, boolean mayForward) {
    if (commands.count() == 0) return Failure.UNKNOWN;
    if (commands.sizeBytes() > MAX_BYTES) return Failure.BUSY;
    var leadership = core.leadership();
    if (leadership != null) return leadership.accept(commands.read(), firstTicket, deadlineMillis);
    if (!mayForward || core.leader() == 0 || core.suspicion.isSuspect()) return Failure.NOT_LEADER;
    if (group.peers.isCongested(core.leader())) return Failure.BUSY;
    group.send(
        core.leader(),
        new Submit(core.term(), session, firstTicket, deadlineMillis, commands.toBytes()));
    return null;
  }

  private void failExpired(long nowMillis) {
    while (!waiting.isEmpty() && waiting.element().expiresMillis <= nowMillis)
      fail(waiting.remove(), Failure.UNKNOWN);
  }

  private void fail(Pending pending, Failure failure) {
    failSoon(end(pending), failure);
  }

  private void failSoon(Waiter waiter, Failure failure) {
    group.loop.execute(() -> waiter.failed(failure));
  }

  private Waiter end(Pending pending) {
    var waiter = Invariant.present(pending.waiter, "a proposal's waiter");
    pending.waiter = null;
    group.scratch.proposals.giveBack(pending);
    return waiter;
  }
}
