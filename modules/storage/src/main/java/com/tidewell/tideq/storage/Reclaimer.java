package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees dead segments, and has the survivors of mostly dead or damaged ones copied out. It knows
 * only what durable checkpoints say, so a segment outlives the checkpoint that switches to the
 * copies. It runs on the housekeeping worker.
 */
final class Reclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
  private static final double SPARSE_SHARE = 0.25;
  private static final double SPARSE_SHARE_WHEN_SHORT = 0.8;

  /** An evacuation that has not reported back by then is not waited for. Its group may be gone. */
  private static final long PATIENCE_MILLIS = 60_000;

  private record Sparse(long segment, long liveBytes, long deadBytes) {}

  private record Move(Group group, long segment) {}

  private final StorageSettings settings;
  private final Loop worker;
  private final LogBuffer buffer;
  private final Segments segments;
  private final Groups groups;
  private final Room room;

  /** By segment, then by group. Zeros are left out. */
  private final Map<Long, Int2LongMap> liveBytes = new HashMap<>();

  /** Evacuated however full they are, since that is what repairs their bodies from peers. */
  private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();

  private final Long2LongMap lastTriedMillis = new Long2LongOpenHashMap();
  private final AtomicLong totalLiveBytes = new AtomicLong();
  private final LongAdder freedSegments = new LongAdder();
  private final LongAdder evacuatedBytes = new LongAdder();

  /** Zero until this run's first checkpoint, by when the groups have said what they would keep. */
  private long firstUncoveredSegment;

  private long nextEvacuationMillis = Long.MIN_VALUE;
  private long lastSyncedBytes;
  private long lastBusyMillis;

  /** A node whose limit has been lowered below what it holds can get under it only by copying. */
  private boolean mayPassLimit;

  Reclaimer(
      StorageSettings settings,
      Loop worker,
      LogBuffer buffer,
      Segments segments,
      Groups groups,
      Room room) {
    this.settings = settings;
    this.worker = worker;
    this.buffer = buffer;
    this.segments = segments;
    this.groups = groups;
    this.room = room;
    this.lastBusyMillis = worker.nowMillis();
    mayPassLimit = room.isExhausted();
  }

  void count(int group, Long2LongMap bytesBySegment) {
    for (var entry : bytesBySegment.long2LongEntrySet()) {
      long bytes = entry.getLongValue();
      var byGroup = liveBytes.computeIfAbsent(entry.getLongKey(), _ -> new Int2LongArrayMap());
      totalLiveBytes.addAndGet(
          bytes - (bytes == 0 ? byGroup.remove(group) : byGroup.put(group, bytes)));
      if (byGroup.isEmpty()) liveBytes.remove(entry.getLongKey());
    }
  }

  /** Looks at the segments that hold survivors. Otherwise only the slow scrub would find a loss. */
  void findDamage(LongPredicate isDamaged) {
    for (long segment : liveBytes.keySet()) {
      if (isDamaged.test(segment)) damaged.add(segment);
    }
    if (!damaged.isEmpty())
      LOG.warn(
          "{} log segments are missing or cut short, and will be repaired from peers",
          damaged.size());
  }

  /** Safe for any thread. A segment that has merely been freed is forgotten again. */
  void noteDamage(long segment) {
    damaged.add(segment);
  }

  int damagedSegments() {
    return damaged.size();
  }

  void checkpointed(long logStart, Map<Integer, Long2LongMap> changedByGroup) {
    changedByGroup.forEach(this::count);
    firstUncoveredSegment = Addresses.segment(logStart);
    freeDead();
  }

  void tick() {
    freeDead();
    if (worker.nowMillis() >= nextEvacuationMillis) startEvacuation();
  }

  long liveBytes() {
    return totalLiveBytes.get();
  }

  long freedSegments() {
    return freedSegments.sum();
  }

  long evacuatedBytes() {
    return evacuatedBytes.sum();
  }

  private void freeDead() {
    for (var segment : unwanted()) {
      if (liveBytes.containsKey(segment.number())) continue;
      segments.free(segment);
      lastTriedMillis.remove(segment.number());
      freedSegments.increment();
    }
    damaged.removeIf(segment -> segment < firstUncoveredSegment && !liveBytes.containsKey(segment));
    segments.trimSpares(spareBytesWanted());
    segments.stock();
    room.measure();
  }

  /** The segments that only retained records keep alive, oldest first. */
  private List<Segments.Segment> unwanted() {
    long firstKept = room.isShort() ? Long.MAX_VALUE : Addresses.segment(groups.keepFrom());
    long firstPinned = room.isShort() ? Long.MAX_VALUE : Addresses.segment(groups.pinFrom());
    var unwanted = new ArrayList<Segments.Segment>();
    long newerBytes = 0;
    for (var segment : segments.newestFirst()) {
      boolean kept =
          (segment.number() >= firstKept && newerBytes < settings.keepBytes())
              || (segment.number() >= firstPinned && newerBytes < settings.pinBytes());
      if (!kept && segment.number() < firstUncoveredSegment) unwanted.add(segment);
      newerBytes += segment.bytes();
    }
    return unwanted.reversed();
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

  /**
   * Takes damaged segments and then those that free most, up to one segment's worth of survivors a
   * tick.
   */
  private void startEvacuation() {
    mayPassLimit &= room.isFull();
    var moves = new ArrayDeque<Move>();
    var mending = nextToMend();
    long takenBytes = 0;
    for (var sparse : mending != null ? List.of(mending) : sparseSegments()) {
      long roomBytes = roomFor(sparse) / 2;
      // The first may be larger than today's segments.
      long budgetBytes = takenBytes == 0 ? roomBytes : Math.min(settings.segmentBytes(), roomBytes);
      if (mending == null && takenBytes + sparse.liveBytes > budgetBytes) continue;
      takenBytes += sparse.liveBytes;
      lastTriedMillis.put(sparse.segment, worker.nowMillis());
      for (var owner : owners(sparse.segment).int2LongEntrySet()) {
        var group = groups.attached(owner.getIntKey());
        if (group == null) continue;
        moves.add(new Move(group, sparse.segment));
        evacuatedBytes.add(owner.getLongValue());
      }
    }
    evacuateNext(moves);
  }

  /** The reserve suits today's segments. One from before a limit was lowered may never fit it. */
  private long roomFor(Sparse sparse) {
    boolean isOversized = sparse.liveBytes + sparse.deadBytes > settings.segmentBytes();
    return mayPassLimit || (isOversized && room.isShort())
        ? room.deviceBytes()
        : room.bytesForCopies();
  }

  private @Nullable Sparse nextToMend() {
    long oldMillis = worker.nowMillis() - settings.evacuateAfterMillis();
    for (long segment : damaged.headSet(firstUncoveredSegment)) {
      long live = liveBytes(segment);
      if (live <= room.bytes() / 2 && !wasTriedSince(segment, oldMillis))
        return new Sparse(segment, live, 0);
    }
    return null;
  }

  private boolean wasTriedSince(long segment, long millis) {
    return lastTriedMillis.getOrDefault(segment, millis) > millis;
  }

  private long liveBytes(long segment) {
    return owners(segment).values().longStream().sum();
  }

  private List<Sparse> sparseSegments() {
    boolean pressed = room.isShort();
    double share = pressed ? SPARSE_SHARE_WHEN_SHORT : SPARSE_SHARE;
    long oldMillis = worker.nowMillis() - settings.evacuateAfterMillis();
    var sparse = new ArrayList<Sparse>();
    for (var segment : unwanted()) {
      if (!pressed && segment.sinceMillis() > oldMillis) continue;
      if (wasTriedSince(segment.number(), oldMillis)) continue;
      long live = liveBytes(segment.number());
      if (live > 0 && live <= share * segment.bytes())
        sparse.add(new Sparse(segment.number(), live, segment.bytes() - live));
    }
    // Segments differ in size, and the small ones that copies have just filled must not starve
    // others.
    sparse.sort(Comparator.comparingLong(Sparse::deadBytes).reversed());
    return sparse;
  }

  private Int2LongMap owners(long segment) {
    return liveBytes.getOrDefault(segment, Int2LongMaps.EMPTY_MAP);
  }

  private void evacuateNext(ArrayDeque<Move> moves) {
    var move = moves.poll();
    nextEvacuationMillis = worker.nowMillis() + (move == null ? 0 : PATIENCE_MILLIS);
    if (move == null) return;
    Runnable done = () -> worker.execute(() -> evacuateNext(moves));
    move.group.loop().execute(() -> move.group.evacuate(move.segment, done));
  }
}
