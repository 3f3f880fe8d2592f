package com.tidewell.tideq.backup.restore;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimaps;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.PurgeLists;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.restore.Purge.Listed;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The purges of one queue that the cuts list, back to well before the one that is wanted, and the
 * times of which they may not list all. Cuts and sequence numbers give the order, and clocks only
 * say what the caller means by a time.
 */
final class PurgeHistory {
  /**
   * A time of which not all purges are known.
   *
   * @param index of the last cut that may have been the first to list one of those
   * @param shard the only one that it concerns, {@link #ALL}, or {@link #BETWEEN_CHAINS}
   * @param cause it completes "may have"
   */
  record Gap(int index, long fromMillis, int shard, String cause) {}

  private record Range(long queue, long subject, long lastSequence, long call) {}

  private static final Logger LOG = LoggerFactory.getLogger(PurgeHistory.class);
  private static final int ALL = -1;
  private static final int BETWEEN_CHAINS = -2;

  /** A retry may finish a purge for 35 minutes, and a shard's outage has no cuts to count. */
  private static final long REACH_MILLIS = 36 * 60_000;

  private static final int REACH_CUTS = 64;

  private final List<Shelf.Entry> cuts;
  private final SavedQueue wanted;
  private final Map<Range, Listed> listed = new LinkedHashMap<>();
  private final List<Gap> gaps = new ArrayList<>();

  /** The index of the newest cut that lists a purge which is in time, or -1. */
  private int newest = -1;

  private PurgeHistory(List<Shelf.Entry> cuts, SavedQueue wanted) {
    this.cuts = cuts;
    this.wanted = wanted;
  }

  /** The cuts are the shelf's, chain by chain. It blocks. */
  static PurgeHistory read(Shelf shelf, List<Shelf.Entry> cuts, SavedQueue wanted)
      throws IOException {
    var history = new PurgeHistory(cuts, wanted);
    int index = cuts.size() - 1;
    for (var chain : shelf.chains().reversed()) {
      var times =
          cuts.stream()
              .filter(cut -> cut.archive().equals(chain))
              .map(Shelf.Entry::timeMillis)
              .toList();
      if (times.isEmpty()) continue;
      if (!chain.equals(shelf.chains().getLast()))
        history.gaps.add(
            new Gap(
                index,
                times.getLast(),
                BETWEEN_CHAINS,
                "expired, or come while the backup was off"));
      var lists = new PurgeLists(chain, times);
      for (int i = times.size() - 1; i >= 0; i--, index--) {
        if (history.newest > index && !history.areNear(index, history.newest)) return history;
        history.add(index, lists.of(i), i == 0 ? Long.MIN_VALUE : times.get(i - 1));
      }
    }
    return history;
  }

  private void add(int index, PurgeLists.Listed list, long sinceMillis) {
    // The store's names are not for tenants.
    for (var fault : list.faults()) {
      LOG.warn("Some purges cannot be read from the backup: {}", fault);
      gaps.add(new Gap(index, sinceMillis, ALL, "been in an object that 'backup verify' names"));
    }
    for (var note : list.notes()) {
      if (note.isOverflow())
        gaps.add(
            new Gap(
                index + 1, note.wallMillis(), note.part().shard(), "gone unnoted among too many"));
      if (note.queue().account() != wanted.account() || !note.queue().name().equals(wanted.name()))
        continue;
      listed.put(
          new Range(note.queue().id(), note.part().subject(), note.lastSequence(), note.call()),
          new Listed(index, note));
    }
    // A note is listed until its shard hears that a cut has it, and only its first cut counts.
    newest =
        listed.values().stream()
            .filter(each -> isWanted(each.note()))
            .mapToInt(Listed::index)
            .max()
            .orElse(-1);
  }

  List<Gap> gaps() {
    return gaps;
  }

