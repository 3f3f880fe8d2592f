package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.call.ShardCore;
import com.tidewell.tideq.queue.view.QueueView;

/** One shard's receives and receipts: the way in, and all that they share. */
public final class Leases {
  final ShardCore core;
  final LeaseWorkspace work;
  final ExhaustedMessages exhausted;
  final StrandedMessages stranded;
  final Quota openReceives;
  final BodyBudget bodyBytes;
  final Offers offers;
  final RightsOfWay rightsOfWay;
  final Deliveries deliveries = new Deliveries();
  final MissingKey missingKey = new MissingKey();
  final WaitingRooms waitingRooms;

  public Leases(
      ShardCore core,
      LeaseWorkspace work,
      ExhaustedMessages exhausted,
      StrandedMessages stranded,
      int mostReceives,
      ReplyMemory replies) {
    this.core = core;
    this.work = work;
    this.exhausted = exhausted;
    this.stranded = stranded;
    var loop = core.stores().loop();
    openReceives = new Quota(mostReceives);
    bodyBytes = new BodyBudget(loop, replies);
    offers = new Offers(loop);
    rightsOfWay = new RightsOfWay(loop);
    waitingRooms = new WaitingRooms(core, bodyBytes, work.rooms);
  }

  public Operation readReceive(CallHead head, Decoder call) {
    var rest = work.receiveReader.read(head, call);
    return work.receives.take().read(this, head, rest, core.stores().loop().nowMillis());
  }

  /** A delete, or a change of visibility. */
  public Operation readReceipts(CallHead head, Decoder call) {
    return work.receipts.take().read(this, head, call);
  }

  public Quota openReceives() {
    return openReceives;
  }

  public BodyBudget bodyBytes() {
    return bodyBytes;
  }

  public boolean hasRoomForAReceive() {
    return !openReceives.isSpent() && !bodyBytes.isSpent();
  }

  public boolean lacksAKey() {
    return missingKey.isRemembered(core.stores().loop().nowMillis());
  }

  public RightsOfWay rightsOfWay() {
    return rightsOfWay;
  }

  public WaitingRooms waitingRooms() {
    return waitingRooms;
  }

  /** Ends a reservation. If the message is still visible, a waiting receive can now have it. */
  public void unreserve(QueueView view, long sequence) {
    view.unreserve(sequence);
    waitingRooms.stir(view);
  }
}
