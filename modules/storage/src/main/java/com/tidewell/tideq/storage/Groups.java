package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Invariant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The groups of a node, attached or only stored. Safe for any thread. */
final class Groups {
  /** The attached groups, and whether any other has records that it has yet to replay. */
  record Census(List<Group> attached, boolean othersAwaitReplay) {}

  private final SortedMap<Integer, SavedGroup> unattached;
  private final SortedMap<Integer, Group> attached = new TreeMap<>();

  Groups(SortedMap<Integer, SavedGroup> saved) {
    this.unattached = saved;
  }

  /** A group that has been dropped may be attached again, to the same loop. */
  synchronized Group attach(int id, Group.Shared node, LoopLog log) {
    Invariant.check(id != Note.GROUP, "that group number is reserved");
    var group = attached.get(id);
    if (group == null) {
      var saved = Objects.requireNonNullElseGet(unattached.remove(id), SavedGroup::new);
      group = new Group(id, saved, node, log);
      attached.put(id, group);
    }
    Invariant.check(group.loop().equals(log.loop()), "group %d is on another loop", id);
    return group;
  }

  synchronized @Nullable Group attached(int id) {
    return attached.get(id);
  }

  synchronized Census census() {
    boolean awaitReplay = unattached.values().stream().anyMatch(g -> !g.unreplayed.isEmpty());
    return new Census(List.copyOf(attached.values()), awaitReplay);
  }

  synchronized List<Integer> withData() {
    var ids = new TreeSet<Integer>();
    for (var saved : unattached.entrySet()) if (saved.getValue().hasData) ids.add(saved.getKey());
    for (var group : attached.values()) if (group.hasData()) ids.add(group.id());
    return List.copyOf(ids);
  }

  /** The lowest address that any group would like to keep. */
  synchronized long keepFrom() {
    return attached.values().stream().mapToLong(Group::keptFrom).min().orElse(Long.MAX_VALUE);
  }

  synchronized long pinFrom() {
    return attached.values().stream().mapToLong(Group::pinnedFrom).min().orElse(Long.MAX_VALUE);
  }

  /** The lowest claim, of those that begin at that address or later. */
  synchronized long claimFrom(long leastAddress) {
    return attached.values().stream()
        .mapToLong(Group::claimedFrom)
        .filter(address -> address >= leastAddress)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
