package com.tidewell.tideq.simulator.checks;

import com.google.common.collect.Range;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simulator.world.World;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** When each group's entries were first applied, and so when a cut of them was taken. */
final class AppliedTimes {
  static final long LOOK_MILLIS = 10;

  private final World world;
  private final Map<Integer, NavigableMap<Long, Long>> nanosByIndex = new HashMap<>();
  private final Set<Replica<?>> watched = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean isOver;

  AppliedTimes(World world) {
    this.world = world;
  }

  void start() {
    if (isOver) return;
    world.simulation.afterMillis(LOOK_MILLIS, this::start);
    for (var machine : world.machines()) {
      machine
          .boot()
          .replicas()
          .forEach((group, replica) -> {
            if (!watched.add(replica)) return;
            note(group, replica);
            replica.onApplied(() -> note(group, replica));
          });
    }
  }

  void stop() {
    isOver = true;
  }

  /** The cut has all that was applied before the range, and nothing that was applied after it. */
  Range<Long> of(Manifest cut) {
    long fromNanos = world.nowNanos();
    long toNanos = 0;
    for (var part : cut.parts()) {
      var times = Invariant.present(nanosByIndex.get(part.group()), "a group's times");
      var next = times.higherEntry(part.point().index());
      if (next != null) fromNanos = Math.min(fromNanos, next.getValue());
      var last = Invariant.present(times.ceilingEntry(part.point().index()), "an applied entry");
      toNanos = Math.max(toNanos, last.getValue());
    }
    // A replica that has just started is not watched yet.
    return Range.closed(fromNanos - LOOK_MILLIS * 1_000_000, Math.max(fromNanos, toNanos));
  }

  private void note(int group, Replica<?> replica) {
    var times = nanosByIndex.computeIfAbsent(group, _ -> new TreeMap<>());
    if (!isOver && times.ceilingKey(replica.appliedIndex()) == null)
      times.put(replica.appliedIndex(), world.nowNanos());
  }
}
