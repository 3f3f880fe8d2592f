package com.tidewell.tideq.raft.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.membership.Membership.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Visits every case of six nodes. Node 1 leads, and has every seat that can; each other node has
 * every seat, every place in the goal and every health. Those five are alike, so each multiset of
 * their roles is visited once.
 */
class MembershipReconcilerTest {
  private static final int NODES = 6;
  private static final int LEADER = 1;

  private enum Place {
    ABSENT,
    LEARNER,
    VOTER
  }

  private enum Health {
    SILENT,
    BEHIND,
    CAUGHT_UP
  }

  private record Role(Place present, Place wanted, Health health) {}

  private record Case(
      Membership present, MembershipGoal goal, Set<Integer> sound, Set<Integer> level) {
    MembershipReconciler ledBy(int leader) {
      Predicate<Integer> isMember = node -> present.seats().containsKey(node);
      return new MembershipReconciler(
          present, goal, leader, isMember.and(sound::contains), isMember.and(level::contains));
    }

    boolean hasLiveTargets() {
      return level.containsAll(goal.voters()) && level.containsAll(goal.learners());
    }
  }

  /** A step leads to another of the cases, so by induction this covers every run of steps. */
  @Test
  void everyStepIsSafeAndGainsAndOneIsEnabledUntilAGoalOfLiveNodesIsReached() {
    var cases = new LongAdder();
    forEachCase(each -> {
      cases.increment();
      var next = each.ledBy(LEADER).next();
      if (next.equals(each.present)) checkRest(each);
      else if (next.isVoter(LEADER)) checkStep(each, each.present, next);
      else checkHandOver(each);
    });
    assertThat(cases.sum()).isGreaterThan(1_000_000);
  }

  @Test
  void aSwapOfVotersInOneStepDoesNotOverlap() {
    var before = Membership.ofVoters(List.of(1, 2, 3));

    assertThat(Membership.ofVoters(List.of(1, 2, 4)).overlaps(before)).isFalse();
  }

  private static void checkRest(Case each) {
    if (!each.hasLiveTargets()) return;
    require(distance(each.present, each.goal) == 0, "some step is enabled", each);
    require(each.ledBy(LEADER).isReached(), "the goal counts as reached", each);
  }

  private static void checkHandOver(Case each) {
    var heirs =
        each.present.voters().stream()
            .filter(node -> node != LEADER && each.sound.contains(node))
            .toList();
    require(!heirs.isEmpty(), "a leader that must go has an heir", each);
    for (int heir : heirs)
      require(each.ledBy(heir).next().isVoter(heir), "the heir need not hand over", each);
  }

  /** Wrong voters weigh most, then a joint membership, then wrong members. */
  private static int distance(Membership membership, MembershipGoal goal) {
    var settled = membership.settled();
    int distance = membership.isJoint() ? 10 : 0;
    for (int node = 1; node <= NODES; node++) {
      if (settled.isVoter(node) != goal.voters().contains(node)) distance += 100;
      if (settled.seats().containsKey(node) != goal.includes(node)) distance++;
    }
    return distance;
  }

  private static void checkStep(Case each, Membership present, Membership next) {
    var before = Set.copyOf(present.voters());
    var after = Set.copyOf(next.voters());
    int wanted = each.goal.voters().size();
    int had = present.settled().voters().size();
    int has = next.settled().voters().size();
    require(
        !Collections.disjoint(present.electorates(), next.electorates())
            || Sets.symmetricDifference(before, after).size() == 1,
        "old and new majorities overlap",
        each);
    require(next.overlaps(present), "the leader's own check agrees", each);
    require(distance(next, each.goal) < distance(present, each.goal), "a step gains", each);
    require(next.hasMajority(each.sound::contains), "a sound majority is left", each);
    require(each.level.containsAll(Sets.difference(after, before)), "new voters are level", each);
    require(has >= Math.min(had, wanted), "the voters do not fall short", each);
    require(has <= Math.max(had, wanted), "the voters do not overshoot", each);
  }

  private static void require(boolean holds, String claim, Case each) {
    if (!holds) throw new AssertionError("Not so: " + claim + ", from " + each);
  }

  private static void forEachCase(Consumer<Case> visitor) {
    var roles = new ArrayList<Role>();
    for (var present : Place.values()) {
      for (var wanted : Place.values()) {
        for (var health : Health.values()) roles.add(new Role(present, wanted, health));
      }
    }
    Arrays.stream(Place.values())
        .parallel()
        .map(wanted -> new Role(Place.VOTER, wanted, Health.CAUGHT_UP))
        .forEach(leader ->
            forEachMultiset(
                roles,
                new ArrayList<>(),
                others -> visit(Lists.asList(leader, others.toArray(Role[]::new)), visitor)));
  }

  private static void forEachMultiset(
      List<Role> left, List<Role> chosen, Consumer<List<Role>> visitor) {
    if (chosen.size() == NODES - 1) {
      visitor.accept(chosen);
      return;
    }
    for (int i = 0; i < left.size(); i++) {
      chosen.add(left.get(i));
      forEachMultiset(left.subList(i, left.size()), chosen, visitor);
      chosen.removeLast();
    }
  }

  /** Also with each joint membership that an earlier goal can have left, if it has a quorum. */
  private static void visit(List<Role> roles, Consumer<Case> visitor) {
    var voters = nodes(roles, role -> role.wanted == Place.VOTER);
    if (voters.isEmpty()) return;
    var goal = new MembershipGoal(voters, nodes(roles, role -> role.wanted == Place.LEARNER));
    var sound = new TreeSet<>(nodes(roles, role -> role.health != Health.SILENT));
    var level = new TreeSet<>(nodes(roles, role -> role.health == Health.CAUGHT_UP));
    var learners = nodes(roles, role -> role.present == Place.LEARNER);
    var seats =
        new TreeMap<>(
            Membership.ofVoters(nodes(roles, role -> role.present == Place.VOTER)).seats());
    learners.forEach(node -> seats.put(node, Seat.LEARNER));
    var plain = new Membership(seats);
    var starts = new ArrayList<>(List.of(plain));
    for (int in : learners) {
      for (int out : plain.voters())
        starts.add(plain.with(out, Seat.OUTGOING).with(in, Seat.INCOMING));
    }
    for (var start : starts) {
      if (start.hasMajority(sound::contains)) visitor.accept(new Case(start, goal, sound, level));
    }
  }

  private static List<Integer> nodes(List<Role> roles, Predicate<Role> test) {
    return IntStream.rangeClosed(1, NODES)
        .filter(node -> test.test(roles.get(node - 1)))
        .boxed()
        .toList();
  }
}
