package com.tidewell.tideq.queue;

import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.List;

/** The bodies that one round of the sweeper gives up, as ranges for one entry in the stream. */
final class Releases {
  private final Stream stream;
  private final Quota budget;
  private final List<Stream.Range> ranges = new ArrayList<>();

  Releases(Stream stream, Quota budget) {
    this.stream = stream;
    this.budget = budget;
  }

  List<Stream.Range> ranges() {
    return ranges;
  }

  /** Trims the queue's reminder to what the stream still holds. Returns whether it shrank. */
  boolean forgetReleased(QueueView view) {
    var finished = view.chores().finished;
    if (finished.isEmpty()) return false;
    long before = finished.size();
    finished.removeThrough(stream.releasedThrough(view.subject()));
    // Releases go from the lowest up, so what follows an unreleased message can wait its turn.
    for (long first = finished.first(); first != SequenceSet.NONE; first = finished.first()) {
      if (!stream.isReleased(view.subject(), first)) break;
      finished.remove(first);
    }
    return finished.size() < before;
  }

  /** Adds what the queue has finished or closed, as far as the budget goes. Returns whether any. */
  boolean add(QueueView view) {
    int before = ranges.size();
    addFinished(view);
    addClosed(view);
    return ranges.size() > before;
  }

  private void addFinished(QueueView view) {
    var finished = view.chores().finished;
    long first = finished.first();
    while (first != SequenceSet.NONE && !budget.isSpent()) {
      long last = first;
      while (last - first + 1 < budget.left() && finished.contains(last + 1)) last++;
      add(view, first, last);
      first = finished.next(last + 1);
    }
  }

  /** A purged or expired backlog goes by ranges, around the messages that are being moved. */
  private void addClosed(QueueView view) {
    long closedThrough = Math.min(view.floor(), view.lastSequence());
    long done = stream.releasedThrough(view.subject());
    while (done < closedThrough && !budget.isSpent()) {
      long first = firstToRelease(view, done);
      if (first > closedThrough) return;
      done =
          Math.min(
              Math.min(closedThrough, first + budget.left() - 1), view.nextDeparture(first) - 1);
      add(view, first, done);
    }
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
    ranges.add(new Stream.Range(view.subject(), first, last));
    budget.take(last - first + 1);
  }
}
