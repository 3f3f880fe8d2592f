package com.tidewell.tideq.queue.view;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.support.SequenceSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A queue's messages that have moved away, and whose bodies it keeps until they are settled. */
public final class Outbox {
  private static final int OBJECT_BYTES = 256;
  private static final int TARGET_BYTES = 128;

  /** A target, and how many losses its shard had accepted when it last said that it had a move. */
  private record Word(Part target, long losses) {}

  private final SequenceSet sequences = new SequenceSet();
  private final Multiset<Word> words = LinkedHashMultiset.create(1);

  boolean isEmpty() {
    return sequences.isEmpty();
  }

  long heapBytes() {
    return OBJECT_BYTES + sequences.heapBytes() + (long) words.elementSet().size() * TARGET_BYTES;
  }

  /** The lowest sequence number that is not below {@code from}. */
  public long next(long from) {
    return sequences.next(from);
  }

  /** A later loss at one of these targets may have undone a move. If none has any, the maximum. */
  public long lossesSurvived(Predicate<Part> targets) {
    return words.elementSet().stream()
        .filter(word -> targets.test(word.target))
        .mapToLong(Word::losses)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Those that last spoke of some move before their shard had accepted so many losses. */
  public Stream<Part> targetsUnheardSince(long losses) {
    return words.elementSet().stream().filter(word -> word.losses < losses).map(Word::target);
  }

  void add(long sequence, MessageRecord moved) {
    sequences.add(sequence);
    words.add(new Word(moved.target(), moved.targetLosses()));
  }

  /** A view never had one whose body its stream had released when it was loaded. */
  void remove(long sequence, MessageRecord moved) {
    if (!sequences.contains(sequence)) return;
    sequences.remove(sequence);
    words.remove(new Word(moved.target(), moved.targetLosses()));
  }
}
