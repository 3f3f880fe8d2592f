package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.queue.view.QueueView;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;

/**
 * How far a task has gone past messages whose sources' shards are silent. They stay visible, and
 * take no memory. A new leader reads them again.
 */
final class Detour {
  private final Set<Integer> avoided = new HashSet<>();
  private long passedThrough;

  /** It starts over once the task no longer waits for some shard that it has avoided. */
  void pick(QueueView view, long through, int max, LongList picked) {
    if (!view.shardsAwaitedByRedrive().containsAll(avoided)) {
      avoided.clear();
      passedThrough = 0;
    }
    if (avoided.isEmpty()) {
      view.pickThrough(through, max, picked);
    } else {
      view.pickBetween(passedThrough, through, max, picked);
      if (picked.isEmpty()) passedThrough = through;
    }
  }

  void passOver(long sequence, int shard) {
    avoided.add(shard);
    passedThrough = sequence;
  }
}
