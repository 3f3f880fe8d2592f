package com.tidewell.tideq.storage;

import com.google.common.collect.FluentIterable;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.NoSpaceException;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes checkpoints, one at a time. The order of the steps is what makes a crash safe:
 *
 * <ol>
 *   <li>Each group in turn saves and is cut, on its own loop, so no two loops pause together.
 *       Unless something waits for the checkpoint, the cuts are spread out, in the background.
 *   <li>The log and the cold files are synced past every cut. Otherwise pages could show records
 *       that a crash loses.
 *   <li>All cuts and the new head enter the database as one batch, which is flushed. On a full
 *       device it is {@linkplain SpillingPages spilled}.
 *   <li>A note of that is synced in the log, so pages that fall back are noticed.
 *   <li>Only then are waiters told, and segments freed.
 * </ol>
 *
 * <p>A snapshot brings pages faster than a disk can take all those steps. So a round that is only
 * to get them off the heap ends before the flush. The next whole round makes it durable.
 */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** By then, every group should long have been attached. */
  private static final int HELD_ROUNDS_BEFORE_WARNING = 20;

  /**
   * A busy node rewrites much the same rows each time, and its flush delays the log's syncs. So it
   * waits longer, as far as {@link StorageSettings#checkpointBytes} lets it.
   */
  private static final long BUSY_BYTES_PER_TICK = 4 << 20;

  private static final int TIMES_LONGER_WHEN_BUSY = 4;

  private static final int MOST_UNSAVED_SHARES = 2;

  /** Cuts this far apart delay no call twice: journal/checkpoints-in-rounds.md. */
  private static final long CUT_GAP_MILLIS = 25;

  /** Spans the pause between one snapshot and the next. */
  private static final long BULK_GAP_MILLIS = 300;

  private final StorageSettings settings;
  private final Loop worker;
  private final LoopLog log;
  private final LogBuffer buffer;
  private final SpillingPages database;
  private final Groups groups;
  private final Reclaimer reclaimer;
  private final Room room;
  private final ColdFiles coldFiles;
  private final ColdWriter coldWriter;

  private final AtomicBoolean requested = new AtomicBoolean();
  private final AtomicLong unsavedPageBytes = new AtomicLong();
  private volatile long savingPageBytes;
  private volatile long awaitedAddress;
  private volatile boolean changed;
  private volatile boolean awaited;
  private volatile boolean bulkCame;
  private volatile long bulkUntilMillis = Long.MIN_VALUE;
  private volatile long dueAtSyncedBytes;
  private final ClusterVersion version;
  private volatile CheckpointHead head;

  private List<Runnable> waiters = new ArrayList<>();

  /** What unflushed rounds have counted, by group. The reclaimer may not know it yet. */
  private final Map<Integer, Long2LongMap> unflushedLiveBytes = new TreeMap<>();

  private final List<Long> unflushedColdWrites = new ArrayList<>();
  private boolean owesFlush;
  private boolean running;
  private long lastStartMillis;
  private long lastFinishMillis;
  private long busyGapMillis;
  private long syncedBytesAtTick;
  private int heldRounds;

  /** A group may apply records after its cut without telling us, so activity ends with one more. */
  private boolean oneMoreOwed = true;

  Checkpointer(
      StorageSettings settings,
      LoopLog log,
      LogBuffer buffer,
      Recovered recovered,
      Groups groups,
      Reclaimer reclaimer,
      ColdFiles coldFiles,
      ColdWriter coldWriter,
      Room room) {
    this.coldFiles = coldFiles;
    this.coldWriter = coldWriter;
    this.room = room;
    this.settings = settings;
    this.worker = log.loop();
    this.log = log;
    this.buffer = buffer;
    this.database = recovered.pages();
    this.head = recovered.head();
    this.version = recovered.version();
    this.groups = groups;
    this.reclaimer = reclaimer;
    this.dueAtSyncedBytes = settings.checkpointBytes();
    this.busyGapMillis = settings.checkpointMillis() * TIMES_LONGER_WHEN_BUSY;
    this.lastStartMillis = worker.nowMillis();
    this.lastFinishMillis = lastStartMillis;
    database.allocateFiles(settings.spillBytes());
  }

  /** Safe for any thread. */
  void noteChange(int pageBytes) {
    if (!changed) changed = true;
    if (pageBytes > 0 && unsavedPageBytes.addAndGet(pageBytes) > settings.unsavedPageBytes() / 2)
      bringForward();
  }

  /** See {@link GroupStorage#noteBulkPages}. Safe for any thread. */
  void noteBulk(long nowMillis) {
    bulkCame = true;
    bulkUntilMillis = nowMillis + BULK_GAP_MILLIS;
  }

  /** Safe for any thread. */
  boolean isBulkComing(long nowMillis) {
    return nowMillis < bulkUntilMillis;
  }

  /** Whether changed pages take more of the heap than their share. Safe for any thread. */
  boolean isBehind() {
    return unsavedPageBytes.get() + savingPageBytes > settings.unsavedPageBytes();
  }

  /**
   * Whether the log must wait, since checkpoints have fallen so far behind that changed pages would
   * fill the heap. The node then counts as one whose disk stalls. Safe for any thread.
   */
  boolean holdsLogBack() {
    return unsavedPageBytes.get() / MOST_UNSAVED_SHARES > settings.unsavedPageBytes()
        && buffer.syncedAddress() >= awaitedAddress;
  }

  /** Safe for any thread. */
  void noteSync() {
    if (buffer.syncedBytes() >= dueAtSyncedBytes) bringForward();
  }

  /** Has a checkpoint taken as soon as can be. Safe for any thread. */
  void request() {
    awaited = true;
    bringForward();
  }

  private void bringForward() {
    if (!requested.get() && requested.compareAndSet(false, true))
      worker.execute(this::startIfRequested);
  }

  /** Takes a checkpoint even if nothing has changed, then runs the task. Only on the worker. */
  void force(Runnable done) {
    waiters.add(done);
    request();
  }

  /** Only on the worker. */
  void tick(boolean shortOfRoom) {
    database.allocateFiles(settings.spillBytes());
    boolean busy = buffer.syncedBytes() - syncedBytesAtTick >= BUSY_BYTES_PER_TICK;
    syncedBytesAtTick = buffer.syncedBytes();
    long gapMillis = busy ? busyGapMillis : settings.checkpointMillis();
    boolean due = shortOfRoom || worker.nowMillis() - lastStartMillis >= gapMillis;
    if (due && !running && (changed || oneMoreOwed)) start(/* onlyUnloads= */ false);
  }

  long number() {
    return head.number();
  }

  private void startIfRequested() {
    if (!running && requested.get()) start(bulkCame && !isWholeRoundDue());
  }

  private void start(boolean onlyUnloads) {
    running = true;
    bulkCame = false;
    // The other half is for the flush, so that it ends before the next checkpoint is due.
    long spreadMillis = awaited || onlyUnloads ? 0 : (worker.nowMillis() - lastStartMillis) / 2;
    if (!onlyUnloads) scheduleNext();
    savingPageBytes = unsavedPageBytes.getAndSet(0);
    requested.set(false);
    oneMoreOwed = changed || onlyUnloads;
    changed = false;
    var round = new Round(waiters, spreadMillis, onlyUnloads);
    waiters = new ArrayList<>();
    round.cutNext();
  }

  private boolean isWholeRoundDue() {
    return awaited
        || room.isShort()
        || buffer.syncedBytes() >= dueAtSyncedBytes
        || worker.nowMillis() - lastFinishMillis >= settings.checkpointMillis();
  }

  private void awaitLog(long endAddress, Runnable task) {
    awaitedAddress = endAddress;
    log.syncWaits.add(endAddress, task);
  }

  private void scheduleNext() {
    awaited = false;
    lastStartMillis = worker.nowMillis();
    // Replicas write the same bytes, and would otherwise all flush at the same moment.
    double jitter = worker.random().nextDouble(0.75, 1.25);
    dueAtSyncedBytes = buffer.syncedBytes() + (long) (jitter * settings.checkpointBytes());
    busyGapMillis = (long) (jitter * settings.checkpointMillis() * TIMES_LONGER_WHEN_BUSY);
  }

  /** One checkpoint. It passes from loop to loop, and is on one at a time. */
  private final class Round {
    /** Read before the census, so every record below it belongs to a group that is counted. */
    private final long syncedAtStart = buffer.syncedAddress();

    private final Groups.Census census = groups.census();
    private final List<GroupCut> cuts = new ArrayList<>();
    private final List<Runnable> forcedBy;
    private final long gapMillis;
    private final boolean onlyUnloads;

    Round(List<Runnable> forcedBy, long spreadMillis, boolean onlyUnloads) {
      this.forcedBy = forcedBy;
      this.onlyUnloads = onlyUnloads;
      gapMillis = Math.min(CUT_GAP_MILLIS, spreadMillis / Math.max(1, census.attached().size()));
    }

    void cutNext() {
      if (cuts.size() == census.attached().size()) {
        worker.execute(() -> awaitLog(buffer.end(), this::syncColdFiles));
        return;
      }
      var group = census.attached().get(cuts.size());
      if (isUrgent()) group.loop().execute(() -> cut(group));
      else group.loop().execute(() -> group.loop().inBackground(() -> cut(group)));
    }

    private void cut(Group group) {
      var cut = group.cut();
      cuts.add(cut);
      if (cut.row() == null || isUrgent()) cutNext();
      else group.loop().schedule(gapMillis, this::cutNext);
    }

    private boolean isUrgent() {
      return gapMillis == 0 || requested.get() || room.isShort();
    }

    private void syncColdFiles() {
      if (cuts.stream().allMatch(cut -> cut.coldWrites().isEmpty())) write();
      else coldWriter.sync(worker, this::write);
    }

    private void write() {
      boolean held = census.othersAwaitReplay() || cuts.stream().anyMatch(GroupCut::awaitsReplay);
      if (held && ++heldRounds == HELD_ROUNDS_BEFORE_WARNING) {
        LOG.warn("No log can be freed: a stored group has been neither replayed nor dropped");
      }
      long logStart = held ? head.logStart() : syncedAtStart;
      var batch = FluentIterable.from(cuts).transformAndConcat(cut -> cut.toBatch(coldFiles));
      boolean passesSegment = Addresses.segment(logStart) > Addresses.segment(head.logStart());
      if (batch.isEmpty() && !passesSegment && forcedBy.isEmpty() && !owesFlush) {
        finish();
        return;
      }
      long synced = Math.max(head.syncedAddress(), buffer.syncedAddress());
      var next = new CheckpointHead(version.active(), head.number() + 1, logStart, synced);
      room.insist(
          worker,
          () -> database.write(batch.append(next.toChange())),
          () -> worker.execute(() -> written(next)));
    }

    private void written(CheckpointHead next) {
      boolean isAwaited =
          !forcedBy.isEmpty() || cuts.stream().anyMatch(cut -> !cut.waiters().isEmpty());
      if (onlyUnloads && !isAwaited) {
        head = next;
        owesFlush = true;
        database.forgetBatches();
        releaseCuts();
        end();
      } else {
        room.insist(worker, this::flush, () -> flushed(next));
      }
    }

    /** A database that has run out of room takes no writes until much more is free. */
    private void flush() {
      try {
        room.require(settings.smallSegmentBytes() / 2);
        database.flush();
      } catch (NoSpaceException e) {
        if (!database.spill()) throw e;
      }
    }

    private void flushed(CheckpointHead next) {
      head = next;
      owesFlush = false;
      awaitLog(log.append(new Note.Checkpointed(next.number())), this::finish);
    }

    private void finish() {
      lastFinishMillis = worker.nowMillis();
      releaseCuts();
      reclaimer.settle(unflushedColdWrites);
      unflushedColdWrites.clear();
      reclaimer.checkpointed(head.logStart(), unflushedLiveBytes);
      unflushedLiveBytes.clear();
      forcedBy.forEach(Runnable::run);
      end();
    }

    private void releaseCuts() {
      for (var cut : cuts) {
        cut.group().loop().execute(() -> cut.group().cutIsWritten(cut));
        unflushedLiveBytes
            .computeIfAbsent(cut.group().id(), _ -> new Long2LongOpenHashMap())
            .putAll(cut.liveBytes());
        unflushedColdWrites.addAll(cut.coldWrites());
      }
      savingPageBytes = 0;
    }

    private void end() {
      running = false;
      startIfRequested();
    }
  }
}
