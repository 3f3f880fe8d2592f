package com.tidewell.tideq.base.disk;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * How far a node has promised its disk to be written, kept in memory that outlasts the process but
 * not a reboot. Putting the disk back does not put this back. For one thread at a time.
 *
 * <p>The process may die between any two stores, so each leaves a mark that the disk reaches.
 */
public final class Mark {
  public static final int BYTES = 7 * Long.BYTES;

  /** No run: the machine remembers nothing. */
  public static final long NONE = 0;

  /** Stands for the last run of a disk that has had none. */
  public static final long FORMATTED = -1;

  private static final int RUN = 0;
  private static final int ADDRESS = Long.BYTES;
  private static final int NEXT_RUN = 2 * Long.BYTES;
  private static final int CLUSTERS_LEAD = 3 * Long.BYTES;
  private static final int NOTED_TIME = 4 * Long.BYTES;
  private static final int NOTED_WALL_TIME = 5 * Long.BYTES;

  /** 0.4.0 neither has nor writes it. */
  private static final int LAST_ALIVE = 6 * Long.BYTES;

  /** Notes are taken each second. */
  private static final long NOTE_LASTS_MILLIS = 5_000;

  private final ByteBuffer memory;
  private final LongSupplier machineMillis;
  private final String place;
  private final boolean isNeeded;

  private Mark(ByteBuffer memory, LongSupplier machineMillis, String place, boolean isNeeded) {
    this.memory = memory;
    this.machineMillis = machineMillis;
    this.place = place;
    this.isNeeded = isNeeded;
  }

  /** Zeros are no mark. The clock is the machine's monotonic one, which all its processes share. */
  public static Mark in(ByteBuffer memory, LongSupplier machineMillis, String place) {
    return new Mark(memory, machineMillis, "in " + place, true);
  }

  /** What a reboot leaves. It lasts as long as this object. */
  public static Mark blank() {
    return in(ByteBuffer.allocate(BYTES), () -> 0, "its process alone");
  }

  /** That of a disk which is known never to go back. */
  public static Mark needless() {
    return new Mark(ByteBuffer.allocate(BYTES), () -> 0, "not needed", false);
  }

  public boolean isNeeded() {
    return isNeeded;
  }

  /** The last run that promised anything. */
  public long run() {
    return memory.getLong(RUN);
  }

  /** The address below which that run promised that its log was synced. */
  public long address() {
    return memory.getLong(ADDRESS);
  }

  /** The last run that began here. The disk may know nothing of it. */
  public long nextRun() {
    return memory.getLong(NEXT_RUN);
  }

  /** What the cluster's clock should show by now, if this machine has missed no time. */
  public OptionalLong expectedTime() {
    long lead = memory.getLong(CLUSTERS_LEAD);
    return lead == 0 ? OptionalLong.empty() : OptionalLong.of(machineMillis.getAsLong() + lead);
  }

  /**
   * What the cluster's clock showed at that time of day, or at the last note if that is a little
   * earlier. It is empty for a much later time, as when a release that takes no notes has run
   * since.
   */
  public OptionalLong sharedTimeAt(long wallMillis) {
    long notedMillis = memory.getLong(NOTED_TIME);
    long notedWallMillis = memory.getLong(NOTED_WALL_TIME);
    if (notedMillis == 0 || wallMillis > notedWallMillis + NOTE_LASTS_MILLIS)
      return OptionalLong.empty();
    return OptionalLong.of(notedMillis - (notedWallMillis - Math.min(notedWallMillis, wallMillis)));
  }

  /** Since the node last ran here, by the machine's clock. 0 if it has never noted the time. */
  public long stoppedMillis() {
    long notedMillis = memory.getLong(NOTED_TIME);
    long sinceNote = notedMillis == 0 ? 0 : expectedTime().orElse(notedMillis) - notedMillis;
    long aliveMillis = memory.getLong(LAST_ALIVE);
    return aliveMillis == 0
        ? sinceNote
        : Math.min(sinceNote, machineMillis.getAsLong() - aliveMillis);
  }

  /** For a process that has met no peer, and so has no time to note. */
  public void noteAlive() {
    store(LAST_ALIVE, machineMillis.getAsLong());
  }

  public void noteTime(long sharedMillis, long wallMillis) {
    store(NOTED_WALL_TIME, wallMillis);
    store(NOTED_TIME, sharedMillis);
    store(CLUSTERS_LEAD, sharedMillis - machineMillis.getAsLong());
  }

  public void promise(long run, long address) {
    store(RUN, run);
    store(ADDRESS, address);
  }

  /** Call it before the disk is told of that run. */
  public void begin(long run) {
    store(NEXT_RUN, run);
  }

  /** A node that has run on an earlier disk keeps its mark. */
  public void noteFormatted() {
    if (run() == NONE) promise(FORMATTED, 0);
  }

  public void erase() {
    begin(NONE);
    promise(NONE, 0);
  }

  /** Where it is, for the log. */
  @Override
  public String toString() {
    return place;
  }

  private void store(int offset, long value) {
    memory.putLong(offset, value);
    VarHandle.storeStoreFence();
  }
}
