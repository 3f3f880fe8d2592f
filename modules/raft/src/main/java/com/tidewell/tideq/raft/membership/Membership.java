package com.tidewell.tideq.raft.membership;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.MembershipGoal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to a group. It takes effect when its entry is appended. While one voter takes the
 * place of another it is <i>joint</i>: a decision needs a majority of the old voters and of the
 * new.
 */
public record Membership(SortedMap<Integer, Seat> seats) implements Encodable {
  enum Seat {
    VOTER,
    LEARNER,
    /** A voter before a loss was accepted: a learner that the leader promotes unasked. */
    RETURNING,
    /** In a joint membership, among the old voters only. */
    OUTGOING,
    /** In a joint membership, among the new voters only. */
    INCOMING
  }

  public static Membership ofVoters(List<Integer> voters) {
    var seats = new TreeMap<Integer, Seat>();
    voters.forEach(node -> seats.put(node, Seat.VOTER));
    return new Membership(seats);
  }

  public boolean isVoter(int node) {
    var seat = seats.get(node);
    return seat == Seat.VOTER || seat == Seat.OUTGOING || seat == Seat.INCOMING;
  }

  public boolean isJoint() {
    return seats.containsValue(Seat.INCOMING);
  }

  public boolean hasOneVoter() {
    int voters = 0;
    for (int node : seats.keySet()) {
      if (isVoter(node)) voters++;
    }
    return voters == 1;
  }

  public List<Integer> voters() {
    return seats.keySet().stream().filter(this::isVoter).toList();
  }

  /** The voters: the old ones and the new ones if it is joint. */
  public List<List<Integer>> electorates() {
    return isJoint()
        ? List.of(votersWithout(Seat.INCOMING), votersWithout(Seat.OUTGOING))
        : List.of(voters());
  }

  public boolean hasMajority(Predicate<Integer> counts) {
    return hasMajority(electorates(), counts);
  }

  public static boolean hasMajority(List<List<Integer>> electorates, Predicate<Integer> counts) {
    return electorates.stream()
        .allMatch(voters -> 2 * voters.stream().filter(counts).count() > voters.size());
  }

  /**
   * True if some electorates of the two differ by one voter at most, so that their majorities meet.
   */
  boolean overlaps(Membership other) {
    for (var ours : electorates()) {
      for (var theirs : other.electorates()) {
        long shared = ours.stream().filter(theirs::contains).count();
        if (ours.size() - shared + theirs.size() - shared <= 1) return true;
      }
    }
    return false;
  }

  private List<Integer> votersWithout(Seat seat) {
    return voters().stream().filter(node -> seats.get(node) != seat).toList();
  }

  /** The same with that node in that seat, or without it. */
  Membership with(int node, @Nullable Seat seat) {
    var changed = new TreeMap<>(seats);
    if (seat == null) changed.remove(node);
    else changed.put(node, seat);
    return new Membership(changed);
  }

  /** What a joint membership leads to. Any other stays as it is. */
  Membership settled() {
    var changed = new TreeMap<>(seats);
    changed.values().remove(Seat.OUTGOING);
    changed.replaceAll((_, seat) -> seat == Seat.INCOMING ? Seat.VOTER : seat);
    return new Membership(changed);
  }

  /** What it is to become if nobody asks for anything else. */
  MembershipGoal ownGoal() {
    var staying = settled().seats;
    var isLearner =
        staying.keySet().stream()
            .collect(Collectors.partitioningBy(node -> staying.get(node) == Seat.LEARNER));
    return new MembershipGoal(
        isLearner.getOrDefault(false, List.of()), isLearner.getOrDefault(true, List.of()));
  }

  public Membership withSoleVoter(int survivor) {
    var changed = new TreeMap<>(settled().seats);
    changed.replaceAll((_, seat) -> seat == Seat.VOTER ? Seat.RETURNING : seat);
    changed.put(survivor, Seat.VOTER);
    return new Membership(changed);
  }

  @Override
  public void encode(Encoder out) {
    out.list(seats.entrySet(), (o, seat) -> o.number(seat.getKey()).choice(seat.getValue()));
  }

  public static Membership decode(Decoder in) {
    var seats = new TreeMap<Integer, Seat>();
    for (int n = in.smallNumber(); n > 0; n--)
      seats.put(in.smallNumber(), in.choice(Seat.values()));
    return new Membership(seats);
  }
}
