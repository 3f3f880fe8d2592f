package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** A node's storage on a {@link Disk}. It has no orderly shutdown: every start is a recovery. */
public final class NodeStorage implements Storage, AutoCloseable {
  private final Disk disk;
  private final StorageSettings settings;
  private final Loop housekeeper;
  private final long logId;
  private final ClusterVersion version;
  private final LogBuffer buffer;
  private final AheadCache ahead;
  private final Segments segments;
  private final ColdFiles coldFiles;
  private final LogWriter writer;
  private final Groups groups;
  private final Ballast ballast;
  private final SetAside setAside;
  private final Room room;
  private final Reclaimer reclaimer;
  private final Compactor compactor;
  private final Checkpointer checkpointer;
  private final PageScrubber scrubber;
  private final Group.Shared shared;
  private final Map<Loop, LoopLog> loopLogs = new ConcurrentHashMap<>();
  private volatile Condition condition;

  private NodeStorage(
      Disk disk,
      StorageSettings settings,
      LongSupplier maxBytes,
      Loop housekeeper,
      Ballast ballast,
      Recovered recovered) {
    this.ballast = ballast;
    this.disk = disk;
    this.settings = settings;
    this.housekeeper = housekeeper;
    logId = recovered.identity().logId();
    version = recovered.version();
    condition = recovered.identity().condition();
    buffer = new LogBuffer(disk, settings, housekeeper, recovered);
    ahead = new AheadCache(disk, settings);
    segments = new Segments(disk, settings, housekeeper);
    if (condition == Condition.DAMAGED) segments.noteDamage();
    segments.stock();
    coldFiles = new ColdFiles(disk, settings, housekeeper, recovered.groups().values());
    setAside = new SetAside(disk);
    room =
        new Room(
            settings, maxBytes, buffer, segments, coldFiles, recovered.pages(), ballast, setAside);
    var coldWriter = new ColdWriter(disk, logId, coldFiles, room, settings);
    writer = new LogWriter(disk, buffer, segments, room, settings);
    groups = new Groups(recovered.groups());

    reclaimer = new Reclaimer(settings, housekeeper, buffer, segments, coldFiles, groups, room);
    recovered.groups().forEach((id, saved) -> reclaimer.count(id, saved.liveBytes));
    reclaimer.findDamage(
        n -> !(Addresses.isCold(n) ? coldFiles.isWhole(n) : segments.isWhole(n, logId)));
    checkpointer =
        new Checkpointer(
            settings,
            loopLog(housekeeper),
            buffer,
            recovered,
            groups,
            reclaimer,
            coldFiles,
            coldWriter,
            room);
    writer.afterEachSync(checkpointer::noteSync);
    writer.waitWhile(checkpointer::holdsLogBack);
    scrubber = new PageScrubber(recovered.pages());
    var coldReads = new ColdReads(disk, logId, buffer, ahead, settings, reclaimer::noteFailedRead);
    shared =
        new Group.Shared(
            settings,
            version,
            buffer,
            coldWriter,
            coldReads,
            recovered.pages(),
            checkpointer,
            reclaimer,
            room,
            new GroupStorage.Stop(
                recovered.stoppedWallMillis(),
                disk.mark().sharedTimeAt(recovered.stoppedWallMillis())));

    compactor = new Compactor(shared, housekeeper, reclaimer, coldFiles, groups);
  }

  /**
   * Prepares an empty disk for a founder of a new cluster, and leaves the disk open. A disk that is
   * opened without this reports {@code EMPTY}, since it may have been wiped.
   *
   * @throws IllegalStateException if the disk holds anything
   */
  public static void format(Disk disk) {
    format(disk, ClusterVersion.CURRENT);
  }

  /** The same, for a node whose cluster may not have that version yet. */
  public static void format(Disk disk, int version) {
    Recovery.format(disk, version, disk.newWorker("format").random());
    disk.mark().noteFormatted();
  }

  /** For a node that has never run. A format that was interrupted is begun again. */
  public static void formatUnlessDone(Disk disk) {
    if (!Recovery.isUnformatted(disk)) return;
    disk.deletePages();
    format(disk);
  }

  /** Whether it holds no data, and so can be formatted. */
  public static boolean isBlank(Disk disk) {
    return Recovery.isBlank(disk);
  }

  /**
   * Recovers whatever the disk holds, and takes the disk over.
   *
   * @throws IllegalStateException if it was written in a newer format
   */
  public static NodeStorage open(Disk disk, StorageSettings settings) {
    return open(disk, settings, FailedReads.STOP_THE_START);
  }

  public static NodeStorage open(Disk disk, StorageSettings settings, FailedReads failedReads) {
    var housekeeper = disk.newWorker("housekeeper");
    var fitted = settings.withMaxDiskBytes(disk.totalBytes());
    var ballast = new Ballast(disk, fitted);
    // Recovery writes too.
    ballast.releaseIfNeeded();
    var recovered = Recovery.recover(disk, fitted, failedReads, housekeeper.random());
    // The device may be enlarged while the node runs.
    LongSupplier maxBytes =
        () -> Math.clamp(disk.totalBytes(), fitted.maxDiskBytes(), settings.maxDiskBytes());
    var storage = new NodeStorage(disk, fitted, maxBytes, housekeeper, ballast, recovered);
    housekeeper.execute(storage::tick);
    return storage;
  }

