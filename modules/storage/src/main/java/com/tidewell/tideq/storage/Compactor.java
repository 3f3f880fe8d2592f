package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.GroupStorage.Haste;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Chooses the files whose survivors are copied out, and has their groups do that in turn. A round
 * takes many files at once, since each group sorts only what one round gives it. It runs on the
 * housekeeping worker. See journal/cold-files.md.
 */
final class Compactor {
  /**
   * A segment's survivors are given one wait to die for each of these that they fill. So a short
   * lag of consumers costs no copies, and dead bytes do not stay long.
   */
  private static final int QUARTERS = 4;

  private static final double THIN_SHARE = 0.5;
  private static final double THIN_SHARE_WHEN_HALF_FULL = 0.75;

  /** From here on, to read a whole segment is cheaper than to read its survivors one by one. */
  private static final double READ_WHOLE_SHARE = 0.125;

  /** A round's limits, in segments: its survivors, its files, and those that are read whole. */
  private static final int ROUND_SEGMENTS = 8;

  private static final int ROUND_FILES = 64;
  private static final int ROUND_WHOLE_FILES = 16;

  /** Twice what a node writes at the peak that it is sized for. */
  private static final int SEGMENTS_PER_TICK = 2;

  /** The log is crowded once the bodies in it take this part of the room that is left. */
  private static final int CROWDED_DIVISOR = 4;

  private static final int URGENT_GROUPS_AT_ONCE = 4;

  /** An evacuation that has not reported back by then is not waited for. Its group may be gone. */
  private static final long PATIENCE_MILLIS = 60_000;

  private record Source(long number, long liveBytes, long bytes, long sinceMillis) {
    long deadBytes() {
      return bytes - liveBytes;
    }

    double liveShare() {
      return (double) liveBytes / bytes;
    }

    int liveQuarters() {
      return (int) Math.ceil(liveShare() * QUARTERS);
    }

    boolean isReadWhole() {
      return !Addresses.isCold(number) && liveShare() >= READ_WHOLE_SHARE;
    }
  }

  private final StorageSettings settings;
  private final Loop worker;

  private final Reclaimer reclaimer;
  private final ColdFiles coldFiles;
  private final ColdReads reads;
  private final Groups groups;
  private final Room room;

  /** Those that have been tried lately. */
  private final Long2LongMap triedMillis = new Long2LongOpenHashMap();

  private final LongAdder evacuatedBytes = new LongAdder();
  private volatile long reclaimableBytes;
  private volatile long overdueBytes;
  private volatile double bytesPerMilli;
  private long leastOverdueBytes = Long.MAX_VALUE;

  /** If so, no body is given time to die, and copying is urgent. Later it would find no room. */
  private boolean isCrowded;

  private boolean repacksDenseFiles;

  /** What copies have lately taken of their originals in the log: a third, for tiny bodies. */
  private double copyShare;

  private long busyUntilMillis = Long.MIN_VALUE;
  private long smallRoundDueMillis = Long.MIN_VALUE;

  /** A node whose limit has been lowered below what it holds can get under it only by copying. */
  private boolean mayPassLimit;

  Compactor(Group.Shared node, Loop worker, Reclaimer reclaimer, ColdFiles files, Groups groups) {
    settings = node.settings();

    reads = node.coldReads();
    room = node.room();
    this.worker = worker;
    this.reclaimer = reclaimer;
    this.coldFiles = files;
    this.groups = groups;
    mayPassLimit = room.isExhausted();
    bytesPerMilli = mostBytesPerMilli();
  }

  void tick() {
    var sources = survey();
    if (worker.nowMillis() < busyUntilMillis) return;
    mayPassLimit &= room.isFull();
    triedMillis.values().removeIf(millis -> !isWithin(millis, 1));
    sources.removeIf(source -> triedMillis.containsKey(source.number) || !isDue(source));
    var chosen = nextToMend();
    boolean isToSort = chosen.isEmpty() && sorts();
    if (chosen.isEmpty()) chosen = isToSort ? chooseToSort(sources) : chooseForRoom(sources);
    if (!chosen.isEmpty()) new Round(chosen, isToSort).begin();
  }

  long evacuatedBytes() {
    return evacuatedBytes.sum();
  }

  /** The dead bytes that come back as the disk fills, if not sooner. */
  long reclaimableBytes() {
    return reclaimableBytes;
  }

  /** The live bytes in the log that are old enough for cold files, and for which there is room. */
  long overdueBytes() {
    return overdueBytes;
  }

  /** The time that those take, at the pace of the last large round. */
  long overdueMillis() {
    return (long) (overdueBytes / bytesPerMilli);
  }

