package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.queue.cleanup.Retention;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.Views;
import org.jspecify.annotations.Nullable;

/** All that an {@link Operation} sees of its shard. */
public final class ShardCore {
  private final Stores stores;
  private final Views views;
  private final Retention retention;
  private final MemoryAdmission admission;
  private final Inbound inbound;
  private final LostSends lostSends;
  private @Nullable LastDeletes lastDeletes;
  private boolean closed;

  public ShardCore(
      Stores stores,
      Views views,
      Retention retention,
      MemoryAdmission admission,
      Inbound inbound,
      LostSends lostSends) {
    this.stores = stores;
    this.views = views;
    this.retention = retention;
    this.admission = admission;
    this.inbound = inbound;
    this.lostSends = lostSends;
  }

  public boolean leads() {
    return !closed && stores.isLeader();
  }

  public void close() {
    closed = true;
    views.close();
    admission.close();
  }

  public Stores stores() {
    return stores;
  }

  public Views views() {
    return views;
  }

  public MemoryAdmission admission() {
    return admission;
  }

  /** Null unless a backup's cut is being taken. */
  public @Nullable LastDeletes lastDeletes() {
    return lastDeletes;
  }

  public void noteDeletesIn(@Nullable LastDeletes notes) {
    lastDeletes = notes;
  }

  public boolean keepsForACut(long subject) {
    return lastDeletes != null && lastDeletes.spares(subject);
  }

  public Retention retention() {
    return retention;
  }

  /** Whether the queue has messages past its retention, which {@link Operation#enter} closes. */
  public boolean hasExpired(QueueView view) {
    return retention.isDue(view);
  }

  LostSends lostSends() {
    return lostSends;
  }

  Inbound inbound() {
    return inbound;
  }
}
