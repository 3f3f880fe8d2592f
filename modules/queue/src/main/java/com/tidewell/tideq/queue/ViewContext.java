package com.tidewell.tideq.queue;

/** What the views of one shard share. */
final class ViewContext {
  final Stores stores;
  final QueueMemory memory;
  final Reservations reservations = new Reservations();

  private final MessageRecord record = new MessageRecord();

  ViewContext(Stores stores, QueueMemory memory) {
    this.stores = stores;
    this.memory = memory;
  }

  /** It is valid until any view of the shard reads another. */
  MessageRecord read(long subject, long sequence) {
    record.read(stores.state(), subject, sequence);
    return record;
  }
}
