package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.membership.Membership;
import java.util.List;
import java.util.function.Predicate;

/**
 * A replica's view of its group, for operators and for steering leaders.
 *
 * @param lastTerm with {@code lastIndex}, where its log ends. After a start that can be far past
 *     what it knows to be committed.
 * @param members with their lag and health, which only the leader knows
 * @param electorates its voters: one set, or the old and the new while two are being exchanged
 */
public record ReplicaStatus(
    int leader,
    long term,
    long commitIndex,
    long appliedIndex,
    long lastTerm,
    long lastIndex,
    boolean suspect,
    List<Member> members,
    List<List<Integer>> electorates) {
  /** Whether those nodes can elect a leader and commit. */
  public boolean hasMajority(Predicate<Integer> counts) {
    return Membership.hasMajority(electorates, counts);
  }

  /**
   * One replica of the group.
   *
   * @param active whether it has answered the leader lately, and has room for its entries
   * @param overdue whether it still lacks an entry that was committed seconds ago
   */
  public record Member(
      int node, boolean voter, long lagEntries, boolean active, boolean suspect, boolean overdue) {}

  /**
   * The accepted losses up to this term, which the replica may not have applied anything of yet.
   */
  public long lossesAccepted() {
    return Terms.lossesAccepted(term);
  }
}
