package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.GroupStorage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the next bodies of a subject that is being drained brought into memory, as far as they lie
 * side by side on the disk. A run grows while reads follow each other, up to the subject's share of
 * the node's cache, and the next is read before this one is used up. It only saves time: a body
 * that it has missed is read by itself. See journal/reading-ahead.md.
 */
final class ReadAhead {
  /** A read that is no part of a drain wastes no more. */
  private static final int FIRST_RUN_BYTES = 64 << 10;

  private static final int GROWTH = 4;
  private static final int MOST_RUN_BODIES = 4 * PageId.SLOTS;

  /** Padding, or a few bodies that are gone, do not end a run. */
  private static final int MOST_GAP_BYTES = 8 << 10;

  private static final int MOST_SUBJECTS = 4_096;
  private static final long IDLE_MILLIS = 10_000;

  /** Of a subject whose rate is not known yet. */
  private static final int FIRST_WEIGHT = 2;

  private static final int MOST_WEIGHT = 64;

  /** The last run of one subject. */
  private static final class Run {
    long first;
    long last;

    /** To read this body sets off the next run. */
    long trigger = Long.MAX_VALUE;

    int limitBytes;
    long bytes;
    int weight;
    long beganMillis;
    boolean isUnderWay;
    List<Runnable> waiters = List.of();
  }

  private final StreamContext context;

  /** The least recently begun first. */
  private final Long2ObjectLinkedOpenHashMap<Run> runs = new Long2ObjectLinkedOpenHashMap<>();

  private int allWeights;
  private boolean isSweepDue;

  ReadAhead(StreamContext context) {
    this.context = context;
  }

  /** Takes note that a body was found in memory. */
  void hit(long subject, long sequence) {
    if (runs.isEmpty()) return;
    var run = runs.get(subject);
    if (run == null || run.isUnderWay || sequence < run.trigger || sequence > run.last) return;
    run.trigger = Long.MAX_VALUE;
    begin(subject, run, run.last + 1, run.limitBytes * GROWTH);
  }

  /** Runs the task, which reads that body, at once or when the body's run has come. */
  void before(long subject, long sequence, Runnable read) {
    var at = context.isClosed() ? null : context.bodies().locate(subject, sequence);
    if (at == null || context.storage().isInMemory(at.address(), at.length()))
      readFromRun(subject, sequence, read);
    else miss(subject, sequence, read);
  }

  private void miss(long subject, long sequence, Runnable read) {
    var run = runs.get(subject);
    if (run == null) {
      run = new Run();
      begin(subject, run, sequence, FIRST_RUN_BYTES);
    } else if (run.isUnderWay && sequence > run.last && sequence <= run.last + PageId.SLOTS) {
      // It may be in the run after this one.
      await(run, () -> before(subject, sequence, read));
      return;
    } else if (!run.isUnderWay) {
      boolean follows = sequence > run.last && sequence <= run.last + PageId.SLOTS;
      begin(subject, run, sequence, follows ? run.limitBytes * GROWTH : FIRST_RUN_BYTES);
    }
    if (run.isUnderWay && sequence >= run.first && sequence <= run.last)
      await(run, () -> readFromRun(subject, sequence, read));
    else read.run();
  }

  void close() {
    runs.clear();
    allWeights = 0;
    var _ = context.storage().shareReadAhead(0);
  }

  private void readFromRun(long subject, long sequence, Runnable read) {
    read.run();
    hit(subject, sequence);
  }

  private static void await(Run run, Runnable task) {
    if (run.waiters.isEmpty()) run.waiters = new ArrayList<>();
    run.waiters.add(task);
  }

  /** Does nothing unless several bodies lie there together, and are not in memory. */
  private void begin(long subject, Run run, long first, int wantedBytes) {
    var bodies = context.bodies();
    var start = bodies.locate(subject, first);
    if (start == null || context.storage().isInMemory(start.address(), start.length())) return;
    remember(subject, run);
    // The rest of its share is for the end of the last run.
    long shareBytes = context.storage().shareReadAhead(allWeights) * run.weight * 7 / 8;
    int limitBytes = (int) Math.min(Math.min(wantedBytes, shareBytes), GroupStorage.MAX_RUN_BYTES);
    long end = start.end();
    long last = first;
    long most = Math.min(first + MOST_RUN_BODIES - 1, context.index().subject(subject).last);
    for (long next = first + 1; next <= Math.min(most, last + PageId.SLOTS); next++) {
      var at = bodies.locate(subject, next);
      if (at == null) continue;
      long gapBytes = at.address() - end;
      if (gapBytes < 0 || gapBytes > MOST_GAP_BYTES || at.end() - start.address() > limitBytes)
        break;
      end = at.end();
      last = next;
    }
    preloadRows(subject, first, last);
    run.first = first;
    run.last = last;
    run.limitBytes = limitBytes;
    run.bytes = end - start.address();
    run.beganMillis = context.loop().nowMillis();
    run.isUnderWay = last > first;
    run.trigger = run.isUnderWay ? last - (last - first) / 8 : Long.MAX_VALUE;
    if (run.isUnderWay) context.storage().readAhead(start.address(), end, () -> arrived(run));
  }

  /** Pages are read on the loop, which must not wait for the disk. */
  private void preloadRows(long subject, long first, long last) {
    long from = PageId.numberOf(first - 1) + 1;
    long tail = context.index().subject(subject).tailNumber();
    for (long number = from; number <= PageId.numberOf(last); number++) {
      long ahead = number + MOST_RUN_BODIES / PageId.SLOTS + 1;
      if (ahead >= tail) return;
      context.state().table().preload(RowKind.INDEX_PAGE.key(subject, ahead));
      context.localTable().preload(RowKind.LOCATIONS.key(subject, ahead));
    }
  }

  private static void arrived(Run run) {
    var waiters = run.waiters;
    run.waiters = List.of();
    run.isUnderWay = false;
    waiters.forEach(Runnable::run);
  }

  /** For a given memory, reads are fewest if each run grows as the root of its subject's rate. */
  private void remember(long subject, Run run) {
    var known = runs.putAndMoveToLast(subject, run);
    double bytesPerMilli =
        (double) run.bytes / Math.max(1, context.loop().nowMillis() - run.beganMillis);
    if (known != null) allWeights -= known.weight;
    run.weight =
        known == null
            ? FIRST_WEIGHT
            : Math.clamp(Math.round(Math.sqrt(bytesPerMilli)), 1, MOST_WEIGHT);
    allWeights += run.weight;
    if (runs.size() > MOST_SUBJECTS) allWeights -= runs.removeFirst().weight;
    if (!isSweepDue) context.later(IDLE_MILLIS, this::sweep);
    isSweepDue = true;
  }

  private void sweep() {
    long idleMillis = context.loop().nowMillis() - IDLE_MILLIS;
    while (!runs.isEmpty() && runs.get(runs.firstLongKey()).beganMillis <= idleMillis)
      allWeights -= runs.removeFirst().weight;
    var _ = context.storage().shareReadAhead(allWeights);
    isSweepDue = !runs.isEmpty();
    if (isSweepDue) context.later(IDLE_MILLIS, this::sweep);
  }
}
