package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Before version 8 a snapshot brings no lineage, so a leader may be unable to tell that an old disk
 * holds nothing which a loss took. The node then keeps it, and the manual says to empty it. This
 * does so in that case alone: any other divergence is left to fail the run.
 */
final class OldDisks {
  private static final long LOOK_MILLIS = 100;

  record Position(long term, long index) {
    static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::term).thenComparingLong(Position::index);
  }

  private final World world;

  /** By node, then by group: the disk's term, if the group had lost its majority since. */
  private final Map<Integer, Map<Integer, Long>> outdated = new TreeMap<>();

  /** By group, the furthest that a snapshot with no lineage can reach. */
  private final Map<Integer, Position> endOfVersion7 = new HashMap<>();

  OldDisks(World world) {
    this.world = world;
    if (world.shape.foundingVersion() != ClusterVersion.CURRENT) look(true);
  }

  /** The highest of each group. */
  Map<Integer, Long> terms() {
    var terms = new TreeMap<Integer, Long>();
    for (var machine : world.machines())
      machine
          .boot()
          .replicas()
          .forEach((group, replica) -> terms.merge(group, replica.status().term(), Math::max));
    return terms;
  }

  /** Notes that the node is given a disk that was copied in those terms. */
  void given(Machine machine, Map<Integer, Long> termsThen) {
    var termsNow = terms();
    var lost = new TreeMap<>(termsThen);
    lost.entrySet()
        .removeIf(then ->
            Terms.sameEra(then.getValue(), termsNow.getOrDefault(then.getKey(), then.getValue())));
    outdated.put(machine.id(), lost);
  }

  void forget(Machine machine) {
    outdated.remove(machine.id());
  }

  void emptyTheUndecidable() {
    for (int node : List.copyOf(outdated.keySet())) {
      var machine = world.machines().get(node - 1);
      var diverged =
          machine.boot().replicas().entrySet().stream()
              .filter(replica -> replica.getValue().hasDiverged())
              .map(Map.Entry::getKey)
              .toList();
      if (diverged.isEmpty() || !diverged.stream().allMatch(group -> isExcused(machine, group)))
        continue;
      forget(machine);
      world.trace.count("undecidable disks emptied", 1);
      machine.tamper().wipe();
      machine.start();
    }
  }

  /** A shard's two groups diverge together. */
  private boolean isExcused(Machine machine, int diverged) {
    return world.groups().stream()
        .filter(group -> Groups.shardOf(group) == Groups.shardOf(diverged))
        .anyMatch(group -> isUndecidable(machine, group));
  }

  private boolean isUndecidable(Machine machine, int group) {
    var diskTerm = outdated.getOrDefault(machine.id(), Map.of()).get(group);
    var own = machine.boot().replicas().get(group);
    var leader = world.leader(group).map(each -> each.boot().replicas().get(group)).orElse(null);
    var end = endOfVersion7.get(group);
    return diskTerm != null
        && own != null
        && leader != null
        && end != null
        && cannotTell(leader.lineage(), end, diskTerm, own.status().lastTerm());
  }

  /**
   * Whether the replica's log is still that of the old disk's era, and the leader's lineage begins
   * after that era, with a snapshot from before version 8.
   */
  static boolean cannotTell(Lineage leaders, Position endOfVersion7, long diskTerm, long lastTerm) {
    var first = leaders.reigns().getFirst();
    return Terms.firstOfEra(lastTerm) <= diskTerm
        && leaders.beginsAfterEraOf(lastTerm)
        && first.mark() == 0
        && Position.ORDER.compare(new Position(first.term(), first.index()), endOfVersion7) <= 0;
  }

  private void look(boolean wasOld) {
    boolean isOld =
        world.machines().stream()
            .map(Machine::boot)
            .anyMatch(
                boot -> boot.isListening() && !boot.storage().version().atLeast(ClusterVersion.V8));
    world.simulation.afterMillis(LOOK_MILLIS, () -> look(isOld));
    if (!wasOld && !isOld) return;
    for (var machine : world.machines())
      machine.boot().replicas().forEach((group, replica) -> note(group, replica.status()));
  }

  private void note(int group, ReplicaStatus status) {
    var last = new Position(status.lastTerm(), status.lastIndex());
    endOfVersion7.merge(group, last, BinaryOperator.maxBy(Position.ORDER));
  }
}
