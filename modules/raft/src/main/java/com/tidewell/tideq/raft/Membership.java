package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who belongs to a group. It takes effect when its entry is appended, one seat at a time. */
record Membership(SortedMap<Integer, Seat> seats) implements Encodable {
  enum Seat {
    VOTER,
    LEARNER,
    /** A voter before a loss was accepted: a learner that the leader promotes unasked. */
    RETURNING
  }

  static Membership ofVoters(List<Integer> voters) {
    var seats = new TreeMap<Integer, Seat>();
    voters.forEach(node -> seats.put(node, Seat.VOTER));
    return new Membership(seats);
  }

  boolean isVoter(int node) {
    return seats.get(node) == Seat.VOTER;
  }

  List<Integer> voters() {
    return seats.keySet().stream().filter(this::isVoter).toList();
  }

  boolean hasMajority(Predicate<Integer> counts) {
    var voters = voters();
    return 2 * voters.stream().filter(counts).count() > voters.size();
  }

  /** The same with that node in that seat, or without it. */
  Membership with(int node, @Nullable Seat seat) {
    var changed = new TreeMap<>(seats);
    if (seat == null) changed.remove(node);
    else changed.put(node, seat);
    return new Membership(changed);
  }

  Membership withSoleVoter(int survivor) {
    var changed = new TreeMap<>(seats);
    changed.replaceAll((_, seat) -> seat == Seat.VOTER ? Seat.RETURNING : seat);
    changed.put(survivor, Seat.VOTER);
    return new Membership(changed);
  }

  @Override
  public void encode(Encoder out) {
    out.list(seats.entrySet(), (o, seat) -> o.number(seat.getKey()).choice(seat.getValue()));
  }

  static Membership decode(Decoder in) {
    var seats = new TreeMap<Integer, Seat>();
    for (int n = in.smallNumber(); n > 0; n--)
      seats.put(in.smallNumber(), in.choice(Seat.values()));
    return new Membership(seats);
  }
}
