package com.tidewell.tideq.storage;

import com.google.common.collect.Lists;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads records that have left memory. Neighbours in the log share one read of the disk. */
final class ColdReads {
  /** A read that has been asked for. */
  record Request(Location location, Consumer<@Nullable LogRecord> done) {}

  /** A thread, with the memory that only it uses. */
  private static final class Reader {
    final Loop worker;
    final CachedReads cache;
    final AtomicInteger tasks = new AtomicInteger();
    byte[] scratch = NO_SCRATCH;

    Reader(Loop worker, CachedReads cache) {
      this.worker = worker;
      this.cache = cache;
    }
  }

  private static final byte[] NO_SCRATCH = {};

  /** To copy a gap of this size costs about as much as another system call. */
  private static final int MAX_GAP_BYTES = 8 << 10;

  private static final int MAX_RUN_BYTES = GroupStorage.MAX_RUN_BYTES;

  /**
   * A run this long is worth a trip to the disk by itself. Through the page cache it would set off
   * read-ahead of megabytes, mostly of other nodes' shards, for the log's syncs to wait behind.
   */
  private static final int MIN_UNCACHED_RUN_BYTES = 16 << 10;

  /** On a slow disk, many reads must wait side by side and not in a row. */
  private static final int RUNS_PER_TASK = 4;

  private static final int PRELOAD_BYTES = 1 << 20;

  private final Disk disk;
  private final AheadCache ahead;
  private final long logId;
  private final LongConsumer onBadSegment;
  private final List<Reader> readers = new ArrayList<>();
  private final ArrayPool lentArrays;
  private final int scratchBytes;
  private final int segmentBytes;
  private final int blockBytes;

  private final LongAdder reads = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private final Map<Integer, Long> errorsByGroup = new ConcurrentHashMap<>();

  /** Segments that lie in the page cache, and are read through it. */
  private volatile List<Long> preloaded = List.of();

  /** The listener hears of each failed read, on the thread that made it. */
  ColdReads(
      Disk disk,
      long logId,
      LogBuffer buffer,
      AheadCache ahead,
      StorageSettings settings,
      LongConsumer onBadSegment) {
    this.onBadSegment = onBadSegment;
    this.disk = disk;
    this.ahead = ahead;
    this.logId = logId;
    segmentBytes = settings.segmentBytes();
    blockBytes = settings.blockBytes();
    lentArrays = new ArrayPool(settings.spareReadBytes());
    scratchBytes = MAX_RUN_BYTES + 2 * settings.blockBytes();
    for (int i = 0; i < settings.readers(); i++)
      readers.add(
          new Reader(disk.newWorker("log-reader-" + i), new CachedReads(logId, buffer, ahead)));
  }

  /** Takes over the list, and answers on the loop. */
  void submit(int group, List<Request> requests, Loop loop) {
    requests.sort(Comparator.comparingLong(request -> request.location.address()));
    var locations = Lists.transform(requests, Request::location);
    for (int from = 0, to = 0; from < requests.size(); from = to) {
      for (int run = 0; run < RUNS_PER_TASK && to < requests.size(); run++)
        to = endOfRun(locations, to);
      var part = requests.subList(from, to);
      onAReader(_ -> serve(group, part, loop));
    }
  }

  /** Reads them all in one task, from memory where it can, and answers on the loop. */
  void borrow(int group, List<Location> locations, Loop loop, Consumer<LentRecords> done) {
    onAReader(reader -> {
      var lent = readInBulk(reader, group, locations);
      loop.execute(() -> done.accept(lent));
    });
  }

  /**
   * Brings whole segments into the page cache, for many reads in no order. They replace those of
   * the last call. The task runs on any thread.
   */
  void preload(List<Long> segments, Runnable done) {
    preloaded = segments;
    if (segments.isEmpty()) done.run();
    else preloadFrom(segments, 0, done);
  }

  /** In slices, so that no receive waits long behind it. */
  private void preloadFrom(List<Long> segments, long slice, Runnable done) {
    long perSegment = Math.ceilDiv(segmentBytes, PRELOAD_BYTES);
    if (slice == segments.size() * perSegment) {
      done.run();
      return;
    }
    onAReader(reader -> {
      try (var file = new SegmentReader(disk, logId, segments.get((int) (slice / perSegment)))) {
        file.reuse(scratchOf(reader));
        file.touch((int) (slice % perSegment) * PRELOAD_BYTES, PRELOAD_BYTES);
      }
      preloadFrom(segments, slice + 1, done);
    });
  }

  /** Brings that stretch of one file into the {@link AheadCache}, and answers on the loop. */
  void readAhead(long fromAddress, long toAddress, Loop loop, Runnable done) {
    onAReader(reader -> {
      long from = ahead.blockOf(fromAddress);
      // A block that is cached in part would spoil the record that goes on in it.
      int length = (int) (ahead.blockOf(toAddress + blockBytes - 1) - from);
      try (var file = SegmentReader.uncached(disk, logId, Addresses.segment(from))) {
        file.reuse(scratchOf(reader));
        ahead.put(from, file.bytes(from, length, 0));
      }
      reads.increment();
      loop.execute(done);
    });
  }

