package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.Tag;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Finds the oldest waiting message of each group that has a visible one in a stretch of a FIFO
 * queue. It first collects those groups, and then reads the tags before them once for all.
 */
final class GroupHeads {
  private static final int GROUP_BYTES = 32;

  /** It takes no more than this part of the node's memory for queues. */
  private static final int MEMORY_DIVISOR = 64;

  private static final int TAGS_PER_STEP = 4;
  private static final long IDLE_MILLIS = 1_000;

  private final QueueView view;
  private final Long2LongOpenHashMap heads = new Long2LongOpenHashMap(2);
  private final Long2LongOpenHashMap seconds = new Long2LongOpenHashMap(2);

  /** No more than there are tags to read before the stretch: a larger table would save little. */
  private final long usefulGroups;

  private long usedMillis;
  private boolean isCollected;
  private long collectedThrough;
  private long readThrough;

  /** The stretch begins at {@code first}. It finds no head up to {@code after}. */
  GroupHeads(QueueView view, long after, long first) {
    this.view = view;
    usefulGroups = first - after;
    readThrough = after;
    collectedThrough = first - 1;
  }

  boolean endsBefore(long sequence) {
    return isCollected && collectedThrough < sequence;
  }

  /** Returns how many of the steps are left. If any is, it has found all heads. */
  int proceed(int steps) {
    usedMillis = view.context.stores.loop().nowMillis();
    int left = collect(steps);
    return left <= 0 || readThrough >= collectedThrough ? left : read(left);
  }

  /** Only messages with records stood before this one. It is 0 for a group that it has not met. */
  long of(long group) {
    return heads.get(group);
  }

  /** The next after that, or 0. It knows a few, which spares the groups that are kept a search. */
  long secondOf(long group) {
    return seconds.get(group);
  }

  long millisUntilIdle() {
    return usedMillis + IDLE_MILLIS - view.context.stores.loop().nowMillis();
  }

  long heapBytes() {
    return ((long) heads.size() + seconds.size()) * GROUP_BYTES;
  }

  private int collect(int steps) {
    var context = view.context;
    long affordable = context.memory.limitBytes() / MEMORY_DIVISOR / GROUP_BYTES;
    long wanted = Math.min(affordable, usefulGroups);
    int most = Math.clamp(wanted, context.caps.waitingGroups(), context.caps.soughtGroups());
    long last = view.lastSequence();
    int left = steps;
    for (; !isCollected && left > 0; left--) {
      long next = view.nextVisible(collectedThrough + 1);
      isCollected = next > last || heads.size() == most;
      if (isCollected) break;
      var entry = context.stores.entry(view.subject(), next);
      if (entry != null) heads.putIfAbsent(Tag.group(entry.tag()), next);
      collectedThrough = next;
    }
    return left;
  }

  private int read(int steps) {
    int[] tagsLeft = {steps * TAGS_PER_STEP};
    long from = readThrough;
    readThrough = collectedThrough;
    view.context.stores.stream()
        .scan(
            view.subject(),
            from,
            (sequence, _, tag, _) -> {
              if (sequence > collectedThrough) return false;
              if (--tagsLeft[0] < 0) {
                readThrough = sequence - 1;
                return false;
              }
              note(sequence, Tag.group(tag));
              return true;
            });
    return tagsLeft[0] / TAGS_PER_STEP;
  }

  private void note(long sequence, long group) {
    long head = of(group);
    if (head == 0 || !(view.isDelayed(sequence) || view.isVisible(sequence))) return;
    if (sequence <= head) heads.put(group, sequence);
    else if (seconds.size() < view.context.caps.waitingGroups())
      seconds.putIfAbsent(group, sequence);
  }
}
