package com.tidewell.tideq.raft.replica;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Upcoming;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.CommandRun;
import com.tidewell.tideq.raft.replication.Barriers;
import com.tidewell.tideq.raft.replication.CatchUpWindow;
import com.tidewell.tideq.raft.replication.Proposals;
import java.util.function.IntFunction;

/**
 * The memory that the replicas of one loop share, so that it stays in the processor's cache. But
 * for the pools, none of it is in use while a state machine or a listener is being called.
 */
public final class Scratch {
  private static final int MAX_SPARE_SLOTS = 4096;

  /** The arrays of entries that are not yet applied. */
  public final ArrayPool entryArrays;

  public final IntFunction<byte[]> newEntryArray;

  public final Pool<Proposals.Pending> proposals =
      new Pool<>(MAX_SPARE_SLOTS, Proposals.Pending::new);
  public final Pool<Barriers.Barrier> barriers = new Pool<>(MAX_SPARE_SLOTS, Barriers.Barrier::new);

  /** The entry that is being added to a log. */
  public final LogEntry entry = new LogEntry();

  public final Encoder entryHead = new Encoder(64);
  public final CommandRun commands = new CommandRun();
  final Upcoming upcoming = new Upcoming();
  public final Append appendIn;
  public final Append appendOut;
  public final CatchUpWindow catchUpWindow;
  public final Ack ackIn = new Ack();
  public final Ack ackOut = new Ack();

  /** Never read. See {@link com.tidewell.tideq.base.Prefetchable}. */
  long prefetched;

  public Scratch(RaftSettings settings) {
    entryArrays = new ArrayPool(settings.pendingBytes() / 8);
    newEntryArray = entryArrays::take;
    catchUpWindow = new CatchUpWindow(settings.batchBytes());
    appendIn = new Append(entryArrays);
    appendOut = new Append(entryArrays);
  }
}