  private List<Source> survey() {
    var sources = new ArrayList<Source>();
    long dead = 0;
    long overdue = 0;
    var segments = reclaimer.unwanted();
    long inLog = segments.stream().mapToLong(file -> reclaimer.liveBytes(file.number())).sum();
    isCrowded = inLog * CROWDED_DIVISOR > room.comfortableBytes();
    // Copies in the log would be as dense again, and any may take the room that a claim needs.
    repacksDenseFiles = room.isPressed() && copiesGoCold() && !reclaimer.holdsClaimedLog();
    for (var files : List.of(segments, reclaimer.thinColdFiles())) {
      for (var file : files) {
        long live = reclaimer.liveBytes(file.number());
        if (live == 0) continue;
        var source = new Source(file.number(), live, file.bytes(), file.sinceMillis());
        sources.add(source);
        if (source.liveShare() <= THIN_SHARE_WHEN_HALF_FULL) dead += source.deadBytes();
        if (!Addresses.isCold(source.number) && isOld(source) && isDue(source)) overdue += live;
      }
    }
    reclaimableBytes = dead;
    overdueBytes = overdue;
    leastOverdueBytes = Math.min(leastOverdueBytes, overdueBytes);
    return sources;
  }

  /** Otherwise copies are made only for the room that they free. */
  private boolean sorts() {
    return !room.isShort();
  }

  private boolean isDue(Source source) {
    double share = source.liveShare();
    if (room.isShort())
      return isWorthItsRoom(source)
          || (repacksDenseFiles && share <= Reclaimer.MOST_LIVE_SHARE_WHEN_PRESSED);
    if (!Addresses.isCold(source.number))
      return isOld(source) && (source.liveQuarters() == 1 || sorts());
    if (room.bytes() < room.logBytes()) return share <= THIN_SHARE_WHEN_HALF_FULL;
    // One that is being drained will soon be gone anyway.
    return share <= THIN_SHARE && isOld(source);
  }

  private boolean isWorthItsRoom(Source source) {
    return source.liveShare() <= Reclaimer.MOST_LIVE_SHARE || shrinks(source);
  }

  /** Whether a segment that is too full to copy frees room all the same, or has yet to show it. */
  private boolean shrinks(Source source) {
    return copiesGoCold()
        && !Addresses.isCold(source.number)
        && isOld(source)
        && source.liveShare() * copyShare <= Reclaimer.MOST_LIVE_SHARE;
  }

  private boolean copiesGoCold() {
    return !room.isExhausted();
  }

  private boolean isOld(Source source) {
    if (Addresses.isCold(source.number)) return !isWithin(source.sinceMillis, QUARTERS);
    return isCrowded || !isWithin(source.sinceMillis, source.liveQuarters());
  }

  private boolean isWithin(long sinceMillis, int waits) {
    return worker.nowMillis() - sinceMillis < waits * settings.evacuateAfterMillis();
  }

  private List<Source> nextToMend() {
    for (long number : reclaimer.damagedAndCovered()) {
      long live = reclaimer.liveBytes(number);
      if (live <= room.bytes() / 2 && !triedMillis.containsKey(number))
        return List.of(new Source(number, live, Long.MAX_VALUE, 0));
    }
    return List.of();
  }

  /** Neighbours in time, the emptier ones first. It waits a while for a round to fill. */
  private List<Source> chooseToSort(List<Source> due) {
    due.sort(Comparator.comparingInt(Source::liveQuarters));
    long leftBytes = roundBytes();
    // Until a checkpoint frees the originals, their copies must not make the node short of room.
    long spareBytes = room.comfortableBytes() / 2;
    int wholeFiles = 0;
    var chosen = new ArrayList<Source>();
    for (var source : due) {
      boolean mayWait = (source.liveQuarters() > 1 && !shrinks(source)) || !chosen.isEmpty();
      if (source.liveBytes > (mayWait ? spareBytes : roomFor(source) / 2)) break;
      chosen.add(source);
      leftBytes -= source.liveBytes;
      spareBytes -= source.liveBytes;
      if (source.isReadWhole()) wholeFiles++;
      if (leftBytes <= 0 || chosen.size() == ROUND_FILES || wholeFiles == ROUND_WHOLE_FILES) break;
    }
    boolean isSmall = chosen.size() == due.size() && !isCrowded;
    if (isSmall && worker.nowMillis() < smallRoundDueMillis) chosen.clear();
    if (!chosen.isEmpty())
      smallRoundDueMillis = worker.nowMillis() + settings.evacuateAfterMillis();
    return chosen;
  }

  private long roundBytes() {
    return Math.min((long) ROUND_SEGMENTS * settings.segmentBytes(), room.bytes() / 8);
  }