  @Override
  public Condition condition() {
    return condition;
  }

  @Override
  public Mark mark() {
    return disk.mark();
  }

  /** The checkpoint comes first: it and its note leave any damaged stretch of the log behind. */
  @Override
  public void acknowledgeCondition(Runnable done) {
    Runnable save =
        () ->
            room.insist(
                housekeeper,
                () ->
                    condition =
                        Identity.save(disk, version.active(), logId, Condition.SOUND).condition(),
                done);
    housekeeper.execute(condition == Condition.SOUND ? done : () -> checkpointer.force(save));
  }

  @Override
  public ClusterVersion version() {
    return version;
  }

  @Override
  public void raiseVersion(int to, Runnable done) {
    Runnable raise =
        () -> {
          if (version.atLeast(to)) return;
          Identity.save(disk, to, logId, condition);
          version.raiseTo(to);
        };
    housekeeper.execute(() -> room.insist(housekeeper, raise, done));
  }

  @Override
  public List<Integer> groups() {
    return groups.withData();
  }

  @Override
  public GroupStorage attach(int group, Loop loop) {
    return groups.attach(group, shared, loopLog(loop));
  }

  @Override
  public long syncedAddress() {
    return buffer.syncedAddress();
  }

  @Override
  public long lastSyncMillis() {
    return buffer.lastSyncMillis();
  }

  @Override
  public long stalledMillis() {
    return buffer.stalledMillis();
  }

  @Override
  public long roomBytes() {
    return Math.max(0, room.bytes());
  }

  @Override
  public long roomForMovesBytes() {
    return room.untroubledBytes(compactor.reclaimableBytes());
  }

  @Override
  public boolean isExhausted() {
    return room.isExhausted();
  }

  @Override
  public long logBytes() {
    return room.logBytes();
  }

  @Override
  public boolean hasSetAside() {
    return setAside.bytes() > 0;
  }

  @Override
  public void discardSetAsideIfShort() {
    housekeeper.execute(() ->
        setAside.discardWhile(() -> {
          room.measure();
          return room.isNearlyShort();
        }));
  }

  public StorageStats stats() {
    return new StorageStats(
        buffer.syncedBytes(),
        writer.syncs(),
        buffer.unsyncedBytes(),
        buffer.stalledMillis(),
        segments.count(),
        segments.usedBytes(buffer.syncedAddress()) + coldFiles.usedBytes(),
        reclaimer.liveBytes(),
        segments.spareBytes(),
        room.pagesBytes(),
        roomBytes(),
        room.isShort(),
        room.isFull(),
        checkpointer.number(),
        shared.coldReads().reads(),
        shared.coldReads().failures(),
        reclaimer.freedSegments(),
        compactor.evacuatedBytes(),
        reclaimer.damagedSegments(),
        new StorageStats.Cold(
            coldFiles.count(),
            coldFiles.usedBytes(),
            compactor.overdueBytes(),
            compactor.overdueMillis()),
        room.expected(),
        room.fills());
  }

  /** Far cheaper than all the {@link #stats}. */
  public long unsyncedBytes() {
    return buffer.unsyncedBytes();
  }

  /**
   * Runs the task once a checkpoint that begins after this call is durable, and its pages have left
   * the heap.
   */
  public void checkpoint(Runnable done) {
    housekeeper.execute(
        () -> checkpointer.force(() -> afterATaskOnEach(List.copyOf(loopLogs.keySet()), done)));
  }

  /** Closes the disk. Stop the groups' loops first. What is not yet synced may be lost. */
  @Override
  public void close() {
    disk.close();
    writer.closeFile();
  }

  private LoopLog loopLog(Loop loop) {
    return loopLogs.computeIfAbsent(
        loop,
        _ -> {
          var log = new LoopLog(loop, logId, buffer, ahead, writer);
          writer.afterEachSync(log.syncWaits::wakeLoopIfDue);
          return log;
        });
  }

  /** Each group lets go of its pages in a task on its own loop, and the housekeeper is one too. */
  private static void afterATaskOnEach(List<Loop> loops, Runnable done) {
    var left = new AtomicInteger(loops.size());
    for (var loop : loops) {
      loop.execute(() -> {
        if (left.decrementAndGet() == 0) done.run();
      });
    }
  }

  private void tick() {
    ballast.restore();
    if (hasSetAside() && room.isShort()) setAside.measure();
    reclaimer.freeDead();
    compactor.tick();
    checkpointer.tick(room.isShort());
    scrubber.tick();
    housekeeper.schedule(settings.tickMillis(), this::tick);
  }
}
