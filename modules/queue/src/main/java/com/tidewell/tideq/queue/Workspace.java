package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.ReceiptsFrame;
import com.tidewell.tideq.api.ReceiveFrame;
import com.tidewell.tideq.api.SendFrame;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.queue.call.Send;
import com.tidewell.tideq.queue.lease.Claim;
import com.tidewell.tideq.queue.lease.Delivery;
import com.tidewell.tideq.queue.lease.ReceiptUse;
import com.tidewell.tideq.queue.lease.Receipts;
import com.tidewell.tideq.queue.lease.Receive;
import com.tidewell.tideq.queue.lease.WaitingRooms;
import com.tidewell.tideq.queue.search.SearchLine;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.view.Candidate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory that operations use again and again. All engines on a loop share one: a single shard
 * gets a call too seldom to keep its own in the processor's cache. The pools keep only what has
 * been in use at once, up to the limit for spares.
 */
public final class Workspace {
  private static final int MAX_SPARES = 4096;

  /** About what one slot of each pool takes together. */
  private static final int SLOTS_BYTES = 1200;

  public final Pool<Send> sends;
  public final Pool<Receive> receives;
  public final Pool<Delivery> deliveries;
  public final Pool<Claim> claims;
  public final Pool<Receipts> receipts;
  public final Pool<ReceiptUse> receiptUses;
  final Pool<WaitingRooms.Room> rooms;
  public final SearchLine searches;
  public final Matcher matcher;

  // Each of these is filled and read within one step, which calls no other operation.
  final CallHead head = new CallHead();
  final ReceiveFrame.Reader receiveReader = new ReceiveFrame.Reader();
  public final SendFrame.Reader sendReader = new SendFrame.Reader();
  public final ReceiptsFrame.Reader receiptsReader = new ReceiptsFrame.Reader();
  public final MessageRecord record = new MessageRecord();
  public final Decoder payload = new Decoder();
  public final LongList picked = new LongArrayList();
  public final List<Candidate> exhausted = new ArrayList<>();

  /** The messages that come before the one at hand in its reply. */
  public final LongList ahead = new LongArrayList();

  /** Never read. See {@link com.tidewell.tideq.base.Prefetchable}. */
  public long prefetched;

  public Workspace(long spareBytes, Matcher matcher) {
    this.matcher = matcher;
    searches = new SearchLine(matcher);
    int spares = (int) Math.min(MAX_SPARES, spareBytes / 2 / SLOTS_BYTES);
    var bodies = new ArrayPool(spareBytes - (long) spares * SLOTS_BYTES);
    claims = new Pool<>(spares, Claim::new);
    receiptUses = new Pool<>(spares, ReceiptUse::new);
    sends = new Pool<>(spares, Send::new);
    receives = new Pool<>(spares, Receive::new);
    deliveries = new Pool<>(spares, () -> new Delivery(this, bodies));
    receipts = new Pool<>(spares, Receipts::new);
    rooms = new Pool<>(spares, WaitingRooms.Room::new);
  }
}
