package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.CatalogImage;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds where the backup has a queue. It blocks, and is rejected if that is nowhere. */
record QueueSearch(Shelf shelf, SavedQueue wanted) {
  /** One part of the queue in one cut, with the purge that has closed it there, if any. */
  record Source(Shelf.Entry cut, int shard, long subject, @Nullable PurgeNote purge) {}

  record Plan(SavedQueue.Found found, List<Source> sources) {}

  /** A time in which a shard has not noted all its purges. */
  private record Gap(int shard, long fromMillis, long toMillis) {
    boolean overlaps(long afterMillis, long untilMillis) {
      return afterMillis < untilMillis && afterMillis < toMillis && fromMillis <= untilMillis;
    }
  }

  /** Newest first. */
  private record Listings(List<Source> purges, List<Gap> gaps) {}

  /** Longer than the parts of one purge lie apart. */
  private static final long SPREAD_MILLIS = 60_000;

  Plan find() throws IOException {
    var cuts = shelf.cuts();
    return wanted.isBeforePurge() ? beforePurge(cuts) : inCut(cuts);
  }

  private Plan inCut(List<Shelf.Entry> cuts) throws IOException {
    var cut = lastUntil(cuts, wanted.untilMillis());
    if (cut == null)
      throw new RejectedException(
          cuts.isEmpty()
              ? "The backup has no cut yet."
              : "The oldest cut is of " + textOf(cuts.getFirst().timeMillis()) + ".");
    var entry = queueIn(cut);
    if (entry == null || entry.phase() == QueueEntry.Phase.DELETING || hasAnotherTenant(cut))
      throw new RejectedException(
          "The cut of %s has no queue %s. Give an earlier time."
              .formatted(textOf(cut.timeMillis()), wanted.name()));
    var queue = entry.queue();
    return new Plan(
        new SavedQueue.Found(cut.timeMillis(), queue.settings()),
        queue.parts().stream()
            .map(part -> new Source(cut, part.shard(), part.subject(), null))
            .toList());
  }

  private Plan beforePurge(List<Shelf.Entry> cuts) throws IOException {
    var listings = listings(cuts);
    var listed = listings.purges;
    var newest =
        listed.stream()
            .filter(source -> isInTime(noteOf(source)))
            .max(Comparator.comparingLong(source -> noteOf(source).wallMillis()))
            .orElse(null);
    var before = newest == null ? null : lastUntil(cuts, noteOf(newest).wallMillis());
    if (newest == null
        || hasAnotherTenant(newest.cut)
        || (before != null && hasAnotherTenant(before)))
      throw new RejectedException(
          "The backup has no purge or deletion of %s that took a message.%s"
              .formatted(
                  wanted.name(),
                  listings.gaps.isEmpty()
                      ? ""
                      : " Some went unnoted among too many, so restore the queue to a time."));
    var last = noteOf(newest);
    if (listings.gaps.stream()
        .anyMatch(gap -> gap.overlaps(last.wallMillis(), wanted.untilMillis())))
      throw new RejectedException(
          "A purge or deletion of %s was noted at %s, but later ones may have gone unnoted among too many. Give that time to take it."
              .formatted(wanted.name(), textOf(last.wallMillis())));
    // A part may be listed by several cuts, and the first finds it held if any does.
    var bySubject = new TreeMap<Long, Source>();
    for (var source : listed.reversed()) {
      var note = noteOf(source);
      if (note.queue().id() == last.queue().id()
          && note.call() == last.call()
          && isSameAttempt(note, last))
        bySubject.merge(
            source.subject,
            source,
            (first, next) -> note.lastSequence() > noteOf(first).lastSequence() ? next : first);
    }
    var sources = List.copyOf(bySubject.values());
    Queue queue = null;
    for (var cut : Arrays.asList(sources.getFirst().cut, before)) {
      var entry = queue != null || cut == null ? null : queueIn(cut);
      if (entry != null && entry.queue().owner().id() == last.queue().id()) queue = entry.queue();
    }
    if (!sources.stream().allMatch(source -> noteOf(source).isHeld())
        || mayLackAPart(queue, bySubject.keySet(), last, listings.gaps))
      throw new RejectedException(
          "The messages that were purged at %s were gone before a cut could be stored. Restore the queue to that time instead, which takes the cut before it."
              .formatted(textOf(last.wallMillis())));
    var settings = queue == null ? null : queue.settings();
    return new Plan(new SavedQueue.Found(last.wallMillis(), settings), sources);
  }

