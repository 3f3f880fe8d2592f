package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees dead segments and cold files. It knows only what durable checkpoints say, so a file
 * outlives the checkpoint that switches to the copies of its survivors, which the {@link Compactor}
 * has had made. It runs on the housekeeping worker.
 */
final class Reclaimer {
  /** A file with more live bytes than this is not worth copying for its room. */
  static final double MOST_LIVE_SHARE = 0.8;

  /** The same while tenants are refused. A byte that is freed then costs up to 32 of copies. */
  static final double MOST_LIVE_SHARE_WHEN_PRESSED = 0.97;

  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);

  /** A cold file counts as lying still while its live share stays within one of these. */
  private static final int BANDS = 16;

  private record Thin(long band, long sinceMillis) {}

  private final StorageSettings settings;
  private final Loop worker;
  private final LogBuffer buffer;
  private final Segments segments;
  private final ColdFiles coldFiles;
  private final Groups groups;
  private final Room room;

  /** By segment, then by group. Zeros are left out. */
  private final Map<Long, Int2LongMap> liveBytes = new HashMap<>();

  /** Those that may be worth copying or freeing. No tick looks at the others, which are many. */
  private final Map<Long, Thin> thinColdFiles = new TreeMap<>();

  /** Evacuated however full they are, since that is what repairs their bodies from peers. */
  private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();

  private final AtomicLong totalLiveBytes = new AtomicLong();
  private final LongAdder freedSegments = new LongAdder();

  /** Zero until this run's first checkpoint, by when the groups have said what they would keep. */
  private long firstUncoveredSegment;

  /** The log has no hole from here on. A claim that begins earlier would help no peer. */
  private long firstUnbrokenSegment;

  private long lastSyncedBytes;
  private long lastBusyMillis;

  Reclaimer(
      StorageSettings settings,
      Loop worker,
      LogBuffer buffer,
      Segments segments,
      ColdFiles coldFiles,
      Groups groups,
      Room room) {
    this.settings = settings;
    this.worker = worker;
    this.buffer = buffer;
    this.segments = segments;
    this.coldFiles = coldFiles;
    this.groups = groups;
    this.room = room;
    this.lastBusyMillis = worker.nowMillis();
    coldFiles.numbers().forEach(this::review);
  }

  void count(int group, Long2LongMap bytesBySegment) {
    for (var entry : bytesBySegment.long2LongEntrySet()) {
      long bytes = entry.getLongValue();
      var byGroup = liveBytes.computeIfAbsent(entry.getLongKey(), _ -> new Int2LongArrayMap());
      totalLiveBytes.addAndGet(
          bytes - (bytes == 0 ? byGroup.remove(group) : byGroup.put(group, bytes)));
      if (byGroup.isEmpty()) liveBytes.remove(entry.getLongKey());
      if (Addresses.isCold(entry.getLongKey())) review(entry.getLongKey());
    }
  }

  /** Takes the file of each write to a cold file that a durable checkpoint has passed. */
  void settle(List<Long> coldWrites) {
    for (long file : coldWrites) {
      coldFiles.settleOneWrite(file);
      review(file);
    }
  }

  /** Looks at the segments that hold survivors. Otherwise only the slow scrub would find a loss. */
  void findDamage(LongPredicate isDamaged) {
    for (long segment : liveBytes.keySet()) {
      if (isDamaged.test(segment)) damaged.add(segment);
    }
    if (!damaged.isEmpty())
      LOG.warn(
          "{} log segments are missing, cut short or cannot be opened, and will be repaired from peers",
          damaged.size());
  }

  /** Safe for any thread. Peers ask for log that has been freed, which is no damage. */
  void noteFailedRead(long segment) {
    if (Addresses.isCold(segment) ? coldFiles.isInUse(segment) : segments.isInUse(segment))
      damaged.add(segment);
  }

  /** Safe for any thread. */
  List<Long> damagedAmong(LongPredicate wanted) {
    return damaged.isEmpty() ? List.of() : damaged.stream().filter(wanted::test).toList();
  }

  int damagedSegments() {
    return damaged.size();
  }

  /** Those whose counts a checkpoint has settled. */
  List<Long> damagedAndCovered() {
    return damaged.stream().filter(this::isCovered).toList();
  }

  void checkpointed(long logStart, Map<Integer, Long2LongMap> changedByGroup) {
    changedByGroup.forEach(this::count);
    firstUncoveredSegment = Addresses.segment(logStart);
    freeDead();
  }

  long liveBytes() {
    return totalLiveBytes.get();
  }

  long liveBytes(long segment) {
    return owners(segment).values().longStream().sum();
  }

  Int2LongMap owners(long segment) {
    return liveBytes.getOrDefault(segment, Int2LongMaps.EMPTY_MAP);
  }

  long freedSegments() {
    return freedSegments.sum();
  }

  void freeDead() {
    for (var segment : unwanted()) {
      if (liveBytes.containsKey(segment.number())) continue;
      segments.free(segment);
      firstUnbrokenSegment = Math.max(firstUnbrokenSegment, segment.number() + 1);
      freedSegments.increment();
    }
    for (var file : thinColdFiles()) {
      if (liveBytes.containsKey(file.number()) || !coldFiles.free(file.number())) continue;
      thinColdFiles.remove(file.number());
      freedSegments.increment();
    }
    damaged.removeIf(segment -> isCovered(segment) && !liveBytes.containsKey(segment));
    segments.trimSpares(spareBytesWanted());
    segments.stock();
    room.measure();
  }

  /**
   * The segments that only retained records keep alive, oldest first. Unless they claim it, peers
   * are kept no more log than leaves room to copy its survivors.
   */
  List<Segments.Segment> unwanted() {
    long firstKept = Addresses.segment(groups.keepFrom());
    long firstPinned = Addresses.segment(groups.pinFrom());
    long firstClaimed = firstClaimedSegment();
    long spareBytes = room.comfortableBytes();
    var unwanted = new ArrayList<Segments.Segment>();
    long newerBytes = 0;
    for (var segment : segments.newestFirst()) {
      boolean kept =
          (segment.number() >= firstKept && newerBytes < settings.keepBytes())
              || (segment.number() >= firstPinned && newerBytes < settings.pinBytes());
      if (kept) spareBytes -= liveBytes(segment.number());
      boolean claimed = segment.number() >= firstClaimed && newerBytes < settings.pinBytes();
      if (!claimed && (!kept || spareBytes < 0) && segment.number() < firstUncoveredSegment)
        unwanted.add(segment);
      newerBytes += segment.bytes();
    }
    return unwanted.reversed();
  }

  /** Whether some segments stay only for a peer that catches up. */
  boolean holdsClaimedLog() {
    return firstClaimedSegment() < firstUncoveredSegment;
  }

  private long firstClaimedSegment() {
    if (!room.bearsClaims()) return Long.MAX_VALUE;
    return Addresses.segment(groups.claimFrom(Addresses.start(firstUnbrokenSegment)));
  }

  /** Oldest first, each with the time since when it has lain still. */
  List<Segments.Segment> thinColdFiles() {
    var files = new ArrayList<Segments.Segment>();
    thinColdFiles.forEach((number, thin) -> {
      if (isCovered(number))
        files.add(new Segments.Segment(number, coldFiles.bytes(number), thin.sinceMillis));
    });
    return files;
  }

  private boolean isCovered(long segment) {
    if (!Addresses.isCold(segment)) return segment < firstUncoveredSegment;
    return firstUncoveredSegment > 0 && coldFiles.isSettled(segment);
  }

  private void review(long coldFile) {
    double share = (double) liveBytes(coldFile) / Math.max(1, coldFiles.bytes(coldFile));
    long band = (long) (share * BANDS);
    var before = thinColdFiles.get(coldFile);
    if (share > MOST_LIVE_SHARE_WHEN_PRESSED) thinColdFiles.remove(coldFile);
    else if (before == null || before.band != band)
      thinColdFiles.put(coldFile, new Thin(band, worker.nowMillis()));
  }

  /** Enough to last from one checkpoint to the next under load, and only the reserve otherwise. */
  private long spareBytesWanted() {
    if (buffer.syncedBytes() - lastSyncedBytes >= settings.segmentBytes()) {
      lastSyncedBytes = buffer.syncedBytes();
      lastBusyMillis = worker.nowMillis();
    }
    boolean idle = worker.nowMillis() - lastBusyMillis > 2 * settings.checkpointMillis();
    long forLoad = idle || room.isShort() ? 0 : 2 * settings.checkpointBytes();
    return Math.max(forLoad, (long) Reserve.SEGMENTS * settings.segmentBytes());
  }
}
