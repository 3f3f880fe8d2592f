package com.tidewell.tideq.simulator.checks;

import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simulator.world.World;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Listens to every replica, and fails the moment that one of Raft's invariants is broken. */
public final class RaftWatch {
  private static final long LOOK_MILLIS = 100;

  /** Log time counts whole milliseconds, and each new leader may round up. */
  private static final long CLOCK_SLACK_MILLIS = 100;

  /** What has been seen of one group, on any replica. */
  private static final class Seen {
    final Map<Long, Integer> leaderByTerm = new HashMap<>();
    final NavigableMap<Long, Long> appliedByTerm = new TreeMap<>();
    final Map<Long, Long> timeByIndex = new HashMap<>();

    void clear() {
      leaderByTerm.clear();
      appliedByTerm.clear();
      timeByIndex.clear();
    }
  }

  private final World world;
  private final Map<Integer, Seen> groups = new HashMap<>();
  private final Set<Replica<?>> watched = Collections.newSetFromMap(new IdentityHashMap<>());

  public RaftWatch(World world) {
    this.world = world;
  }

  /** Goes on finding the replicas that start. */
  public void start() {
    world.simulation.afterMillis(LOOK_MILLIS, this::start);
    for (var machine : world.machines()) {
      machine
          .boot()
          .replicas()
          .forEach((group, replica) -> {
            if (watched.add(replica)) new Watch(machine.id(), group, replica).start();
          });
    }
  }

  /** For a cluster that will go back to a backup, or to a replica that was behind. */
  public void forgetThePast() {
    groups.values().forEach(Seen::clear);
  }

  private final class Watch {
    private final int node;
    private final int group;
    private final Replica<?> replica;
    private final Seen seen;
    private long index;
    private long timeMillis;

    Watch(int node, int group, Replica<?> replica) {
      this.node = node;
      this.group = group;
      this.replica = replica;
      seen = groups.computeIfAbsent(group, _ -> new Seen());
    }

    void start() {
      replica.onLeaderChange(this::leaderChanged);
      replica.onApplied(this::applied);
      leaderChanged();
    }

    private void leaderChanged() {
      var status = replica.status();
      if (status.leader() == 0) return;
      var earlier = seen.leaderByTerm.putIfAbsent(status.term(), status.leader());
      if (earlier == null) {
        world.trace.say(
            "raft", "node %d leads group %d in term %d", status.leader(), group, status.term());
        world.trace.count("terms led", 1);
      }
      require(earlier == null || earlier == status.leader(), "a term has one leader");
      if (!replica.isLeader()) return;
      for (long applied : seen.appliedByTerm.headMap(status.term()).values()) {
        require(applied <= status.appliedIndex(), "a new leader has all that was committed");
      }
    }

    private void applied() {
      require(replica.appliedIndex() >= index, "the commit index never falls");
      require(replica.appliedTimeMillis() >= timeMillis, "log time never falls");
      index = replica.appliedIndex();
      timeMillis = replica.appliedTimeMillis();
      require(
          timeMillis <= world.simulation.nowMillis() + CLOCK_SLACK_MILLIS,
          "log time is never ahead");
      // An entry's time stands for the entry: two leaders hardly ever stamp one index alike.
      require(
          seen.timeByIndex.computeIfAbsent(index, _ -> timeMillis) == timeMillis,
          "all replicas apply the same entries");
      seen.appliedByTerm.merge(replica.status().term(), index, Math::max);
    }

    private void require(boolean holds, String invariant) {
      if (holds) return;
      throw new AssertionError(
          "Raft invariant: %s: node %d, group %d, %s"
              .formatted(invariant, node, group, replica.status()));
    }
  }
}