  /** A part with no note was empty, unless its shard had no room for one. */
  private static boolean mayLackAPart(
      @Nullable Queue queue, Set<Long> noted, PurgeNote last, List<Gap> gaps) {
    return gaps.stream()
        .filter(gap ->
            gap.overlaps(last.wallMillis() - SPREAD_MILLIS, last.wallMillis() + SPREAD_MILLIS))
        .anyMatch(gap ->
            queue == null
                ? gap.shard != last.part().shard()
                : queue.parts().stream()
                    .anyMatch(
                        part -> part.shard() == gap.shard && !noted.contains(part.subject())));
  }

  /** Two purges with no ID of their own look alike, but end at different messages. */
  private static boolean isSameAttempt(PurgeNote note, PurgeNote last) {
    return note.part().equals(last.part())
        ? note.lastSequence() == last.lastSequence()
        : note.call() == 0 || Math.abs(last.wallMillis() - note.wallMillis()) < SPREAD_MILLIS;
  }

  /** The queue's purges and all gaps, back to well before the last that is in time. */
  private Listings listings(List<Shelf.Entry> cuts) throws IOException {
    var withPurges = new HashSet<Shelf.Entry>();
    for (var chain : shelf.chains())
      chain.cutsWithPurges().forEach(time -> withPurges.add(new Shelf.Entry(chain, time)));
    var listed = new ArrayList<Source>();
    var gaps = new ArrayList<Gap>();
    long oldestMillis = Long.MIN_VALUE;
    for (int i = cuts.size() - 1; i >= 0; i--) {
      var cut = cuts.get(i);
      long nextMillis = i + 1 < cuts.size() ? cuts.get(i + 1).timeMillis() : Long.MAX_VALUE;
      if (cut.timeMillis() < oldestMillis) break;
      if (!withPurges.contains(cut)) continue;
      for (var note : cut.archive().purges(cut.timeMillis()).reversed()) {
        if (note.isOverflow())
          gaps.add(new Gap(note.part().shard(), note.wallMillis(), nextMillis));
        if (note.queue().account() != wanted.account()
            || !note.queue().name().equals(wanted.name())) continue;
        listed.add(new Source(cut, note.part().shard(), note.part().subject(), note));
        if (isInTime(note))
          oldestMillis =
              Math.max(oldestMillis, Math.min(note.wallMillis(), cut.timeMillis()) - SPREAD_MILLIS);
      }
    }
    return new Listings(listed, gaps);
  }

  private boolean isInTime(PurgeNote note) {
    return note.wallMillis() <= wanted.untilMillis();
  }

  private @Nullable QueueEntry queueIn(Shelf.Entry cut) throws IOException {
    var page = pageIn(cut, CatalogImage.keyOf(new QueueName(wanted.account(), wanted.name())));
    return page == null ? null : CatalogImage.queueIn(page);
  }

  private boolean hasAnotherTenant(Shelf.Entry cut) throws IOException {
    var page = pageIn(cut, CatalogImage.keyOf(wanted.account()));
    var tenant = page == null ? null : CatalogImage.tenantIn(page);
    return tenant != null && !tenant.name().equals(wanted.tenant());
  }

  private static @Nullable Bytes pageIn(Shelf.Entry cut, Bytes key) throws IOException {
    return LoadedPages.of(cut.archive(), cut.read().parts().get(Groups.CATALOG), key::equals)
        .get(key);
  }

  private static Shelf.@Nullable Entry lastUntil(List<Shelf.Entry> cuts, long timeMillis) {
    return cuts.reversed().stream()
        .filter(cut -> cut.timeMillis() <= timeMillis)
        .findFirst()
        .orElse(null);
  }

  private static PurgeNote noteOf(Source source) {
    return Invariant.present(source.purge, "the note of a purge");
  }

  private static String textOf(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).toString();
  }
}
