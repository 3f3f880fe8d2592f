package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.support.TurnQuota;
import com.tidewell.tideq.queue.support.ViewCaps;

/** What the views of one shard share. */
public final class ViewContext {
  /** Of 32 messages each, which takes some milliseconds in all. */
  private static final int DUE_BLOCKS_PER_TURN = 512;

  /** Of {@link LongWalk}s, which takes about as long. */
  private static final int WALK_SLICES_PER_TURN = 8;

  public final Stores stores;
  public final boolean expiresMessages;
  final QueueMemory memory;
  final ViewCaps caps;
  final Reservations reservations = new Reservations();
  final TurnQuota dueBlocks;
  final TurnQuota walkSlices;

  private final MessageRecord record = new MessageRecord();

  ViewContext(Stores stores, QueueMemory memory, ViewCaps caps, boolean expiresMessages) {
    this.expiresMessages = expiresMessages;
    this.stores = stores;
    this.memory = memory;
    this.caps = caps;
    dueBlocks = new TurnQuota(stores.loop(), DUE_BLOCKS_PER_TURN);
    walkSlices = new TurnQuota(stores.loop(), WALK_SLICES_PER_TURN);
  }

  /** It is valid until any view of the shard reads another. */
  public MessageRecord read(long subject, long sequence) {
    record.read(stores.state(), subject, sequence);
    return record;
  }
}
