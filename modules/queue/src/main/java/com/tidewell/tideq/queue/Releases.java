package com.tidewell.tideq.queue;

import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The bodies that one round of the sweeper gives up, as ranges for one entry in the stream. */
final class Releases {
  private final Stream stream;
  private final Quota budget;
  private final List<Stream.Range> ranges = new ArrayList<>();

  /** Each range's queue. */
  private final List<QueueView> owners = new ArrayList<>();

  Releases(Stream stream, Quota budget) {
    this.stream = stream;
    this.budget = budget;
  }

  List<Stream.Range> ranges() {
    return ranges;
  }

  /**
   * Adds all that lies before the oldest live message, whether it was deleted, purged or has
   * expired, around the messages that are being moved. Usually that is all there is to release.
   */
  void addPrefix(QueueView view) {
    long prefixThrough = Math.min(view.oldest() - 1, view.lastSequence());
    long done = stream.releasedThrough(view.subject());
    while (done < prefixThrough && !budget.isSpent()) {
      long first = view.departures() == null ? done + 1 : firstToRelease(view, done);
      if (first > prefixThrough) break;
      done =
          Math.min(
              Math.min(prefixThrough, first + budget.left() - 1), view.nextDeparture(first) - 1);
      add(view, first, done);
    }
  }

  /** Takes the finished messages behind a live one off the view, as far as the budget goes. */
  void takeFinished(QueueView view) {
    view.forgetFinishedThrough(view.oldest() - 1);
    long last = 0;
    for (long first = view.nextFinished(0);
        first != SequenceSet.NONE && !budget.isSpent();
        first = view.nextFinished(last + 1)) {
      last = first;
      while (last - first + 1 < budget.left() && view.nextFinished(last + 1) == last + 1) last++;
      add(view, first, last);
    }
    view.forgetFinishedThrough(last);
  }

  /** After a release that may have failed: reminds each queue again, and reports it. */
  void putBack(Consumer<QueueView> reminded) {
    for (int i = 0; i < ranges.size(); i++) {
      var view = owners.get(i);
      var range = ranges.get(i);
      if (range.last() >= view.oldest())
        view.ensureOverflow().finished.addRange(range.first(), range.last());
      reminded.accept(view);
    }
  }

  /** On a follower: trims an overflow's reminder to what is unreleased. Says whether it shrank. */
  boolean forgetReleased(QueueView view, SequenceSet finished) {
    long before = finished.size();
    finished.removeThrough(view.oldest() - 1);
    long sequence = finished.first();
    while (sequence != SequenceSet.NONE && !budget.isSpent()) {
      if (stream.isReleased(view.subject(), sequence)) finished.remove(sequence);
      else budget.take(1);
      sequence = finished.next(sequence + 1);
    }
    return finished.size() < before;
  }

  private long firstToRelease(QueueView view, long after) {
    long[] first = {SequenceSet.NONE};
    stream.scan(
        view.subject(),
        after,
        (sequence, _, _, _) -> {
          if (view.nextDeparture(sequence) == sequence) return true;
          first[0] = sequence;
          return false;
        });
    return first[0];
  }

  private void add(QueueView view, long first, long last) {
    budget.take(last - first + 1);
    ranges.add(new Stream.Range(view.subject(), first, last));
    owners.add(view);
  }
}
