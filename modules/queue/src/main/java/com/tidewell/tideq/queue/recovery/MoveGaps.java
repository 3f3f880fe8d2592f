package com.tidewell.tideq.queue.recovery;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.MoveId;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster's gaps, as a {@link Recall} has heard them. A gap is a lost stay of which it is
 * known where the message went next, but not where it had come from. Any copy of that message with
 * fewer moves is stale. It moves straight to the nearest gap, whose {@link StrandedLease} leads it
 * on. It is never just dropped, since it may have the last body. A gap takes any number of copies,
 * and all leave it under one number.
 */
final class MoveGaps {
  static final MoveGaps NONE = new MoveGaps();

  /** The message came to that queue by its move with that {@link MoveId#count}. */
  record Gap(Part queue, int count) {
    /** Begins the move of a copy with that count to here. As a dead letter it keeps its ID. */
    @CanIgnoreReturnValue
    MessageRecord lead(MessageRecord copy, int copyCount) {
      return copy.move(queue, /* isRedrive= */ false).skipping(count - copyCount - 1);
    }
  }

  private final SetMultimap<Long, Gap> byMessage = LinkedHashMultimap.create(0, 1);

  void add(Part queue, MoveId arrival) {
    byMessage.put(arrival.message(), new Gap(queue, arrival.count()));
  }

  /** It only grows. */
  int size() {
    return byMessage.size();
  }

  /** The nearest one with a higher count, or null. */
  @Nullable Gap after(long message, int count) {
    return byMessage.get(message).stream()
        .filter(gap -> gap.count > count)
        .min(Comparator.comparingInt(Gap::count))
        .orElse(null);
  }
}
