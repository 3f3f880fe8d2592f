package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;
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
   * expired, around the bodies that moves keep. Usually that is all there is to release.
   */
  void addPrefix(QueueView view) {
    long prefixThrough = Math.min(view.oldest() - 1, view.lastSequence());
    boolean keepsBodies = keepsBodies(view);
    long done =
        Math.max(
            stream.releasedThrough(view.subject()),
            keepsBodies ? view.sweepState().sweptThrough : 0);
    while (done < prefixThrough && !budget.isSpent()) {
      if (keepsBodies) done = passKept(view, done, prefixThrough);
      if (done == prefixThrough || budget.isSpent()) break;
      long first = done + 1;
      done =
          Math.min(
              Math.min(prefixThrough, first + budget.left() - 1), view.nextKeptBody(first) - 1);
      if (done < first) break;
      add(view, first, done);
    }
    view.sweepState().sweptThrough = keepsBodies ? done : 0;
  }

  /** Takes the finished messages behind a live one off the view, as far as the budget goes. */
  void takeFinished(QueueView view) {
    if (!keepsBodies(view)) view.forgetFinishedThrough(view.oldest() - 1);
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
      view.sweepState().sweptThrough = 0;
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

  private static boolean keepsBodies(QueueView view) {
    return view.nextKeptBody(1) != SequenceSet.NONE;
  }

  /** Returns how far all messages are kept or released, as far as the budget goes. */
  private long passKept(QueueView view, long after, long through) {
    long[] passed = {through};
    stream.scan(
        view.subject(),
        after,
        (sequence, _, _, _) -> {
          if (sequence > through || budget.isSpent() || view.nextKeptBody(sequence) != sequence) {
            passed[0] = Math.min(through, sequence - 1);
            return false;
          }
          budget.take(1);
          return true;
        });
    return passed[0];
  }

  private void add(QueueView view, long first, long last) {
    budget.take(last - first + 1);
    ranges.add(new Stream.Range(view.subject(), first, last));
    owners.add(view);
  }
}
