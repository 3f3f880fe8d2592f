package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One purge or deletion of a queue, as the notes of its parts show it.
 *
 * @param parts by their subjects. One from which it took nothing has no note, or an empty one.
 */
record Purge(SortedMap<Long, Listed> parts) {
  /**
   * A note, and where it was first listed, which finds it held if any cut does.
   *
   * @param index that of the cut among all
   */
  record Listed(int index, PurgeNote note) {
    long subject() {
      return note.part().subject();
    }
  }

  /** Purges with no number of their own look alike, but lie at least so far apart. */
  static final long SPREAD_MILLIS = 60_000;

  /** That of which this is one note. */
  static Purge around(Listed one, Collection<Listed> all) {
    var parts = new TreeMap<Long, Listed>();
    for (var each : all) {
      if (areOfOnePurge(each.note, one.note))
        parts.merge(
            each.subject(),
            each,
            (known, next) -> next.note.lastSequence() > known.note.lastSequence() ? next : known);
    }
    return new Purge(parts);
  }

  private static boolean areOfOnePurge(PurgeNote note, PurgeNote other) {
    if (note.queue().id() != other.queue().id() || note.call() != other.call()) return false;
    return note.part().equals(other.part())
        ? note.lastSequence() == other.lastSequence()
        : note.isNumbered() || Math.abs(other.wallMillis() - note.wallMillis()) < SPREAD_MILLIS;
  }

  /** With all of those that ran at the same time as it, since each took only a share. */
  Purge joinedWith(List<Purge> others) {
    var joined = new ArrayList<>(List.of(this));
    for (int i = 0; i < joined.size(); i++) {
      for (var other : others) {
        if (joined.get(i).ranBeside(other) && !joined.contains(other)) joined.add(other);
      }
    }
    var all =
        joined.stream()
            .flatMap(each -> each.parts.values().stream())
            .sorted(
                Comparator.<Listed>comparingLong(each -> each.note.lastSequence())
                    .thenComparing(each -> each.note.isHeld())
                    .thenComparingLong(each -> each.note.call()));
    var merged = new TreeMap<Long, Listed>();
    all.forEach(each -> merged.merge(each.subject(), each, Purge::merge));
    return new Purge(merged);
  }

  private boolean ranBeside(Purge other) {
    if (Math.max(lastIndex(), other.lastIndex())
        > Math.min(firstListed().index, other.firstListed().index) + 1) return false;
    for (var own : parts.values()) {
      var theirs = other.parts.get(own.subject());
      if (theirs != null
          && Math.max(own.note.afterSequence(), theirs.note.afterSequence())
              < Math.min(own.note.lastSequence(), theirs.note.lastSequence())) return true;
    }
    return isFirstInAPart(other) && other.isFirstInAPart(this);
  }

  private static Listed merge(Listed lower, Listed higher) {
    if (lower.note.isEmpty() || higher.note.isEmpty())
      return higher.note.isEmpty() ? lower : higher;
    if (higher.note.afterSequence() <= lower.note.afterSequence() && higher.note.isHeld())
      return higher;
    var both = higher.note.after(Math.min(lower.note.afterSequence(), higher.note.afterSequence()));
    // What an earlier cut listed may have been swept since.
    return new Listed(
        higher.index, lower.index == higher.index && lower.note.isHeld() ? both : both.letGo());
  }

  /** The notes of the parts from which it took something. */
  List<Listed> taken() {
    return parts.values().stream().filter(each -> !each.note.isEmpty()).toList();
  }

  /** It names the purge to people, and orders nothing. */
  long timeMillis() {
    return taken().stream().mapToLong(each -> each.note.wallMillis()).max().orElseThrow();
  }

  Listed firstListed() {
    return Collections.min(taken(), Comparator.comparingInt(Listed::index));
  }

  int lastIndex() {
    return taken().stream().mapToInt(Listed::index).max().orElseThrow();
  }

  boolean isHeld() {
    return taken().stream().allMatch(each -> each.note.isHeld());
  }

  boolean isDeletion() {
    return firstListed().note.call() == 0;
  }

  /** Whether the logs show that this one came first. */
  boolean precedes(Purge other) {
    // A queue that is created again has only later subjects.
    if (firstListed().note.queue().id() != other.firstListed().note.queue().id())
      return Part.revisionOf(parts.firstKey()) < Part.revisionOf(other.parts.firstKey());
    if (isDeletion() != other.isDeletion()) return other.isDeletion();
    return isFirstInAPart(other);
  }

  private boolean isFirstInAPart(Purge other) {
    for (var own : taken()) {
      var theirs = other.parts.get(own.subject());
      if (theirs == null) continue;
      long ahead = theirs.note.lastSequence() - own.note.lastSequence();
      if (ahead > 0 || (ahead == 0 && theirs.note.isEmpty())) return true;
    }
    return false;
  }
}
