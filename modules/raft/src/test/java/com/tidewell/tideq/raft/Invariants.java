package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Proposal.Applied;
import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.raft.message.Message.FromLeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Watches one group from outside, and fails the moment that one of Raft's promises is broken. */
final class Invariants {
  private record Slot(long index, long term) {}

  private record Link(long previousTerm, long ticket, long timeMillis) {}

  private record Effect(long index, long timeMillis, long value) {}

  private final Map<Long, Integer> leaders = new HashMap<>();
  private final Map<Slot, Link> entries = new HashMap<>();
  private final List<Effect> effects = new ArrayList<>();
  private final Set<Long> applied = new HashSet<>();
  private final Set<Long> refused = new HashSet<>();
  private final Map<Long, Long> deadlines = new HashMap<>();

  void sent(int node, Message message) {
    if (message instanceof FromLeader) {
      require(leaders.computeIfAbsent(message.term(), _ -> node) == node, "one leader a term");
    }
    if (!(message instanceof Append append)) return;
    long previousTerm = append.previousTerm;
    for (var encoded : append.entries) {
      var entry = new LogEntry().read(encoded);
      require(entry.previousTerm == previousTerm, "an entry names its predecessor's term");
      var link = new Link(previousTerm, entry.ticket, entry.timeMillis);
      var first = entries.computeIfAbsent(new Slot(entry.index, entry.term), _ -> link);
      require(first.equals(link), "an index and a term name one entry with one predecessor");
      previousTerm = entry.term;
    }
  }

  void proposed(long value, long deadlineMillis) {
    deadlines.put(value, deadlineMillis);
  }

  void applied(long index, long timeMillis, long value, int position) {
    var effect = new Effect(index, timeMillis, value);
    if (position < effects.size()) {
      require(effects.get(position).equals(effect), "all replicas apply the same entries");
      return;
    }
    require(applied.add(value), "a command is applied once");
    require(!refused.contains(value), "a refused command is never applied");
    require(timeMillis <= deadlines.get(value), "no command is applied past its deadline");
    require(effects.isEmpty() || effects.getLast().timeMillis <= timeMillis, "time never falls");
    effects.add(effect);
  }

  void answered(long value, Proposal<Integer> outcome) {
    switch (outcome) {
      case Applied<Integer>(var position) ->
          require(effects.get(position).value == value, "a proposer gets its own result");
      case Failed<Integer>(var failure) -> {
        if (failure == Failure.UNKNOWN) return;
        require(!applied.contains(value), "an applied command is never refused");
        refused.add(value);
      }
    }
  }

  /** How many commands some replica has applied. That includes all that were acknowledged. */
  int committed() {
    return effects.size();
  }

  void read(int committedBefore, Ledger ledger) {
    require(
        ledger.values.size() >= committedBefore, "a read sees all that was committed before it");
  }

  void verified(Verdict verdict) {
    require(verdict.different().isEmpty(), "replicas have equal pages");
  }

  void settled(Ledger ledger) {
    require(
        ledger.values.equals(effects.stream().map(Effect::value).toList()),
        "all that was committed survives");
  }

  static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("broken: " + promise);
  }
}
