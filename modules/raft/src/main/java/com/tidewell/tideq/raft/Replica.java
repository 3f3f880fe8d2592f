package com.tidewell.tideq.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.raft.election.Succession;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.snapshot.Tap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's member of one Raft group. It belongs to the group's loop. Every callback runs there,
 * exactly once, within a few seconds, and never inside the call that passed it.
 */
public interface Replica<W extends Waiter> {
  long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * Proposes a command if this replica leads. It is encoded before this returns. The deadline is in
   * this group's log time.
   */
  void propose(Encodable command, long deadlineMillis, @Nullable W waiter);

  /** Proposes a command through the leader, wherever it is. */
  void submit(Encodable command, long deadlineMillis, @Nullable W waiter);

  /** Submits consecutive entries, so a later one is never applied without those before it. */
  void submit(Commands commands, long deadlineMillis, @Nullable W waiter);

  /**
   * Gives true once this replica has applied all that was committed before this call, as a quorum
   * has confirmed since; false if that could not be had. It works on followers too.
   */
  void barrier(Consumer<Boolean> done);

  /**
   * Gives true once this leader has applied all that is proposed up to the end of this turn; false
   * if it stops leading or time runs out first. It asks no other node.
   */
  void drain(Consumer<Boolean> done);

  /** Whether this replica leads and has applied all entries of earlier terms. Only a hint. */
  boolean isLeader();

  /** What this node may propose and send. It says nothing of the entries that it applies. */
  ClusterVersion version();

  /** The node that is believed to lead, or 0. */
  int leader();

  long term();

  long appliedIndex();

  /** Every member has synced the log up to here, as of the leader's last heartbeat. */
  long heldByAll();

  /** The log time of the newest applied entry. */
  long appliedTimeMillis();

  /** Whether the last applied entry is of an ended term, or from while this replica was away. */
  boolean appliesLate();

  /** Log time now: on the leader, what the next entry would get; elsewhere, an estimate. */
  long timeMillis();

  /** The real time that log time has left out, since this process stood still while it led. */
  long missedMillis();

  /**
   * How many bytes of new messages a sound majority has room for. One full disk does not make it 0.
   * A follower has the figure from the leader's last heartbeat.
   */
  long roomBytes();

  /** Whether this replica leads, and it and every follower that answers have half their reserve. */
  boolean hasReserveToLend();

  /**
   * Runs a step of giving or taking a snapshot: in the background, unless this replica knows that
   * commits wait for it. It is dropped if the replica is closed first.
   */
  void catchUp(Runnable step);

  /**
   * Charges a step of other bulk work to the loop's budget for catching up.
   *
   * @return the milliseconds to wait before the next
   */
  long restAfterChore(long bytes);

  /** Says that a snapshot's bodies are still coming, so that the node is given no lead for now. */
  void noteRebuilding();

  /** Whether a snapshot's bodies may be stored. One that commits wait for may take more room. */
  boolean hasRoomForSnapshot();

  /** Whether a command of that size would not fail as BUSY now, as far as this replica knows. */
  boolean hasRoomFor(int commandBytes);

  /** Adds a listener that runs after each run of applied entries, and after a snapshot. */
  void onApplied(Runnable listener);

  /** Adds a listener that runs when {@link #isLeader} or {@link #leader} changes. */
  void onLeaderChange(Runnable listener);

  /** Whether a commit needs only one disk, as far as this replica knows. */
  boolean hasOneVoter();

  /** Who is fit to take over. */
  Succession succession();

  /** Hands leadership to that voter once it has caught up. Ignored unless this replica leads. */
  void transferLeadership(int node);

  /**
   * Takes one step toward the goal, if this replica leads and a step is enabled. Gives true if none
   * was left to take, a quorum has confirmed the membership, and the goal's learners have caught up
   * or, if it has none, nobody else is a member. False means ask again, on the leader. A member
   * that is taken out is not told.
   */
  void reconfigure(MembershipGoal goal, Consumer<Boolean> done);

  /**
   * An operator's last resort when a majority has lost its data: this replica's log becomes the
   * truth, and it leads alone. The other voters are overwritten and promoted again as they appear.
   *
   * @param losses the number of this loss, above that of any which another replica may have
   *     accepted
   * @return false, and nothing is done, if this replica knows of a leader or of a loss as late
   */
  @CanIgnoreReturnValue
  boolean acceptLoss(long losses);

  /**
   * The number of the latest accepted loss that this replica's applied entries have been through.
   */
  long lossesAccepted();

  /** Names the latest of those losses, or is 0. A later one has a higher number. */
  long era();

  /**
   * Tells it that a leader has had that {@link #era}. A replica of an earlier one turns suspect.
   */
  void learnOfEra(long era);

  /**
   * Whether it or its twin holds committed entries that a leader lacked. It then keeps what it has,
   * and takes no part in its group. Safe for any thread.
   */
  boolean hasDiverged();

  /**
   * Whether it has no leader, and would count if something showed its disk to be current. Safe for
   * any thread.
   */
  boolean awaitsProof();

  /** Whether its disk was behind the mark, so that only its peers can help. Safe for any thread. */
  boolean hasGoneBack();

  /** As much of its past as it knows, by which divergence is judged. */
  Lineage lineage();

  /**
   * Whether a replica that has left its group may be dropped: since the first call it has compared
   * its past with that of a leader among these nodes, and has not diverged. Until then each call
   * asks them for it. Call it several times a second, or it begins anew.
   */
  boolean isSpare(List<Integer> hosts);

  /** Ties it to a replica on the same loop, without whose state its own cannot be read. */
  void pairWith(Replica<?> twin);

  /**
   * Has every member hash its pages at one entry, and compares them. Only the leader can. It takes
   * as long as the hashing, which is paced.
   */
  void verify(Consumer<Verdict> done);

  Tap tap();

  ReplicaStatus status();

  /**
   * Stops taking part. It saves the machine once more, and never calls it again. The data stays.
   */
  void close();
}
