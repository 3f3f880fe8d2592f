package com.tidewell.tideq.backup.restore;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the backup has a queue. It blocks, and is rejected if that is nowhere, or if what is
 * missing from the backup might have given another answer.
 *
 * @param shelf the cluster's own chain comes last
 * @param keyIds those of the tenant that asks
 */
record QueueSearch(Shelf shelf, SavedQueue wanted, List<String> keyIds) {
  private static final int MOST_CUTS_OF_A_REMOVAL = 16;

  /** One part of the queue in one cut, with the purge that has closed it there, if any. */
  record Source(Shelf.Entry cut, int shard, long subject, @Nullable PurgeNote purge) {}

  record Plan(SavedQueue.Found found, List<Source> sources) {}

  Plan find() throws IOException {
    var cuts = new ArrayList<Shelf.Entry>();
    for (var chain : shelf.chains())
      chain.cuts().forEach(time -> cuts.add(new Shelf.Entry(chain, time)));
    return wanted.isBeforePurge() ? beforePurge(cuts) : inCut(cuts);
  }

  /** A tenant's removal takes its keys some cuts before its queues. */
  private Optional<SavedCatalog> lastWithQueue(List<Shelf.Entry> cuts, long queueId)
      throws IOException {
    for (var cut : Iterables.limit(cuts.reversed(), MOST_CUTS_OF_A_REMOVAL)) {
      var catalog = SavedCatalog.in(cut, wanted, keyIds);
      if (catalog.hasQueue(queueId)) return Optional.of(catalog);
    }
    return Optional.empty();
  }

  private Plan inCut(List<Shelf.Entry> cuts) throws IOException {
    var cut = cutAt(cuts, wanted.untilMillis());
    var entry = SavedCatalog.in(cut, wanted, keyIds).entry();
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

  private Shelf.Entry cutAt(List<Shelf.Entry> cuts, long timeMillis) {
    if (cuts.isEmpty()) throw new RejectedException("The backup has no cut yet.");
    var byTime = cuts.stream().sorted(Comparator.comparingLong(Shelf.Entry::timeMillis)).toList();
    var inTime = byTime.stream().filter(cut -> cut.timeMillis() <= timeMillis).toList();
    if (inTime.isEmpty())
      throw new RejectedException(
          "The oldest cut is of " + textOf(byTime.getFirst().timeMillis()) + ".");
    var cut = timeMillis == Long.MAX_VALUE ? cuts.getLast() : inTime.getLast();
    int next = cuts.indexOf(cut) + 1;
    if (!cut.archive().equals(shelf.chains().getLast())
        && (next == cuts.size() || !cuts.get(next).archive().equals(cut.archive()))
        && timeMillis - cut.timeMillis() > Shelf.GAP_MILLIS)
      throw new RejectedException(
          "The backup was off at that time, or its cuts have expired. The last one before is of %s. Give that time to take it."
              .formatted(textOf(cut.timeMillis())));
    return cut;
  }

  private Plan beforePurge(List<Shelf.Entry> cuts) throws IOException {
    var history = PurgeHistory.read(shelf, cuts, wanted);
    var purge = history.last();
    if (purge == null) throw noPurge(history);
    var first = purge.firstListed();
    var catalogs = new ArrayList<SavedCatalog>();
    for (int i = first.index(); i >= Math.max(0, first.index() - 1); i--)
      catalogs.add(SavedCatalog.in(cuts.get(i), wanted, keyIds));
    long queueId = first.note().queue().id();
    if (catalogs.stream().noneMatch(each -> each.isCallers(queueId, first.subject())))
      catalogs.add(
          lastWithQueue(cuts.subList(0, Math.max(0, first.index() - 1)), queueId)
              .orElseThrow(() -> noPurge(history)));
    String time = textOf(purge.timeMillis());
    var gap = history.gapAfter(purge);
    if (gap != null)
      throw new RejectedException(
          "A purge or deletion of %s was noted at %s, but later ones may have %s. Give that time to take it."
              .formatted(wanted.name(), time, gap.cause()));
    Queue queue = null;
    for (var catalog : catalogs.reversed()) {
      var entry = catalog.entry();
      if (entry != null && entry.queue().owner().id() == queueId) queue = entry.queue();
    }
    if (!purge.isHeld() || history.mayLackAPart(purge, queue))
      throw new RejectedException(
          "Some messages that were purged at %s were gone before a cut could be stored, or cannot be told from another purge's. Restore the queue to that time instead, which takes the cut before it."
              .formatted(time));
    return new Plan(
        new SavedQueue.Found(purge.timeMillis(), queue == null ? null : queue.settings()),
        purge.taken().stream()
            .map(each ->
                new Source(
                    cuts.get(each.index()),
                    each.note().part().shard(),
                    each.subject(),
                    each.note()))
            .toList());
  }

  private RejectedException noPurge(PurgeHistory history) {
    var gaps = history.gaps();
    return new RejectedException(
        "The backup has no purge or deletion of %s that took a message.%s"
            .formatted(
                wanted.name(),
                gaps.isEmpty()
                    ? ""
                    : " Some may have %s, so restore the queue to a time."
                        .formatted(gaps.getFirst().cause())));
  }

  static String textOf(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).toString();
  }
}