  /** Those that free most, up to a round's worth of survivors, or else a segment's. */
  private List<Source> chooseForRoom(List<Source> due) {
    // Segments differ in size, and the small ones that copies have just filled must not starve
    // others.
    due.sort(Comparator.comparingLong(Source::deadBytes).reversed());
    var chosen = new ArrayList<Source>();
    long takenBytes = 0;
    long mostBytes = Math.max(settings.segmentBytes(), roundBytes());
    // Dense files free little, so their copies must not take what small tenants still have.
    long mostWithDense =
        Math.min(mostBytes, Math.max(2L * settings.segmentBytes(), room.unreservedBytes() / 4));
    for (var source : due) {
      long roomBytes = roomFor(source) / 2;
      // The first may be larger than today's segments.
      long roundBytes = isWorthItsRoom(source) ? mostBytes : mostWithDense;
      long budgetBytes = takenBytes == 0 ? roomBytes : Math.min(roundBytes, roomBytes);
      if (takenBytes + source.liveBytes > budgetBytes) continue;
      takenBytes += source.liveBytes;
      chosen.add(source);
    }
    return chosen;
  }

  /** The reserve suits today's segments. One from before a limit was lowered may never fit it. */
  private long roomFor(Source source) {
    boolean isOversized = source.bytes > settings.segmentBytes();
    return mayPassLimit || (isOversized && room.isShort())
        ? room.deviceBytes()
        : room.bytesForCopies();
  }

  private Haste hasteOf(boolean isToSort) {
    if (overdueBytes > 0 && isCrowded) return Haste.URGENT;
    return isToSort && !isFallingBehind() && !room.isNearlyShort() ? Haste.YIELDING : Haste.STEADY;
  }

  /** Whether old bodies have piled up by over a round's worth, since they were fewest. */
  private boolean isFallingBehind() {
    return overdueBytes - leastOverdueBytes > (long) ROUND_SEGMENTS * settings.segmentBytes();
  }

  private double mostBytesPerMilli() {
    return (double) SEGMENTS_PER_TICK * settings.segmentBytes() / settings.tickMillis();
  }

  /** One group's part of a round. */
  private static final class Move {
    final List<Long> files = new ArrayList<>();
    long bytes;
  }

  private final class Round {
    private final List<Source> sources;
    private final boolean isToSort;
    private final Haste haste;
    private final TreeMap<Integer, Move> moves = new TreeMap<>();
    private final long startMillis = worker.nowMillis();
    private final long coldBytesBefore = coldFiles.takenBytes();
    private long copiedBytes;
    private int running;

    Round(List<Source> sources, boolean isToSort) {
      this.sources = sources;
      this.isToSort = isToSort;
      haste = hasteOf(isToSort);
    }

    /**
     * Another program may take the room that this round counted on. It frees nothing before its
     * end, and would use up the reserve long before. Safe for any thread.
     */
    private boolean isCalledOff() {
      return isToSort && room.isFull();
    }

    void begin() {
      for (var source : sources) {
        // A copy into its own file would free nothing.
        coldFiles.close(source.number);
        for (var owner : reclaimer.owners(source.number).int2LongEntrySet()) {
          var move = moves.computeIfAbsent(owner.getIntKey(), _ -> new Move());
          move.files.add(source.number);
          move.bytes += owner.getLongValue();
        }
      }
      noteTried();
      busyUntilMillis = worker.nowMillis() + PATIENCE_MILLIS;
      var whole = sources.stream().filter(Source::isReadWhole).limit(ROUND_WHOLE_FILES);
      reads.preload(whole.map(Source::number).toList(), () -> worker.execute(this::start));
    }

    private void start() {
      int atOnce = haste == Haste.URGENT ? URGENT_GROUPS_AT_ONCE : 1;
      running = atOnce;
      for (int i = 0; i < atOnce; i++) next();
    }

    private void next() {
      var entry = moves.pollFirstEntry();
      if (entry == null || isCalledOff()) {
        if (--running == 0) end();
        return;
      }
      busyUntilMillis = worker.nowMillis() + PATIENCE_MILLIS;
      var group = groups.attached(entry.getKey());
      if (group == null) {
        worker.execute(this::next);
        return;
      }
      var move = entry.getValue();
      copiedBytes += move.bytes;
      evacuatedBytes.add(move.bytes);
      group
          .loop()
          .execute(() ->
              group.evacuate(
                  move.files, haste, this::isCalledOff, () -> worker.execute(this::pace)));
    }

    private void pace() {
      long dueMillis = startMillis + (long) (copiedBytes / mostBytesPerMilli());
      if (dueMillis <= worker.nowMillis()) next();
      else worker.schedule(dueMillis - worker.nowMillis(), this::next);
    }

    private void end() {
      reads.preload(List.of(), () -> {});
      if (isCalledOff()) triedMillis.clear();
      else noteTried();
      busyUntilMillis = worker.nowMillis();
      boolean isFromLog = sources.stream().noneMatch(source -> Addresses.isCold(source.number));
      if (isFromLog && copiesGoCold() && copiedBytes > 0)
        copyShare = (double) (coldFiles.takenBytes() - coldBytesBefore) / copiedBytes;
      if (copiedBytes > settings.segmentBytes())
        bytesPerMilli =
            (double) copiedBytes / (worker.nowMillis() - startMillis + settings.tickMillis() / 2);
    }

    private void noteTried() {
      for (var source : sources) triedMillis.put(source.number, worker.nowMillis());
    }
  }
}
