package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Pool;
import java.util.function.IntFunction;

/**
 * The memory that the replicas of one loop share, so that it stays in the processor's cache. But
 * for the pools, none of it is in use while a state machine or a listener is being called.
 */
final class Scratch {
  private static final int MAX_SPARE_SLOTS = 4096;

  /** The arrays of entries that are not yet applied. */
  final ArrayPool entryArrays;

  final IntFunction<byte[]> newEntryArray;

  final Pool<Proposals.Pending> proposals = new Pool<>(MAX_SPARE_SLOTS, Proposals.Pending::new);
  final Pool<Barriers.Barrier> barriers = new Pool<>(MAX_SPARE_SLOTS, Barriers.Barrier::new);

  /** The entry that is being added to a log. */
  final Entry entry = new Entry();

  final Encoder entryHead = new Encoder(64);
  final CommandRun commands = new CommandRun();
  final Upcoming upcoming = new Upcoming();
  final Append appendIn;
  final Append appendOut;
  final CatchUpWindow catchUpWindow;
  final Ack ackIn = new Ack();
  final Ack ackOut = new Ack();

  /** Never read. See {@link com.tidewell.tideq.base.Prefetchable}. */
  long prefetched;

  Scratch(RaftSettings settings) {
    entryArrays = new ArrayPool(settings.pendingBytes() / 8);
    newEntryArray = entryArrays::take;
    catchUpWindow = new CatchUpWindow(settings.batchBytes());
    appendIn = new Append(entryArrays);
    appendOut = new Append(entryArrays);
  }
}
