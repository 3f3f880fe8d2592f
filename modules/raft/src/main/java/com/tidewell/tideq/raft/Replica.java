package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import java.util.List;
import java.util.function.Consumer;

/**
 * This node's member of one Raft group. It belongs to the group's loop. Every callback runs there,
 * exactly once, within a few seconds, and never inside the call that passed it.
 */
public interface Replica<R> {
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Proposes a command if this replica leads. The deadline is in this group's log time. */
  void propose(Bytes command, long deadlineMillis, Consumer<Proposal<R>> done);

  /**
   * Proposes commands through the leader, wherever it is. They become consecutive entries, so a
   * later one is never applied without those before it. There is one outcome for each.
   */
  void submit(List<Bytes> commands, long deadlineMillis, Consumer<List<Proposal<R>>> done);

  /**
   * Gives true once this replica has applied all that was committed before this call, as a quorum
   * has confirmed since; false if that could not be had. It works on followers too.
   */
  void barrier(Consumer<Boolean> done);

  /** Whether this replica leads and has applied all entries of earlier terms. Only a hint. */
  boolean isLeader();

  /** The node that is believed to lead, or 0. */
  int leader();

  long appliedIndex();

  /** The log time of the newest applied entry. */
  long appliedTimeMillis();

  /** Log time now: on the leader, what the next entry would get; elsewhere, an estimate. */
  long timeMillis();

  /** Adds a listener that runs after each run of applied entries, and after a snapshot. */
  void onApplied(Runnable listener);

  /** Adds a listener that runs when {@link #isLeader} or {@link #leader} changes. */
  void onLeaderChange(Runnable listener);

  /** Hands leadership to that voter once it has caught up. Ignored unless this replica leads. */
  void transferLeadership(int node);

  ReplicaStatus status();

  /** Stops taking part. The data stays. */
  void close();
}
