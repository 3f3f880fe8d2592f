package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageDatabase;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * How much more the node may store. As that shrinks, the node is first <i>short</i>, then
 * <i>full</i>, <i>exhausted</i> and <i>spent</i>. Safe for any thread.
 */
final class Room {
  private static final long RETRY_MILLIS = 100;

  /** Tenants are refused from about a sixteenth, and dead records must have gone before that. */
  private static final int SHORT_DIVISOR = 12;

  private static final int PRESSED_DIVISOR = 14;

  private final StorageSettings settings;
  private final LongSupplier maxBytes;
  private final LogBuffer buffer;
  private final Segments segments;
  private final ColdFiles coldFiles;
  private final PageDatabase database;
  private final Ballast ballast;
  private final SetAside setAside;

  /** The count of appended bytes at which no room is left, so that a burst is seen at once. */
  private volatile long limitBytes;

  private volatile long copyLimitBytes;
  private volatile long deviceLimitBytes;

  private final AtomicInteger waitingSteps = new AtomicInteger();
  private final Map<Integer, GroupStorage.Expected> expected = new ConcurrentHashMap<>();
  private final LongAdder fills = new LongAdder();
  private volatile long logBytes;
  private volatile long pagesBytes;

  Room(
      StorageSettings settings,
      LongSupplier maxBytes,
      LogBuffer buffer,
      Segments segments,
      ColdFiles coldFiles,
      PageDatabase database,
      Ballast ballast,
      SetAside setAside) {
    this.settings = settings;
    this.maxBytes = maxBytes;
    this.buffer = buffer;
    this.segments = segments;
    this.coldFiles = coldFiles;
    this.database = database;
    this.ballast = ballast;
    this.setAside = setAside;
    measure();
  }

  synchronized void measure() {
    long writtenBytes = buffer.syncedBytes() + coldFiles.takenBytes();
    pagesBytes = database.sizeBytes();
    logBytes = segments.usedBytes(buffer.syncedAddress()) + coldFiles.usedBytes();
    long deviceBytes = ballast.releaseIfNeeded() + ballast.bytes();
    long allowed = maxBytes.getAsLong() - logBytes - pagesBytes - setAside.bytes();
    long onDevice = deviceBytes + segments.ownedBytes(buffer.syncedAddress());
    deviceLimitBytes = writtenBytes + onDevice;
    copyLimitBytes = writtenBytes + Math.min(allowed, onDevice);
    // The last spares are for when all else has gone, so no body may count on them.
    long keptBytes = (long) Reserve.SEGMENTS * settings.segmentBytes();
    long surplusBytes = Math.max(0, segments.spareBytes() - keptBytes);
    limitBytes = writtenBytes + Math.min(allowed, deviceBytes + surplusBytes);
    // Only whole segments are freed, so the log must fit into what is left several times over.
    boolean cramped =
        deviceBytes < 4L * settings.segmentBytes()
            && segments.spareBytes() == 0
            && !segments.isOpenOneOwned();
    buffer.limitSegments(cramped ? settings.smallSegmentBytes() : settings.segmentBytes());
  }

  /** What is left, the reserve included. */
  long bytes() {
    return limitBytes - takenBytes();
  }

  /** The same with the {@link Reserve}, for copies that free more than they take. */
  long bytesForCopies() {
    return copyLimitBytes - takenBytes();
  }

  /** The same, were there no limit but the device's. */
  long deviceBytes() {
    return deviceLimitBytes - takenBytes();
  }

  /** What is left for new messages. */
  long unreservedBytes() {
    return Math.max(0, bytes() - settings.reserveBytes());
  }

  /** Whether to give up comforts, so as not to get full. */
  boolean isShort() {
    return unreservedBytes() < comfortBytes();
  }

  void expect(int group, GroupStorage.Expected rest) {
    var before = expected.put(group, rest);
    if (rest.bytes() > 0 && (before == null || before.bytes() == 0)) fills.increment();
  }

  long fills() {
    return fills.sum();
  }

  /** What all groups expect together. */
  GroupStorage.Expected expected() {
    return expected.values().stream()
        .reduce(
            GroupStorage.Expected.NOTHING,
            (a, b) ->
                new GroupStorage.Expected(a.bytes() + b.bytes(), Math.max(a.millis(), b.millis())));
  }

  /** What is left before it is short. */
  long comfortableBytes() {
    return unreservedBytes() - comfortBytes();
  }

  /** How much more can be stored before tenants may be refused, once those bytes are freed. */
  long untroubledBytes(long deadBytes) {
    long freedBytes = deadBytes - expected().bytes();
    long leftBytes = bytes() + freedBytes - settings.reserveBytes();
    return Math.max(
        0,
        (leftBytes - (logBytes - freedBytes) / SHORT_DIVISOR)
            / (SHORT_DIVISOR + 1)
            * SHORT_DIVISOR);
  }

  /** Whether tenants are refused, or are about to be. */
  boolean isPressed() {
    return unreservedBytes() <= logBytes / PRESSED_DIVISOR && isShort();
  }

  boolean isNearlyShort() {
    return unreservedBytes() < comfortBytes() * 5 / 4;
  }

  private long takenBytes() {
    return buffer.appendedBytes() + coldFiles.takenBytes();
  }

  private long comfortBytes() {
    return Math.max(settings.reserveBytes() / 2, logBytes / SHORT_DIVISOR);
  }

  boolean isFull() {
    return unreservedBytes() == 0;
  }

  /** Whether log that peers have claimed may stay. It goes well before the node is exhausted. */
  boolean bearsClaims() {
    return bytes() >= settings.reserveBytes() * 3 / 4;
  }

  boolean isExhausted() {
    return bytes() < settings.reserveBytes() / 2;
  }

  /** What is left before it is spent. */
  long unspentBytes() {
    return Math.max(0, bytes() - settings.reserveBytes() / 4);
  }

  /** Whether the log or a checkpoint waits for room on the device. */
  boolean isAwaited() {
    return waitingSteps.get() > 0;
  }

  /** With the cold files. */
  long logBytes() {
    return logBytes;
  }

  long pagesBytes() {
    return pagesBytes;
  }

  /** For a step of {@link #insist} that should not begin with less than this free on the device. */
  void require(long bytes) {
    if (ballast.releaseIfNeeded() < bytes)
      throw new NoSpaceException("fewer than " + bytes + " bytes are free", null);
  }

  /** Repeats a step until the device has had room for it, and then goes on. */
  void insist(Loop worker, Runnable step, Runnable next) {
    try {
      step.run();
    } catch (NoSpaceException _) {
      measure();
      waitingSteps.incrementAndGet();
      worker.schedule(
          RETRY_MILLIS,
          () -> {
            insist(worker, step, next);
            waitingSteps.decrementAndGet();
          });
      return;
    }
    next.run();
  }
}
