package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One purge or deletion of a queue, as the notes of its parts show it.
 *
 * @param parts by their subjects. One from which it took nothing has no note.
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

  /** It names the purge to people, and orders nothing. */
  long timeMillis() {
    return parts.values().stream().mapToLong(each -> each.note.wallMillis()).max().orElseThrow();
  }

  Listed firstListed() {
    return Collections.min(parts.values(), Comparator.comparingInt(Listed::index));
  }

  int lastIndex() {
    return parts.values().stream().mapToInt(Listed::index).max().orElseThrow();
  }

  boolean isHeld() {
    return parts.values().stream().allMatch(each -> each.note.isHeld());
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
    for (var own : parts.values()) {
      var theirs = other.parts.get(own.subject());
      if (theirs != null) return own.note.lastSequence() < theirs.note.lastSequence();
    }
    return false;
  }
}
