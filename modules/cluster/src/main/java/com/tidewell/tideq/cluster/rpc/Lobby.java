package com.tidewell.tideq.cluster.rpc;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that jobs pin while they wait for something that has stopped answering. While
 * it answers there is no bound, since then the wait is short. It belongs to one loop.
 */
public final class Lobby {
  /** After this long without an answer, calls must leave memory for others. */
  public static final long STALL_MILLIS = 500;

  private static final long TICK_MILLIS = 100;

  private final Loop loop;
  private final long maxStalledBytes;

  /** The oldest first. */
  private final LinkedHashSet<Job<?>> jobs = new LinkedHashSet<>();

  private final AtomicLong pinnedBytes;
  private long silentSinceMillis;
  private boolean stalled;
  private boolean ticking;

  public Lobby(Loop loop, long maxStalledBytes) {
    this(loop, maxStalledBytes, new AtomicLong());
  }

  /** The lobbies that share a count share the bound. */
  public Lobby(Loop loop, long maxStalledBytes, AtomicLong pinnedBytes) {
    this.pinnedBytes = pinnedBytes;
    this.loop = loop;
    this.maxStalledBytes = maxStalledBytes;
  }

  /** Returns false if it has refused the job. One may always wait, to show that a stall is over. */
  public boolean admit(Job<?> job) {
    if (job.pinnedBytes == 0 || jobs.contains(job)) return true;
    if (stalled && !jobs.isEmpty() && pinnedBytes.get() + job.pinnedBytes > maxStalledBytes) {
      refuse(job);
      return false;
    }
    jobs.add(job);
    pinnedBytes.addAndGet(job.pinnedBytes);
    if (!ticking) {
      ticking = true;
      silentSinceMillis = loop.nowMillis();
      loop.onNextBeat(TICK_MILLIS, this::tick);
    }
    return true;
  }

  /** For a job that knows its own wait to be stalled, whatever answers others have had. */
  public boolean admitStalled(Job<?> job) {
    stalled = true;
    boolean isAdmitted = admit(job);
    stalled = ticking;
    silentSinceMillis = loop.nowMillis() - STALL_MILLIS - 1;
    return isAdmitted;
  }

  public void leave(Job<?> job) {
    if (jobs.remove(job)) pinnedBytes.addAndGet(-job.pinnedBytes);
  }

  /** What the jobs wait for has given an answer. */
  public void answered() {
    silentSinceMillis = loop.nowMillis();
    stalled = false;
  }

  /**
   * A stall lasts a tick beyond its last job, or the retries of those would begin with no bound.
   */
  private void tick() {
    ticking = !jobs.isEmpty();
    stalled = ticking && loop.nowMillis() - silentSinceMillis > STALL_MILLIS;
    if (!ticking) return;
    loop.onNextBeat(TICK_MILLIS, this::tick);
    List.copyOf(jobs).stream().filter(Job::isOver).forEach(this::leave);
    while (stalled && pinnedBytes.get() > maxStalledBytes && jobs.size() > 1) {
      var newest = jobs.getLast();
      leave(newest);
      refuse(newest);
    }
  }

  private static void refuse(Job<?> job) {
    job.resume(() -> job.refuse(Refusal.NO_ROOM_TO_WAIT));
  }
}
