package com.tidewell.tideq.raft.membership;

import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.membership.Membership.Seat;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a group's next membership on the way to a goal. It is a pure function, so any leader goes
 * on where another stopped, and a goal may change at any step.
 *
 * <p>The first of these steps that applies, and leaves a sound majority, is taken:
 *
 * <ol>
 *   <li>A joint membership ends.
 *   <li>Learners that the goal lacks go, and the goal's newcomers become learners.
 *   <li>A learner that has caught up gets its vote: a further one while the group has fewer voters
 *       than the goal, and otherwise that of a surplus voter, through a joint membership. Four
 *       voters, two of them in one zone, would lose their majority with that zone.
 *   <li>Once all the goal's voters vote, a surplus voter goes. Until then it stays, even if it
 *       seems dead: it may be back in a moment, and two voters are closed by the loss of one disk.
 * </ol>
 *
 * <p>Invariant: while a majority is sound and the goal's nodes have caught up, some step is enabled
 * until the goal is reached. No step lowers the number of voters below the goal's.
 *
 * @param sound the nodes that answer and are trusted, the leader among them
 * @param caughtUp those of them that are close behind the leader, and the leader
 */
record MembershipReconciler(
    Membership present,
    MembershipGoal goal,
    int leader,
    Predicate<Integer> sound,
    Predicate<Integer> caughtUp) {

  /** The present one if no step is enabled. If it lacks the leader, that must hand over first. */
  Membership next() {
    return steps()
        .filter(next -> !next.equals(present) && next.hasMajority(sound))
        .findFirst()
        .orElse(present);
  }

  /**
   * Whether the goal has served its purpose: its learners have caught up or, if it has none, nobody
   * else is a member. Neither waits for a voter that is down.
   */
  boolean isReached() {
    return goal.learners().isEmpty()
        ? goal.voters().containsAll(present.seats().keySet())
        : goal.learners().stream().allMatch(caughtUp);
  }

  private Stream<Membership> steps() {
    if (present.isJoint()) return Stream.of(present.settled());
    var unseated = goal.voters().stream().filter(node -> !present.isVoter(node)).toList();
    var ofVoters =
        unseated.isEmpty()
            ? surplus().stream().map(voter -> present.with(voter, null))
            : unseated.stream().filter(caughtUp).flatMap(this::seatings);
    return Stream.concat(Stream.of(withLearnersOfGoal()), ofVoters);
  }

  private Membership withLearnersOfGoal() {
    var seats = new TreeMap<>(present.seats());
    seats.keySet().removeIf(node -> !present.isVoter(node) && !goal.includes(node));
    goal.voters().forEach(node -> seats.putIfAbsent(node, Seat.LEARNER));
    goal.learners().forEach(node -> seats.putIfAbsent(node, Seat.LEARNER));
    return new Membership(seats);
  }

  private Stream<Membership> seatings(int learner) {
    if (present.voters().size() < goal.voters().size())
      return Stream.of(present.with(learner, Seat.VOTER));
    return surplus().stream()
        .map(voter -> present.with(voter, Seat.OUTGOING).with(learner, Seat.INCOMING));
  }

  /** The silent first. The leader comes last, so that it hands over to one that stays. */
  private List<Integer> surplus() {
    return present.voters().stream()
        .filter(voter -> !goal.voters().contains(voter))
        .sorted(Comparator.<Integer, Boolean>comparing(sound::test).thenComparing(v -> v == leader))
        .toList();
  }
}