  long shareReadAhead(int moreShares) {
    return ahead.share(moreShares);
  }

  /** For any other read that a loop should not wait for. */
  void inBackground(Runnable read) {
    onAReader(_ -> read.run());
  }

  private byte[] scratchOf(Reader reader) {
    if (reader.scratch.length == 0) reader.scratch = new byte[scratchBytes];
    return reader.scratch;
  }

  private LentRecords readInBulk(Reader reader, int group, List<Location> locations) {
    var read = new BulkRead(locations, lentArrays);
    var cold = new ArrayList<Integer>();
    for (int place = 0; place < locations.size(); place++) {
      var cached = reader.cache.view(group, locations.get(place));
      if (cached != null) read.put(place, cached);
      else cold.add(place);
    }
    if (cold.isEmpty()) return read.lend();
    cold.sort(Comparator.comparingLong(place -> locations.get(place).address()));
    var places = cold.iterator();
    readAll(
        group,
        Lists.transform(cold, locations::get),
        MIN_UNCACHED_RUN_BYTES,
        scratchOf(reader),
        (_, record) -> read.put(places.next(), record));
    return read.lend();
  }

  /** The first of the least busy, so that no thread starts before it is needed. */
  private void onAReader(Consumer<Reader> task) {
    var best = readers.getFirst();
    for (int i = 1; i < readers.size() && best.tasks.get() > 0; i++) {
      if (readers.get(i).tasks.get() < best.tasks.get()) best = readers.get(i);
    }
    var reader = best;
    reader.tasks.incrementAndGet();
    reader.worker.execute(() -> {
      task.accept(reader);
      reader.tasks.decrementAndGet();
    });
  }

  /** Reads on the caller's thread. The locations must be in order. */
  void readNow(int group, List<Location> locations, BiConsumer<Location, @Nullable LogRecord> out) {
    // It is for replay, and recovery has just brought those records into the page cache.
    readAll(group, locations, Integer.MAX_VALUE, NO_SCRATCH, out);
  }

  private void readAll(
      int group,
      List<Location> locations,
      int minUncachedBytes,
      byte[] scratch,
      BiConsumer<Location, @Nullable LogRecord> out) {
    for (int i = 0; i < locations.size(); ) {
      long firstRunBytes =
          locations.get(endOfRun(locations, i) - 1).end() - locations.get(i).address();
      try (var reader =
          firstRunBytes >= minUncachedBytes && !preloaded.contains(segment(locations, i))
              ? SegmentReader.uncached(disk, logId, segment(locations, i))
              : new SegmentReader(disk, logId, segment(locations, i))) {
        reader.reuse(scratch);
        for (int runEnd = i;
            i < locations.size() && segment(locations, i) == reader.number();
            i++) {
          if (i == runEnd) {
            runEnd = endOfRun(locations, i);
            reads.increment();
          }
          var location = locations.get(i);
          int runBytes = (int) (locations.get(runEnd - 1).end() - location.address());
          out.accept(location, read(reader, group, location, runBytes));
        }
      }
    }
  }

  long reads() {
    return reads.sum();
  }

  long failures() {
    return failures.sum();
  }

  long errors(int group) {
    return errorsByGroup.getOrDefault(group, 0L);
  }

  private void serve(int group, List<Request> requests, Loop loop) {
    var records = new ArrayList<@Nullable LogRecord>(requests.size());
    var locations = requests.stream().map(Request::location).toList();
    readAll(
        group, locations, MIN_UNCACHED_RUN_BYTES, NO_SCRATCH, (_, record) -> records.add(record));
    loop.execute(() -> {
      for (int i = 0; i < requests.size(); i++) requests.get(i).done.accept(records.get(i));
    });
  }

  private @Nullable LogRecord read(SegmentReader reader, int group, Location at, int runBytes) {
    var record = reader.record(group, at, runBytes);
    if (record != null) return record;
    failures.increment();
    if (reader.failure() != null) errorsByGroup.merge(group, 1L, Long::sum);
    onBadSegment.accept(reader.number());
    return null;
  }

  private static int endOfRun(List<Location> locations, int first) {
    long limit = locations.get(first).address() + MAX_RUN_BYTES;
    int end = first + 1;
    while (end < locations.size()
        && locations.get(end).end() <= limit
        && locations.get(end).address() - locations.get(end - 1).end() <= MAX_GAP_BYTES) {
      end++;
    }
    return end;
  }

  private static long segment(List<Location> locations, int index) {
    return Addresses.segment(locations.get(index).address());
  }
}
