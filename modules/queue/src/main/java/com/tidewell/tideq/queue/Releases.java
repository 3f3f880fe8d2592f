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

  /** Takes the queue's finished messages off its reminder, as far as the budget goes. */
  void takeFinished(QueueView view) {
    var finished = view.chores().finished;
    if (finished.isEmpty()) return;
    finished.removeThrough(stream.releasedThrough(view.subject()));
    long last = 0;
    for (long first = finished.first();
        first != SequenceSet.NONE && !budget.isSpent();
        first = finished.next(last + 1)) {
      last = first;
      while (last - first + 1 < budget.left() && finished.contains(last + 1)) last++;
      add(view, first, last);
    }
    finished.removeThrough(last);
  }

  /** After a release that may have failed: reminds each queue again, and reports it. */
  void putBack(Consumer<QueueView> reminded) {
    for (int i = 0; i < ranges.size(); i++) {
      owners.get(i).chores().finished.addRange(ranges.get(i).first(), ranges.get(i).last());
      reminded.accept(owners.get(i));
    }
  }

  /** On a follower: trims the queue's reminder to what is unreleased. Returns whether it shrank. */
  boolean forgetReleased(QueueView view) {
    var finished = view.chores().finished;
    long before = finished.size();
    finished.removeThrough(stream.releasedThrough(view.subject()));
    long sequence = finished.first();
    while (sequence != SequenceSet.NONE && !budget.isSpent()) {
      if (stream.isReleased(view.subject(), sequence)) finished.remove(sequence);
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
    ranges.add(new Stream.Range(view.subject(), first, last));
    owners.add(view);
  }
}
