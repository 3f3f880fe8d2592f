package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.ReceiptsFrame;
import com.tidewell.tideq.api.ReceiveFrame;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.view.Candidate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** The memory that one loop's receives and receipts use again and again. */
public final class LeaseWorkspace {
  final Pool<Receive> receives;
  final Pool<Delivery> deliveries;
  final Pool<Claim> claims;
  final Pool<Receipts> receipts;
  final Pool<ReceiptUse> receiptUses;
  final Pool<WaitingRooms.Room> rooms;
  final Matcher matcher;

  // Each of these is filled and read within one step, which calls no other operation.
  final ReceiveFrame.Reader receiveReader = new ReceiveFrame.Reader();
  final ReceiptsFrame.Reader receiptsReader = new ReceiptsFrame.Reader();
  final MessageRecord record = new MessageRecord();
  final Decoder payload = new Decoder();
  final LongList picked = new LongArrayList();
  final List<Candidate> exhausted = new ArrayList<>();

  /** The messages that come before the one at hand in its reply. */
  final LongList ahead = new LongArrayList();

  /** Never read. See {@link com.tidewell.tideq.base.Prefetchable}. */
  long prefetched;

  public LeaseWorkspace(int spares, ArrayPool bodies, Matcher matcher) {
    this.matcher = matcher;
    claims = new Pool<>(spares, Claim::new);
    receiptUses = new Pool<>(spares, ReceiptUse::new);
    receives = new Pool<>(spares, Receive::new);
    deliveries = new Pool<>(spares, () -> new Delivery(this, bodies));
    receipts = new Pool<>(spares, Receipts::new);
    rooms = new Pool<>(spares, WaitingRooms.Room::new);
  }
}
