package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.WriteListener;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells later leaders that the moves to a silent shard have not been sent, so that they can count
 * those messages without asking it. Each target shard is <i>open</i>, or <i>paused</i> after some
 * revision. Nothing is written while targets answer.
 *
 * <p>Invariant: <b>while a pause is or may yet be stored, no batch leaves for that shard.</b> A
 * pause from before a loss says nothing, since the survivor may have missed its end.
 */
final class MovePauses {
  private static final long OPEN = Long.MAX_VALUE;

  private final Stores stores;
  private final Set<Integer> writing = new HashSet<>();

  MovePauses(Stores stores) {
    this.stores = stores;
  }

  /** No move to that shard whose record has a higher revision has been sent, by any leader. */
  long sentThrough(int shard) {
    var in = new Decoder();
    boolean isStored = stores.state().read(Spaces.SHARD, Spaces.pauseKey(shard), in) != 0;
    return isStored && in.number() == losses() ? in.fixed64() : OPEN;
  }

  boolean isOpen(int shard) {
    return !writing.contains(shard) && sentThrough(shard) == OPEN;
  }

  void pause(int shard, long sentThrough) {
    write(shard, sentThrough);
  }

  void resume(int shard) {
    write(shard, OPEN);
  }

  private void write(int shard, long sentThrough) {
    if (!writing.add(shard)) return;
    long key = Spaces.pauseKey(shard);
    long losses = losses();
    stores.putNote(
        0,
        key,
        stores.state().read(Spaces.SHARD, key, new Decoder()),
        out -> out.number(losses).fixed64(sentThrough),
        WriteListener.of(_ -> writing.remove(shard)));
  }

  private long losses() {
    return stores.state().losses();
  }
}
