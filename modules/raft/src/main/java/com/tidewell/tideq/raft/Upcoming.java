package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import org.jspecify.annotations.Nullable;

/**
 * The commands that a machine is about to apply, for {@link StateMachine#prefetch}. One is shared
 * by all replicas of a loop, and is valid only during that call.
 */
public final class Upcoming {
  /** About as many rows as this many commands touch stay in the first-level cache. */
  public static final int MAX_COMMANDS = 32;

  private static final int WORK_LONGS = 8 * MAX_COMMANDS;

  private final long[] work = new long[WORK_LONGS];
  private final LogEntry entry = new LogEntry();
  private final Decoder nothing = new Decoder();
  private @Nullable RaftLog log;
  private int count;

  public Upcoming() {}

  /** At most {@link #MAX_COMMANDS}. */
  public int count() {
    return count;
  }

  /** Valid until the next call. It is empty for an entry that is not a command. */
  public Decoder command(int position) {
    var from = Invariant.present(log, "the log of upcoming commands");
    entry.read(from.unapplied(from.appliedIndex() + 1 + position));
    return entry.kind == LogEntry.Kind.COMMAND ? entry.command() : nothing;
  }

  /** Room for the machine to note eight numbers for each of {@link #MAX_COMMANDS}. */
  public long[] work() {
    return work;
  }

  /** Stands for the log's next unapplied entries. */
  public Upcoming open(RaftLog from, int entries) {
    log = from;
    count = entries;
    return this;
  }

  public void close() {
    log = null;
    var _ = entry.forget();
  }
}
