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

  /**
   * Goes through the queue's finished messages as far as the budget allows. It forgets those that
   * are released and, on the leader, adds the others. Returns whether it forgot any.
   */
  boolean addFinished(QueueView view, boolean leads) {
    var finished = view.chores().finished;
    if (finished.isEmpty()) return false;
    long before = finished.size();
    finished.removeThrough(stream.releasedThrough(view.subject()));
    long sequence = finished.first();
    while (sequence != SequenceSet.NONE && !budget.isSpent()) {
      if (stream.isReleased(view.subject(), sequence)) finished.remove(sequence);
      else if (leads) add(view, sequence, sequence);
      else budget.take(1);
      sequence = finished.next(sequence + 1);
    }
    return finished.size() < before;
  }

  /**
   * Adds a purged or expired backlog by ranges, around the messages that are being moved. Returns
   * whether there was any.
   */
  boolean addClosed(QueueView view) {
    long closedThrough = Math.min(view.floor(), view.lastSequence());
    long done = stream.releasedThrough(view.subject());
    boolean any = false;
    while (done < closedThrough && !budget.isSpent()) {
      long first = firstToRelease(view, done);
      if (first > closedThrough) break;
      done =
          Math.min(
              Math.min(closedThrough, first + budget.left() - 1), view.nextDeparture(first) - 1);
      add(view, first, done);
      any = true;
    }
    return any;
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
    var previous = ranges.isEmpty() ? null : ranges.getLast();
    boolean joins =
        previous != null && previous.subject() == view.subject() && previous.last() + 1 == first;
    ranges.add(new Stream.Range(view.subject(), joins ? ranges.removeLast().first() : first, last));
  }
}
