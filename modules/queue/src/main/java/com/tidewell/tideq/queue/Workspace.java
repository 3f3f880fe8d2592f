package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.ReceiptsFrame;
import com.tidewell.tideq.api.SendFrame;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Pool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The memory that a shard's operations use again and again. The pools keep only what has been in
 * use at once, up to the limit for spares.
 */
final class Workspace {
  private static final int MAX_SPARES = 256;

  /** About what one slot of each pool takes together. */
  private static final int SLOTS_BYTES = 1200;

  final Quota openReceives;
  final Quota openOtherCalls;

  final Pool<Send> sends;
  final Pool<Receive> receives;
  final Pool<Delivery> deliveries;
  final Pool<Claim> claims;
  final Pool<Receipts> receipts;
  final Pool<ReceiptUse> receiptUses;

  // Each of these is filled and read within one step, which calls no other operation.
  final SendFrame.Reader sendReader = new SendFrame.Reader();
  final ReceiptsFrame.Reader receiptsReader = new ReceiptsFrame.Reader();
  final MessageRecord record = new MessageRecord();
  final Decoder payload = new Decoder();
  final LongList picked = new LongArrayList();

  /** The messages that come before the one at hand in its reply. */
  final LongList ahead = new LongArrayList();

  Workspace(Shard shard, EngineLimits limits) {
    openReceives = new Quota(limits.receives());
    openOtherCalls = limits.otherCalls().newPart();
    int spares = (int) Math.min(MAX_SPARES, limits.spareBytes() / 2 / SLOTS_BYTES);
    var bodies = new ArrayPool(limits.spareBytes() - (long) spares * SLOTS_BYTES);
    claims = new Pool<>(spares, Claim::new);
    receiptUses = new Pool<>(spares, ReceiptUse::new);
    sends = new Pool<>(spares, () -> new Send(shard, openOtherCalls));
    receives = new Pool<>(spares, () -> new Receive(shard, openReceives));
    deliveries = new Pool<>(spares, () -> new Delivery(shard, bodies));
    receipts = new Pool<>(spares, () -> new Receipts(shard, openOtherCalls));
  }
}
