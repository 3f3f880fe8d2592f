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
 * use at once, up to about 300 KB and a sixteenth of the budget for bodies.
 */
final class Workspace {
  private static final int MAX_SPARES = 256;
  private static final int SPARE_BODIES_DIVISOR = 16;

  final Quota openReceives;
  final Quota openOtherCalls;

  final Pool<Send> sends;
  final Pool<Receive> receives;
  final Pool<Delivery> deliveries;
  final Pool<Claim> claims = new Pool<>(MAX_SPARES, Claim::new);
  final Pool<Receipts> receipts;
  final Pool<ReceiptUse> receiptUses = new Pool<>(MAX_SPARES, ReceiptUse::new);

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
    openOtherCalls = new Quota(limits.otherCalls());
    var bodies = new ArrayPool(limits.bodyBytes() / SPARE_BODIES_DIVISOR);
    sends = new Pool<>(MAX_SPARES, () -> new Send(shard, openOtherCalls));
    receives = new Pool<>(MAX_SPARES, () -> new Receive(shard, openReceives));
    deliveries = new Pool<>(MAX_SPARES, () -> new Delivery(shard, bodies));
    receipts = new Pool<>(MAX_SPARES, () -> new Receipts(shard, openOtherCalls));
  }
}
