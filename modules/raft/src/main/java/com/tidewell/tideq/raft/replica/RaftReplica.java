package com.tidewell.tideq.raft.replica;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.Commands;
import com.tidewell.tideq.raft.Founders;
import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.Verdict;
import com.tidewell.tideq.raft.Waiter;
import com.tidewell.tideq.raft.election.Succession;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.snapshot.Checkpointer;
import com.tidewell.tideq.raft.snapshot.Tap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops a replica, and takes its owner's calls to the parts in {@link Core}. */
public final class RaftReplica<W extends Waiter> implements Replica<W> {
  private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);
  private static final long OVERDUE_MILLIS = 2_000;

  private final Group group;
  private final Core<W> core;
  private final Checkpointer checkpointer;
  private final Runnable stopTicks;
  private final Runnable stopLinkReports;

  public RaftReplica(Group group, Founders founders, StateMachine<W> machine) {
    this.group = group;
    core = new Core<>(group, founders, machine);
    checkpointer = new Checkpointer(core);
    checkpointer.recover();
    var inbox = new Inbox(core);
    group.peers.listen(Ports.raft(group.id), inbox::receive);
    stopLinkReports = group.peers.onLinkLost(inbox::linkLost);
    stopTicks = group.node.ticker(group.loop).add(group.whileOpen(inbox::tick));
    if (founders.nodes().indexOf(group.self) == 0) core.election.hurry();
  }

  @Override
  public void propose(Encodable command, long deadlineMillis, @Nullable W waiter) {
    var run = group.scratch.commands;
    run.add(command);
    core.proposals.add(run, deadlineMillis, /* mayForward= */ false, waiter);
  }

  @Override
  public void submit(Encodable command, long deadlineMillis, @Nullable W waiter) {
    var run = group.scratch.commands;
    run.add(command);
    core.proposals.add(run, deadlineMillis, /* mayForward= */ true, waiter);
  }

  @Override
  public void submit(Commands commands, long deadlineMillis, @Nullable W waiter) {
    var run = group.scratch.commands;
    run.addAll(commands);
    core.proposals.add(run, deadlineMillis, /* mayForward= */ true, waiter);
  }

  @Override
  public void barrier(Consumer<Boolean> done) {
    core.barriers.add(done);
  }

  @Override
  public void drain(Consumer<Boolean> done) {
    group.loop.atEndOfTurn(() -> core.barriers.addDrain(done));
  }

  @Override
  public ClusterVersion version() {
    return group.node.version();
  }

  @Override
  public boolean isLeader() {
    return core.isEstablishedLeader();
  }

  @Override
  public int leader() {
    return core.leader();
  }

  @Override
  public long term() {
    return core.term();
  }

  @Override
  public long appliedIndex() {
    return core.log.appliedIndex();
  }

  @Override
  public boolean appliesLate() {
    return core.log.appliedTerm() < core.term()
        || core.following.absence.hasMissed(core.log.appliedIndex());
  }

  @Override
  public long appliedTimeMillis() {
    return core.log.appliedTimeMillis();
  }

  @Override
  public long missedMillis() {
    return core.clock.pausedMillis() + core.group.loop.clusterClock().leaptMillis();
  }

  @Override
  public long timeMillis() {
    return core.clock.nowMillis(core.log);
  }

  @Override
  public long heldByAll() {
    return core.heldByAll;
  }

  @Override
  public long roomBytes() {
    var leadership = core.leadership();
    return leadership == null ? core.roomBytes : leadership.followers.roomBytes();
  }

  @Override
  public boolean hasReserveToLend() {
    var leadership = core.leadership();
    return leadership != null && leadership.followers.haveReserveToLend();
  }

  @Override
  public void catchUp(Runnable step) {
    var leadership = core.leadership();
    boolean urgent =
        leadership == null
            ? core.puller.isUrgent()
            : leadership.followers.needCatchUp(appliedIndex());
    if (core.puller.holdsSlot()) group.catchUp(urgent, step);
    else group.give(urgent, step);
  }

  @Override
  public long restAfterChore(long bytes) {
    group.catchUpBudget.spend(0, bytes, group.loop.nowMillis());
    return group.catchUpBudget.restMillis(group.loop.nowMillis());
  }

  @Override
  public void noteRebuilding() {
    group.node.noteRebuilding(group.loop.nowMillis());
  }

  @Override
  public boolean hasRoomForSnapshot() {
    return core.puller.hasRoom();
  }

  @Override
  public boolean hasRoomFor(int commandBytes) {
    var leadership = core.leadership();
    if (leadership != null) return leadership.hasRoomFor(commandBytes);
    return core.leader() == 0 || !core.group.peers.isCongested(core.leader());
  }

  @Override
  public void onApplied(Runnable listener) {
    core.onApplied(listener);
  }

  @Override
  public void onLeaderChange(Runnable listener) {
    core.leaderListeners.add(listener);
  }

  @Override
  public boolean hasOneVoter() {
    var leadership = core.leadership();
    return leadership != null
        ? leadership.followers.areNotNeeded()
        : core.log.membership().hasOneVoter();
  }

  @Override
  public Succession succession() {
    return core.succession;
  }

  @Override
  public void transferLeadership(int node) {
    var leadership = core.leadership();
    if (leadership != null) leadership.transfer.begin(node);
  }

  @Override
  public void reconfigure(MembershipGoal goal, Consumer<Boolean> done) {
    var leadership = core.leadership();
    if (leadership != null) leadership.reconfiguration.pursue(goal, done);
    else group.loop.execute(() -> done.accept(false));
  }

  @Override
  public boolean acceptLoss(long losses) {
    if (group.isClosed() || core.leader() != 0 || core.puller.isInstalling()) return false;
    if (losses <= Terms.lossesAccepted(core.term())) return false;
    LOG.warn(
        "Node {} accepts a loss in group {}, and goes on from entry {}",
        group.self,
        group.id,
        core.log.lastIndex());
    core.withdraw();
    core.divergence.prevail();
    core.suspicion.refresh();
    core.enterTerm(Terms.firstOfEra(losses, group.self), group.self);
    core.suspicion.clear(group.self);
    // The term must be on disk before anyone hears of it, or a crash could let it be led twice.
    long term = core.term();
    group.whenSynced(() -> {
      if (core.term() == term) core.lead(core.log.membership().withSoleVoter(group.self));
    });
    return true;
  }

  @Override
  public long lossesAccepted() {
    return Terms.lossesAccepted(core.log.appliedTerm());
  }

  @Override
  public long era() {
    return Terms.firstOfEra(core.log.appliedPoint().term());
  }

  @Override
  public void learnOfEra(long era) {
    if (!group.isClosed() && !hasDiverged() && era > core.term()) core.enterTerm(era, 0);
  }

  @Override
  public Lineage lineage() {
    return core.divergence.lineage();
  }

  @Override
  public boolean hasDiverged() {
    return core.divergence.hasDiverged();
  }

  @Override
  public boolean awaitsProof() {
    return core.suspicion.awaitsProof();
  }

  @Override
  public boolean hasGoneBack() {
    return core.suspicion.hasGoneBack();
  }

  @Override
  public boolean isSpare(List<Integer> hosts) {
    if (core.divergence.isSpare(hosts)) return true;
    if (!hasDiverged()) hosts.forEach(core.rollCall::askForAncestry);
    return false;
  }

  @Override
  public void pairWith(Replica<?> twin) {
    core.divergence.pairWith(((RaftReplica<?>) twin).core.divergence);
  }

  @Override
  public void verify(Consumer<Verdict> done) {
    core.verifier.begin(done);
  }

  @Override
  public Tap tap() {
    return core.tap;
  }

  @Override
  public ReplicaStatus status() {
    var members = core.log.membership().seats().keySet().stream().map(this::member).toList();
    return new ReplicaStatus(
        leader(),
        core.term(),
        appliedIndex(),
        appliedIndex(),
        core.log.lastTerm(),
        core.log.lastIndex(),
        core.suspicion.isSuspect(),
        members,
        core.log.membership().electorates());
  }

  @Override
  public void close() {
    if (group.isClosed()) return;
    group.close();
    group.peers.stopListening(Ports.raft(group.id));
    stopLinkReports.run();
    stopTicks.run();
    core.withdraw();
    core.puller.pause();
    core.donor.dropAll();
    core.verifier.close();
    core.tap.forgetChanges();
    checkpointer.close();
    core.log.close();
  }

  private ReplicaStatus.Member member(int node) {
    boolean voter = core.log.membership().isVoter(node);
    if (node == group.self)
      return new ReplicaStatus.Member(node, voter, 0, true, core.suspicion.isSuspect(), false);
    var leadership = core.leadership();
    var follower = leadership == null ? null : leadership.followers.find(node);
    if (leadership == null || follower == null)
      return new ReplicaStatus.Member(node, voter, 0, false, false, false);
    long lag = Math.max(0, appliedIndex() - follower.syncedIndex);
    return new ReplicaStatus.Member(
        node,
        voter,
        lag,
        leadership.takesPart(follower),
        follower.trust != Trust.TRUSTED,
        follower.owingTicks > group.ticks(OVERDUE_MILLIS));
  }
}