  /** The one of just the wanted time, else the last up to it. Null if there is none. */
  @Nullable Purge last() {
    for (var each : listed.values()) {
      if (isWanted(each.note()) && each.note().wallMillis() == wanted.untilMillis())
        return Purge.around(each, listed.values()).joinedWith(purgesIn(each.index(), 1));
    }
    var near = purgesIn(newest, 1);
    var rivals =
        purgesIn(newest, 0).stream()
            .filter(purge -> purge.taken().stream().anyMatch(each -> isWanted(each.note())))
            .map(purge -> purge.joinedWith(near))
            .distinct()
            .toList();
    if (rivals.isEmpty()) return null;
    var last = rivals.stream().filter(one -> rivals.stream().noneMatch(one::precedes)).toList();
    if (last.size() == 1) return last.getFirst();
    throw new RejectedException(
        "The backup cannot tell which purge of %s was the last. Give the time of one: %s."
            .formatted(
                wanted.name(),
                (last.isEmpty() ? rivals : last)
                    .stream()
                        .map(each -> QueueSearch.textOf(each.timeMillis()))
                        .collect(Collectors.joining(", "))));
  }

  /** Those that took something, by a note in that cut or so many from it. */
  private List<Purge> purgesIn(int index, int distance) {
    var byCall = Multimaps.index(listed.values(), each -> each.note().call());
    return listed.values().stream()
        .filter(each -> !each.note().isEmpty() && Math.abs(each.index() - index) <= distance)
        .map(each -> Purge.around(each, byCall.get(each.note().call())))
        .distinct()
        .toList();
  }

  /** One in which a later purge may lie, that the caller would rather have. */
  @Nullable Gap gapAfter(Purge purge) {
    if (purge.timeMillis() == wanted.untilMillis()) return null;
    return gaps.stream()
        .filter(gap -> gap.index >= purge.lastIndex() && gap.fromMillis <= wanted.untilMillis())
        .findFirst()
        .orElse(null);
  }

  /**
   * A part with no note was empty, unless its note may be one that is not known.
   *
   * @param queue null if no cut has it
   */
  boolean mayLackAPart(Purge purge, @Nullable Queue queue) {
    if (isMixedUp(purge)) return true;
    var first = purge.firstListed();
    var near =
        gaps.stream()
            .filter(gap -> gap.shard != BETWEEN_CHAINS)
            .filter(gap -> areNear(Math.min(gap.index, cuts.size() - 1), first.index()))
            .toList();
    if (queue == null)
      return near.stream().anyMatch(gap -> gap.shard != first.note().part().shard());
    var unnoted =
        queue.parts().stream().filter(part -> !purge.parts().containsKey(part.subject())).toList();
    if (unnoted.isEmpty()) return false;
    // A purge begins in the first part, and a deletion in any.
    boolean hasItsBeginning = !purge.isDeletion() && !unnoted.contains(queue.parts().getFirst());
    return (!hasItsBeginning && !areOfOneChain(first.index(), first.index() - 1))
        || (purge.lastIndex() + 1 < cuts.size()
            && !areOfOneChain(purge.lastIndex(), purge.lastIndex() + 1))
        || near.stream()
            .anyMatch(gap ->
                gap.shard == ALL || unnoted.stream().anyMatch(part -> part.shard() == gap.shard));
  }

  /** Notes with no number go together by their clocks, which must leave no other reading. */
  private boolean isMixedUp(Purge purge) {
    var own = purge.firstListed().note();
    var recent = HashMultiset.<Long>create();
    for (var each : listed.values()) {
      var note = each.note();
      if (!note.mayBeOfOnePurgeWith(own) || (note.isNumbered() && own.isNumbered())) continue;
      var taken = purge.parts().get(each.subject());
      if (taken == null) return true;
      if (note.lastSequence() <= taken.note().lastSequence()
          && Math.abs(note.wallMillis() - own.wallMillis()) < 2 * Purge.SPREAD_MILLIS)
        recent.add(each.subject());
    }
    return recent.elementSet().stream().map(recent::count).distinct().count() > 1;
  }

  private boolean areNear(int one, int other) {
    return Math.abs(one - other) <= REACH_CUTS
        || Math.abs(cuts.get(one).timeMillis() - cuts.get(other).timeMillis()) <= REACH_MILLIS;
  }

  private boolean areOfOneChain(int one, int other) {
    return other >= 0 && cuts.get(one).archive().equals(cuts.get(other).archive());
  }

  private boolean isWanted(PurgeNote note) {
    return !note.isEmpty() && note.wallMillis() <= wanted.untilMillis();
  }
}
