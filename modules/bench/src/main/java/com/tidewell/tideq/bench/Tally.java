package com.tidewell.tideq.bench;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What the workers of one run have seen. Counts are of messages unless named otherwise. */
final class Tally {
  final Ledger ledger = new Ledger();

  /** Sends begun, which also numbers them: send n carries the IDs from n times the batch size. */
  final AtomicLong sends = new AtomicLong();

  /** Never begun, because they were later than {@code --max-late}. */
  final LongAdder abandonedSends = new LongAdder();

  final LongAdder acknowledged = new LongAdder();
  final LongAdder duplicated = new LongAdder();
  final LongAdder changed = new LongAdder();

  /** Deliveries whose visibility timeout ran out before their delete arrived. No fault. */
  final LongAdder expired = new LongAdder();

  final LongAdder receiveCalls = new LongAdder();
  final LongAdder emptyReceiveCalls = new LongAdder();
  final LongAdder deleteCallsUnderWay = new LongAdder();

  final Timer send = new Timer();
  final Timer sendToReceive = new Timer();
  final Timer delete = new Timer();

  /** How long after its intended time each send left: the generator's part in the latencies. */
  final Timer lateStart = new Timer();

  List<Timer> timers() {
    return List.of(send, sendToReceive, delete, lateStart);
  }

  /** In a shared queue: how many deletes ended a message, whoever sent it. */
  final AtomicLong sharedDeletes = new AtomicLong();

  /** In a shared queue: the checksums of the IDs sent, less those of the IDs deleted. */
  final LongAdder idBalance = new LongAdder();
}
