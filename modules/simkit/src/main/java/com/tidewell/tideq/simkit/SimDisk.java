package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.Mark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk that outlives the processes that {@linkplain #mount mount} it. Killing the process keeps
 * its unsynced writes, as a page cache would; {@link #cutPower} loses or tears them. Its machine's
 * {@link Mark} outlasts all but that.
 */
public final class SimDisk {
  /** All that was on a disk at one moment. */
  public static final class Image {
    private final SimDirectory directory;
    private final @Nullable SimPages pages;

    private Image(SimDirectory directory, @Nullable SimPages pages) {
      this.directory = directory;
      this.pages = pages;
    }

    /** Reads a disk that another build has left: its files, and then its pages if it has any. */
    public static Image decode(Decoder in) {
      var directory = new SimDirectory();
      for (long left = in.number(); left > 0; left--) directory.put(in.text(), SimFile.decode(in));
      return new Image(directory, in.bool() ? SimPages.decode(in) : null);
    }
  }

  /** What a snapshot of a machine holds besides its disk: the mark, and the machine's clock. */
  public static final class Memory {
    private final byte[] mark;
    private final long clockMillis;

    private Memory(byte[] mark, long clockMillis) {
      this.mark = mark;
      this.clockMillis = clockMillis;
    }
  }

  /** A byte of a file. */
  public record Place(String file, int position) {}

  /** Unwinds the call during which its process died. Only a test's own calls ever see it. */
  public static final class Crashed extends Error {}

  private final Simulation simulation;
  private SimDirectory directory = new SimDirectory();
  private @Nullable SimPages pages;
  private @Nullable SimProcess user;
  private byte[] markBytes = new byte[Mark.BYTES];
  private boolean neverGoesBack;
  private long missedMillis;
  private long capacityBytes = 1L << 40;
  private long foreignBytes;
  private int minMicros = 30;
  private int maxMicros = 300;
  private long stalledUntilMicros;
  private long lastInode;
  private long steps;
  private long crashAtStep = -1;
  private long stepsIntoCheckpoint = -1;
  private boolean crashCutsPower;
  private boolean failNextSync;
  private boolean stopsOnFailure;

  public SimDisk(Simulation simulation) {
    this.simulation = simulation;
  }

  /** The disk as a process sees it. An earlier process that used it must be dead. */
  public Disk mount(SimProcess process) {
    if (!process.equals(user)) {
      requireUnused();
      user = process;
      process.onDeath(this::loseUnflushedPages);
    }
    return new SimMount(this, process);
  }

  /** Sets how long each task of a worker takes. A commit is two tasks. */
  public void setLatency(int minMicros, int maxMicros) {
    this.minMicros = minMicros;
    this.maxMicros = maxMicros;
  }

  /** Holds all work for this long from now. Zero ends a stall. */
  public void stall(long millis) {
    stalledUntilMicros = simulation.nowMicros() + 1000 * millis;
  }

  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Fills the disk with another program's files, up to this much. */
  public void leaveFree(long bytes) {
    foreignBytes = Math.max(0, capacityBytes - usedBytes() - bytes);
  }

  /** As a fill of ext4 by root: nothing is free, whatever the node gives back. */
  public void withholdRoom() {
    foreignBytes = capacityBytes;
  }

  /** Removes the other program's files. */
  public void freeUp() {
    foreignBytes = 0;
  }

  /** Kills the process, if there is one, loses or tears what was not synced, and reboots. */
  public void cutPower() {
    if (user != null) user.kill();
    directory.cutPower(simulation.random());
    reboot();
  }

  /** Kills the process, if there is one, and loses the mark. Unsynced writes survive. */
  public void reboot() {
    if (user != null) user.kill();
    markBytes = new byte[Mark.BYTES];
  }

  public Memory memory() {
    return new Memory(markBytes.clone(), machineMillis());
  }

  /** Only for a snapshot that was taken while no process used the disk. */
  public void restoreMemory(Memory memory) {
    requireUnused();
    markBytes = memory.mark.clone();
    missedMillis = simulation.nowMillis() - memory.clockMillis;
  }

  /** Whether the node is told, from its next start on, that this disk never goes back. */
  public void setNeverGoesBack(boolean isTold) {
    if (isTold != neverGoesBack) markBytes = new byte[Mark.BYTES];
    neverGoesBack = isTold;
  }

  /** Lets this many more steps change the disk, and kills the process in place of the next. */
  public void crashAfter(long moreSteps, boolean cutPower) {
    crashAtStep = steps + moreSteps;
    crashCutsPower = cutPower;
  }

  /** Like {@link #crashAfter}, counting from the next change of the page database. */
  public void crashInCheckpoint(long moreSteps, boolean cutPower) {
    stepsIntoCheckpoint = moreSteps;
    crashCutsPower = cutPower;
  }

  /** Also of a failure of the next sync. */
  public void cancelCrash() {
    crashAtStep = -1;
    stepsIntoCheckpoint = -1;
    failNextSync = false;
  }

  /** From now on a failed sync ends the process, as it ends a real node, and not the test. */
  public void stopOnFailure() {
    stopsOnFailure = true;
  }

  public void failNextSync() {
    failNextSync = true;
  }

  /** How many writes, syncs, renames and other changes there have been. */
  public long steps() {
    return steps;
  }

  /** The room that the files take. Pages are not counted. */
  public long usedBytes() {
    return directory.files().values().stream().mapToLong(SimFile::takenBytes).sum();
  }

  /** The files at or below a top-level name, such as "log" or "identity". */
  public List<String> files(String name) {
    return directory.under(name);
  }

  /** 0 for a file that is not there. */
  public int size(String file) {
    var found = directory.files().get(file);
    return found == null ? 0 : found.size();
  }

  /** The length of the stretch of a file that has ever been written. */
  public int usedBytes(String file) {
    return directory.get(file).usedBytes();
  }

  /** Where those bytes first stand in each of the files at or below a top-level name. */
  public List<Place> find(String name, Bytes wanted) {
    var places = new ArrayList<Place>();
    for (var file : files(name)) {
      var content = directory.get(file).peek(0, usedBytes(file)).toArray();
      int position = com.google.common.primitives.Bytes.indexOf(content, wanted.toArray());
      if (position >= 0) places.add(new Place(file, position));
    }
    return places;
  }

  public void wipe() {
    rollBack(new Image(new SimDirectory(), null));
  }

  public Image image() {
    return new Image(directory.copy(f -> f.copy(f.inode())), pages == null ? null : pages.copy());
  }

  /** Goes back to an image block by block, which nothing on the disk gives away. The mark stays. */
  public void rollBack(Image image) {
    rollBackPages(image);
    directory = image.directory.copy(file -> file.copy(file.inode()));
  }

  /** Takes only the page database back, as the loss of the end of its manifest would. */
  public void rollBackPages(Image image) {
    requireUnused();
    pages = image.pages == null ? null : image.pages.copy();
  }

  /** Replaces everything with copies of an image's files, as restoring a backup would. */
  public void copyFrom(Image image) {
    rollBackPages(image);
    directory = image.directory.copy(file -> file.copy(newInode()));
  }

  public void flipBit(String file, int position) {
    directory.get(file).flipBit(position, simulation.random().nextInt(Byte.SIZE));
  }

  /** Every read that covers the position fails, as on a bad sector. -1 ends that. */
  public void failReadsOf(String file, int position) {
    directory.get(file).failReadsOf(position);
  }

  /** As with a bad inode or a wrong owner. The file can still be renamed and deleted. */
  public void setOpensFail(String file, boolean fail) {
    directory.get(file).failsToOpen = fail;
  }

  public void mendSectors() {
    directory.files().values().forEach(file -> file.failReadsOf(-1));
  }

  public void truncate(String file, int bytes) {
    directory.get(file).resize(bytes);
    directory.get(file).sync();
  }

  public void delete(String file) {
    directory.delete(file);
    directory.sync();
  }

  /** Damages the page database. If opening does not notice that, the next flush does. */
  public void corruptPages(boolean noticedAtOpen) {
    if (pages != null) pages.corrupt(noticedAtOpen);
  }

  /** Damages one page, which only a scan that comes to it notices. */
  public void corruptPage(Bytes key) {
    if (pages != null) pages.corrupt(key);
  }

  Mark mark() {
    return neverGoesBack
        ? Mark.needless()
        : Mark.in(ByteBuffer.wrap(markBytes), this::machineMillis, "simulated memory");
  }

  private long machineMillis() {
    return simulation.nowMillis() - missedMillis;
  }

  SimDirectory directory() {
    return directory;
  }

  boolean hasPages() {
    return pages != null;
  }

  SimPages pages() {
    if (pages == null) pages = new SimPages();
    return pages;
  }

  void removePages() {
    pages = null;
  }

  public long freeBytes() {
    return Math.max(0, capacityBytes - foreignBytes - usedBytes());
  }

  long capacityBytes() {
    return capacityBytes;
  }

  /** Random, so that a copy from another disk differs too. */
  long newInode() {
    lastInode += simulation.random().nextLong(1, 1L << 32);
    return lastInode;
  }

  long latencyMicros() {
    return simulation.random().nextInt(minMicros, maxMicros + 1);
  }

  boolean isStalled() {
    return simulation.nowMicros() < stalledUntilMicros;
  }

  void step() {
    if (steps++ != crashAtStep) return;
    if (crashCutsPower) cutPower();
    else if (user != null) user.kill();
    throw new Crashed();
  }

  void beforePagesChange() {
    if (stepsIntoCheckpoint >= 0) crashAtStep = steps + stepsIntoCheckpoint;
    stepsIntoCheckpoint = -1;
  }

  void checkSync() {
    if (!failNextSync) return;
    failNextSync = false;
    fail("simulated failure of fsync");
  }

  private void fail(String why) {
    if (!stopsOnFailure || user == null) throw new UncheckedIOException(new IOException(why));
    user.kill();
    throw new Crashed();
  }

  private void loseUnflushedPages() {
    if (pages != null) pages.crash(simulation.random());
  }

  private void requireUnused() {
    if (user != null && user.isAlive()) throw new IllegalStateException("the disk is in use");
  }
}
