package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.view.QueueMemory;
import com.tidewell.tideq.queue.view.QueueMemory.Margin;
import com.tidewell.tideq.queue.view.QueueView;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Knows whether a tenant may take more {@link QueueMemory} on this shard's replicas. The leader
 * cannot tell alone: a follower may be smaller, or hold more of that tenant on other shards.
 */
public final class MemoryAdmission {
  private static final long NOTICE_GAP_MILLIS = 1_000;

  /** Several gaps, so that one lost or late notice lets nothing through. */
  private static final long NOTICE_LASTS_MILLIS = 3_500;

  private final int shard;
  private final Loop loop;
  private final Engine.Courier courier;
  private final QueueMemory memory;

  /**
   * As a follower: the accounts that the leader is being told of, each with one of its subjects.
   */
  private final Long2LongMap reported = new Long2LongOpenHashMap();

  /** As the leader: until when a follower's notice holds, by account, the earliest first. */
  private final Long2LongLinkedOpenHashMap noticedUntilMillis = new Long2LongLinkedOpenHashMap();

  private boolean closed;

  public MemoryAdmission(int shard, Loop loop, Engine.Courier courier, QueueMemory memory) {
    this.shard = shard;
    this.loop = loop;
    this.courier = courier;
    this.memory = memory;
  }

  public boolean mayGrow(QueueView view) {
    return (memory.isAmple() || view.charge().isWithinShare(Margin.NONE))
        && (noticedUntilMillis.isEmpty() || !isNoticed(view.charge().account()));
  }

  public void noticed(long account) {
    noticedUntilMillis.putAndMoveToLast(account, loop.nowMillis() + NOTICE_LASTS_MILLIS);
  }

  /** Takes a queue that has changed on a follower. */
  public void watch(QueueView view) {
    if (!view.isCharged() || view.charge().isWithinShare(Margin.NARROW)) return;
    long account = view.charge().account();
    if (reported.put(account, view.subject()) == 0) loop.execute(() -> report(account));
  }

  public void close() {
    closed = true;
  }

  private boolean isNoticed(long account) {
    while (!noticedUntilMillis.isEmpty()
        && noticedUntilMillis.get(noticedUntilMillis.firstLongKey()) <= loop.nowMillis()) {
      noticedUntilMillis.removeFirstLong();
    }
    return noticedUntilMillis.containsKey(account);
  }

  private void report(long account) {
    if (closed || memory.isWithinShare(account, Margin.NARROW)) {
      reported.remove(account);
      return;
    }
    courier.call(new Part(shard, reported.get(account)), new Call.Crowded(account), _ -> {});
    loop.schedule(NOTICE_GAP_MILLIS, () -> report(account));
  }
}
