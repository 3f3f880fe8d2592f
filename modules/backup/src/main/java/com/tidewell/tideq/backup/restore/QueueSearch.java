package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Shelf;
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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds where the backup has a queue. It blocks, and is rejected if that is nowhere. */
record QueueSearch(Shelf shelf, SavedQueue wanted) {
  /** One part of the queue in one cut, with the purge that has closed it there, if any. */
  record Source(Shelf.Entry cut, int shard, long subject, @Nullable PurgeNote purge) {}

  record Plan(SavedQueue.Found found, List<Source> sources) {}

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
    if (entry == null || entry.phase() == QueueEntry.Phase.DELETING)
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
    var listed = listings(cuts);
    var last =
        listed.stream()
            .map(QueueSearch::noteOf)
            .filter(this::isInTime)
            .max(Comparator.comparingLong(PurgeNote::wallMillis))
            .orElseThrow(() ->
                new RejectedException(
                    "The backup has no purge or deletion of %s that took a message."
                        .formatted(wanted.name())));
    // A part may be listed by several cuts, and the first finds it held if any does.
    var bySubject = new TreeMap<Long, Source>();
    for (var source : listed.reversed()) {
      var note = noteOf(source);
      if (note.queue().id() == last.queue().id()
          && note.call() == last.call()
          && isSameAttempt(note, last)) bySubject.putIfAbsent(source.subject, source);
    }
    var sources = List.copyOf(bySubject.values());
    if (!sources.stream().allMatch(source -> noteOf(source).isHeld()))
      throw new RejectedException(
          "The messages that were purged at %s were gone before a cut could be stored. Restore the queue to that time instead, which takes the cut before it."
              .formatted(textOf(last.wallMillis())));
    QueueSettings settings = null;
    for (var cut : Arrays.asList(sources.getFirst().cut, lastUntil(cuts, last.wallMillis()))) {
      var entry = settings != null || cut == null ? null : queueIn(cut);
      if (entry != null && entry.queue().owner().id() == last.queue().id())
        settings = entry.queue().settings();
    }
    return new Plan(new SavedQueue.Found(last.wallMillis(), settings), sources);
  }

  /** Two purges with no ID of their own look alike, but end at different messages. */
  private static boolean isSameAttempt(PurgeNote note, PurgeNote last) {
    return note.part().equals(last.part())
        ? note.lastSequence() == last.lastSequence()
        : note.call() == 0 || Math.abs(last.wallMillis() - note.wallMillis()) < SPREAD_MILLIS;
  }

  /** The queue's purges, newest first, back to well before the last that is in time. */
  private List<Source> listings(List<Shelf.Entry> cuts) throws IOException {
    var withPurges = new HashSet<Shelf.Entry>();
    for (var chain : shelf.chains())
      chain.cutsWithPurges().forEach(time -> withPurges.add(new Shelf.Entry(chain, time)));
    var listed = new ArrayList<Source>();
    long oldestMillis = Long.MIN_VALUE;
    for (var cut : cuts.reversed()) {
      if (cut.timeMillis() < oldestMillis) break;
      if (!withPurges.contains(cut)) continue;
      for (var note : cut.archive().purges(cut.timeMillis()).reversed()) {
        if (note.queue().account() != wanted.account()
            || !note.queue().name().equals(wanted.name())) continue;
        listed.add(new Source(cut, note.part().shard(), note.part().subject(), note));
        if (isInTime(note))
          oldestMillis =
              Math.max(oldestMillis, Math.min(note.wallMillis(), cut.timeMillis()) - SPREAD_MILLIS);
      }
    }
    return listed;
  }

  private boolean isInTime(PurgeNote note) {
    return note.wallMillis() <= wanted.untilMillis();
  }

  private @Nullable QueueEntry queueIn(Shelf.Entry cut) throws IOException {
    var key = CatalogImage.keyOf(new QueueName(wanted.account(), wanted.name()));
    var page =
        LoadedPages.of(cut.archive(), cut.read().parts().get(Groups.CATALOG), key::equals).get(key);
    return page == null ? null : CatalogImage.queueIn(page);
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
