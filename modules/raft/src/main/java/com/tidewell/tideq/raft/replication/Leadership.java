package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.election.LeadershipTransfer;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.membership.Reconfiguration;
import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.message.Message.ReadRequest;
import com.tidewell.tideq.raft.message.Message.Refusal;
import com.tidewell.tideq.raft.message.Message.Reject;
import com.tidewell.tideq.raft.message.Message.Submit;
import com.tidewell.tideq.raft.message.Message.ToLeader;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.recovery.Vouching;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.raft.replication.Progress.Mode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One term of leading: it appends, commits, and owns all state that only a leader has. */
public final class Leadership {
  /** Smaller commands go on while the disk is behind. */
  private static final int BULK_BYTES = 2048;

  public final Followers followers;
  public final HeartbeatRounds rounds;
  public final LeadershipTransfer transfer;
  public final Reconfiguration reconfiguration;

  private final Core<?> core;
  private final Group group;
  private final RaftLog log;
  private final long term;
  private final long firstIndex;
  private final Replication replication;
  private final Vouching vouching;

  /** The newest ticket taken from each run of each follower. Older ones are duplicates. */
  private final Map<Long, Long> lastTickets = new HashMap<>();

  private int ticksWithoutQuorum;

  /** Since the last tick, and not for a lagging follower's sake. */
  private boolean wasOutOfRoom;

  public Leadership(Core<?> core) {
    this.core = core;
    group = core.group;
    log = core.log;
    term = core.term();
    firstIndex = log.lastIndex() + 1;
    followers = new Followers(group, log, core.roomBytes);
    replication = new Replication(core, followers);
    rounds = new HeartbeatRounds(core, followers);
    vouching = new Vouching(core, followers, rounds);
    transfer = new LeadershipTransfer(core, followers);
    reconfiguration = new Reconfiguration(core, this, followers);
  }

  public void begin(Membership membership, @Nullable Epoch epoch) {
    var command = new Encoder(48).value(membership);
    if (epoch != null) command.value(epoch);
    appendMembership(membership, command.toBytes());
    rounds.begin();
  }

  /** Whether it has committed an entry of its own, and with that all of earlier terms. */
  public boolean isEstablished() {
    return log.appliedIndex() >= firstIndex;
  }

  public long prefetch() {
    return followers.prefetch()
        + Prefetchable.start(replication)
        + Prefetchable.start(rounds)
        + Prefetchable.start(transfer)
        + Prefetchable.start(reconfiguration);
  }

  /** Appends all of a {@code CommandRun} or none. Returns why not, or null. */
  @Nullable Failure accept(Decoder commands, long firstTicket, long deadlineMillis) {
    if (transfer.refusesProposals()) return Failure.NOT_LEADER;
    // The stamp is final, so judging the deadline here is judging it for every replica.
    long timeMillis = core.clock.nowMillis();
    if (timeMillis > deadlineMillis) return Failure.EXPIRED;
    if (!hasRoomFor(commands.remaining())) return Failure.BUSY;
    long ticket = firstTicket;
    while (commands.remaining() > 0)
      append(timeMillis, LogEntry.Kind.COMMAND, ticket++, group.scratch.commands.next(commands));
    return null;
  }

  public boolean hasRoomFor(int commandBytes) {
    boolean hasRoom =
        log.hasRoom()
            && log.lastIndex() - log.appliedIndex() < core.machine.mostUncommitted()
            && !(isBulk(commandBytes) && group.storage.isBackedUp());
    wasOutOfRoom |= !hasRoom;
    return hasRoom && !followers.areThrottling(log.lastIndex());
  }

  /** Only bodies are. A turn's claims and deletes share one command, which may be as large. */
  private boolean isBulk(int commandBytes) {
    return commandBytes >= BULK_BYTES && core.machine.retainsCommands();
  }

  public void appendMembership(Membership membership) {
    appendMembership(membership, membership.toBytes());
  }

  private void appendMembership(Membership membership, Bytes command) {
    followers.adopt(membership, log.lastIndex() + 1);
    append(core.clock.nowMillis(), LogEntry.Kind.MEMBERSHIP, 0, new Decoder(command));
  }

