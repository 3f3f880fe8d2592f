package com.tidewell.tideq.queue.view;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.support.SequenceSet;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** A queue's moves that have begun and not ended, in their order for each target. */
public final class Departures {
  private static final int MOVE_BYTES = 40;

  /** For each target, sequence numbers by the revision of their record. No lane is empty. */
  private final Map<Part, Long2LongSortedMap> lanes = new LinkedHashMap<>();

  private final SequenceSet sequences = new SequenceSet();

  /** Those that a redrive task has begun. */
  private final SequenceSet redriven = new SequenceSet();

  /** Where those go. */
  private final Multiset<Part> redriveTargets = HashMultiset.create(1);

  /** Visible messages that are due to move too, and wait for the tenant to have memory for that. */
  final SequenceSet waiting = new SequenceSet();

  long countAbove(long floor) {
    return sequences.size() - sequences.countThrough(floor);
  }

  boolean isEmpty() {
    return sequences.isEmpty();
  }

  Set<Part> redriveTargets() {
    return redriveTargets.elementSet();
  }

  int redrivenCount() {
    return redriveTargets.size();
  }

  long heapBytes() {
    return sequences.size() * MOVE_BYTES
        + sequences.heapBytes()
        + redriven.heapBytes()
        + waiting.heapBytes();
  }

  /** The lowest sequence number that is not below {@code from}. */
  long next(long from) {
    return sequences.next(from);
  }

  public List<Part> targets() {
    return List.copyOf(lanes.keySet());
  }

  /** Sequence numbers, in the order in which the target must get them. */
  public Collection<Long> to(Part target) {
    var lane = lanes.get(target);
    return lane == null ? List.of() : lane.values();
  }

  /** The same, of those whose records' revisions are up to that one. */
  public Collection<Long> through(Part target, long revision) {
    var lane = lanes.get(target);
    return lane == null ? List.of() : lane.headMap(revision + 1).values();
  }

  /** Whether the test holds for a message whose move began after that revision. */
  public boolean anyBegunAfter(long revision, LongPredicate test) {
    return lanes.values().stream()
        .anyMatch(lane -> Iterables.any(lane.tailMap(revision + 1).values(), test::test));
  }

  /** That of the last of the first so many moves to one of the {@link #targets}. */
  public long revisionAt(Part target, int count) {
    var lane = Invariant.present(lanes.get(target), "a target's moves");
    return Iterables.getLast(Iterables.limit(lane.keySet(), count));
  }

  void add(Part target, long number, long sequence, boolean isOfTask) {
    if (isOfTask && !redriven.contains(sequence)) {
      redriven.add(sequence);
      redriveTargets.add(target);
    }
    lanes.computeIfAbsent(target, _ -> new Long2LongRBTreeMap()).put(number, sequence);
    sequences.add(sequence);
  }

  void remove(Part target, long number, long sequence) {
    var lane = lanes.get(target);
    if (lane != null && lane.remove(number) != 0 && lane.isEmpty()) lanes.remove(target);
    sequences.remove(sequence);
    if (redriven.contains(sequence)) redriveTargets.remove(target);
    redriven.remove(sequence);
  }
}
