package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Invariant;
import java.util.Collections;
import java.util.List;

/**
 * The members that a group is to have.
 *
 * @param learners those that are to get the log, but no vote
 */
public record MembershipGoal(List<Integer> voters, List<Integer> learners) {
  public MembershipGoal {
    Invariant.check(!voters.isEmpty(), "a goal has no voter");
    Invariant.check(Collections.disjoint(voters, learners), "a learner is to vote");
  }

  public boolean includes(int node) {
    return voters.contains(node) || learners.contains(node);
  }
}