  /** Whether the follower answers, and is sent new entries. */
  public boolean takesPart(Progress follower) {
    return followers.isActive(follower) && !replication.isLeftOut(follower);
  }

  public void appendVerify() {
    append(core.clock.nowMillis(), LogEntry.Kind.VERIFY, 0, new Decoder());
  }

  public void receive(int node, ToLeader message) {
    var follower = followers.find(node);
    if (follower == null) return;
    switch (message) {
      case Ack _ when core.rollCall.isOpen() -> {}
      case Ack ack -> onAck(follower, ack);
      case Reject reject -> replication.onReject(follower, reject);
      case Submit submit -> onSubmit(follower, submit);
      case ReadRequest request -> rounds.confirm(node, request.id());
    }
  }

  public void linkLost(int node) {
    var follower = followers.find(node);
    if (follower != null) replication.suspend(follower);
  }

  /** Each follower gets only probes until it has acknowledged one. */
  public void suspendReplication() {
    for (var follower : followers.all()) replication.suspend(follower);
  }

  public void tick() {
    for (var follower : followers.all()) {
      follower.silentTicks = Math.min(follower.silentTicks + 1, group.longestElectionTicks());
      follower.tickOwing(log.appliedIndex());
    }
    ticksWithoutQuorum = followers.hasQuorum() ? 0 : ticksWithoutQuorum + 1;
    if (ticksWithoutQuorum > graceTicks()) {
      core.withdraw();
      return;
    }
    replication.tick(wasOutOfRoom || group.loop.isFull());
    wasOutOfRoom = false;
    vouching.tick();
    transfer.tick();
    reconfiguration.tick();
    rounds.tick();
  }

  /** A leader that has stood still itself allows that its followers may, for twice as long. */
  private int graceTicks() {
    long gapMillis = (long) group.node.ticker(group.loop).detector.ownGapMillis();
    return Math.max(0, group.ticks(2 * gapMillis) - group.longestElectionTicks());
  }

  /** Commits what a majority now holds, and moves on all that waited for it. */
  public void advance() {
    if (log.appliedIndex() < log.lastIndex()) {
      long held = followers.reachedByMajority(log.syncedIndex(), follower -> follower.syncedIndex);
      // An entry of an earlier term can still be replaced, however many hold it (Raft, 5.4.2).
      if (held >= firstIndex) core.applyUpTo(held);
      if (group.isClosed()) return;
    }
    replication.feedSoonIfOwed();
    reconfiguration.advance();
    transfer.advance();
    rounds.advance();
  }

  public void end() {
    replication.end();
    rounds.end();
    transfer.abandon();
  }

  private void onAck(Progress follower, Ack ack) {
    Invariant.check(
        ack.agreed <= log.lastIndex(),
        "a follower agrees up to %d of %d",
        ack.agreed,
        log.lastIndex());
    if (follower.take(ack) && follower.mode == Mode.PROBING) replication.probe(follower);
    if (follower.trust != Trust.TRUSTED && !isEstablished()) vouching.hurry(follower);
    advance();
  }

  private void onSubmit(Progress follower, Submit submit) {
    if (submit.firstTicket() <= lastTickets.getOrDefault(submit.session(), 0L)) return;
    lastTickets.put(submit.session(), submit.firstTicket());
    var failure =
        accept(new Decoder(submit.commands()), submit.firstTicket(), submit.deadlineMillis());
    if (failure == null) follower.awaitedIndex = log.lastIndex();
    else group.send(follower.node, new Refusal(term, submit.firstTicket(), failure));
  }

  private void append(long timeMillis, LogEntry.Kind kind, long ticket, Decoder command) {
    var entry = group.scratch.entry;
    entry.previousTerm = log.lastTerm();
    entry.commit = log.appliedIndex();
    entry.index = log.lastIndex() + 1;
    entry.term = term;
    entry.timeMillis = timeMillis;
    entry.kind = kind;
    entry.ticket = ticket;
    entry.encode(command, group.scratch);
    log.append(entry);
    replication.feedSoon();
  }
}
