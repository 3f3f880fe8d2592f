package com.tidewell.tideq.simulator.checks;

import com.tidewell.tideq.raft.Verdict;
import com.tidewell.tideq.simulator.world.World;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Compares replicas, and looks at what the disks still hold. */
public final class Audit {
  private static final long PATIENCE_MILLIS = 60_000;

  /** The open segment, the one before it, and room for the few messages of abandoned queues. */
  private static final int SEGMENTS_AT_REST = 3;

  private final World world;

  public Audit(World world) {
    this.world = world;
  }

  /** Starts a comparison of some group's replicas, which a fault may cut short. */
  public void spotCheck() {
    compare(world.dice.anyOf(world.groups()), _ -> {});
  }

  public void demandEqualReplicas() {
    var unproven = new TreeSet<>(world.groups());
    world.demand(
        "every replica's hash is compared",
        PATIENCE_MILLIS,
        () -> {
          for (int group : unproven) {
            compare(
                group,
                verdict -> {
                  if (verdict.allEqual()) unproven.remove(group);
                });
          }
          return unproven.isEmpty();
        });
  }

  /** For a cluster whose queues have been drained. */
  public void demandEmptyLogs() {
    world.demand(
        "disk use levels off",
        PATIENCE_MILLIS,
        () ->
            world.machines().stream()
                .allMatch(
                    machine -> machine.boot().storage().stats().segments() <= SEGMENTS_AT_REST));
  }

  private void compare(int group, Consumer<Verdict> done) {
    Consumer<Verdict> judge =
        verdict -> {
          if (!verdict.different().isEmpty()) {
            throw new AssertionError("replicas differ: group %d, %s".formatted(group, verdict));
          }
          world.trace.count("comparisons of replicas", verdict.equal().size() > 1 ? 1 : 0);
          done.accept(verdict);
        };
    world
        .leader(group)
        .ifPresent(leader -> leader.boot().withReplica(group, replica -> replica.verify(judge)));
  }
}
