package com.tidewell.tideq.queue.support;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.base.Invariant;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A sorted set of sequence numbers, at two bytes each or less where they lie close together. Most
 * sets are empty or one unbroken run, and those allocate nothing.
 */
public final class SequenceSet {
  /** What a search gives when it finds nothing. It sorts after every sequence number. */
  public static final long NONE = Long.MAX_VALUE;

  private static final int CHUNK_BITS = 30;
  private static final long CHUNK_SIZE = 1L << CHUNK_BITS;
  private static final int CHUNK_OBJECT_BYTES = 224;
  private static final int CONTAINER_OBJECT_BYTES = 48;
  private static final int LEAST_CHANGES_BETWEEN_TIDIES = 1024;

  /** Null while the members are one run from {@link #runFirst}. No chunk is empty. */
  private @Nullable TreeMap<Long, RoaringBitmap> chunks;

  private long runFirst;
  private long size;

  /** What the chunks took when they were last tidied, and how many members have changed since. */
  private int tidiedBytes;

  private int changes;

  public long size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** An estimate, which takes constant time. */
  public long heapBytes() {
    if (chunks == null) return 0;
    return CHUNK_OBJECT_BYTES + CONTAINER_OBJECT_BYTES + tidiedBytes + 2 * Math.min(changes, size);
  }

  public boolean contains(long sequence) {
    if (chunks == null) return sequence >= runFirst && sequence < runFirst + size;
    var chunk = chunks.get(sequence >>> CHUNK_BITS);
    return chunk != null && chunk.contains(offset(sequence));
  }

  public long countThrough(long last) {
    if (chunks == null) return Math.clamp(last - runFirst + 1, 0, size);
    long index = last >>> CHUNK_BITS;
    var chunk = chunks.get(index);
    return chunks.headMap(index).values().stream()
            .mapToLong(RoaringBitmap::getLongCardinality)
            .sum()
        + (chunk == null ? 0 : chunk.rankLong(offset(last)));
  }

  public long first() {
    return next(0);
  }

  /** The lowest member that is not below {@code from}. */
  public long next(long from) {
    if (chunks == null) return size > 0 && from < runFirst + size ? Math.max(from, runFirst) : NONE;
    long index = from >>> CHUNK_BITS;
    var chunk = chunks.get(index);
    long offset = chunk == null ? -1 : chunk.nextValue(offset(from));
    if (offset >= 0) return index << CHUNK_BITS | offset;
    var later = chunks.higherEntry(index);
    return later == null ? NONE : later.getKey() << CHUNK_BITS | later.getValue().first();
  }

  public void add(long sequence) {
    if (extendRun(sequence, sequence) || !chunkFor(sequence).checkedAdd(offset(sequence))) return;
    size++;
    changed(1);
  }

  /** Both ends are included. */
  public void addRange(long first, long last) {
    if (first == last) {
      add(first);
    } else if (first < last && !extendRun(first, last)) {
      addToChunks(first, last);
      changed(last - first + 1);
    }
  }

  public void remove(long sequence) {
    if (!contains(sequence)) return;
    if (chunks == null && (sequence == runFirst || sequence == runFirst + size - 1)) {
      if (sequence == runFirst) runFirst++;
      size--;
      return;
    }
    var chunk = chunkFor(sequence);
    chunk.remove(offset(sequence));
    size--;
    if (chunk.isEmpty()) dropChunkOf(sequence);
    changed(1);
  }

  public void removeThrough(long last) {
    if (chunks == null) {
      long count = countThrough(last);
      runFirst += count;
      size -= count;
    }
    long sizeBefore = size;
    for (long first = first(); first <= last; first = first()) {
      long end = Math.min(last - (first - offset(first)) + 1, CHUNK_SIZE);
      var chunk = chunkFor(first);
      size -= chunk.rangeCardinality(0, end);
      chunk.remove(0L, end);
      if (chunk.isEmpty()) dropChunkOf(first);
    }
    changed(sizeBefore - size);
  }

  /**
   * A bitmap neither shrinks nor changes its form by itself: runs that are split stay runs, at four
   * bytes each. The more it takes, the rarer this is, so its cost for each change is constant.
   */
  private void changed(long count) {
    if (chunks == null) return;
    if (changes + count < LEAST_CHANGES_BETWEEN_TIDIES + tidiedBytes / 16) {
      changes += (int) count;
      return;
    }
    long bytes = 0;
    for (var chunk : chunks.values()) {
      chunk.runOptimize();
      chunk.trim();
      bytes +=
          chunk.getLongSizeInBytes() + (long) chunk.getContainerCount() * CONTAINER_OBJECT_BYTES;
    }
    tidiedBytes = Ints.saturatedCast(bytes);
    changes = 0;
  }

  private boolean extendRun(long first, long last) {
    if (size == 0) runFirst = first;
    if (chunks != null || first != runFirst + size) return false;
    size += last - first + 1;
    return true;
  }

  private void addToChunks(long first, long last) {
    for (long from = first; from <= last; ) {
      long count = Math.min(last - from + 1, CHUNK_SIZE - offset(from));
      long start = offset(from);
      var chunk = chunkFor(from);
      size += count - chunk.rangeCardinality(start, start + count);
      chunk.add(start, start + count);
      from += count;
    }
  }

  private RoaringBitmap chunkFor(long sequence) {
    if (chunks == null) {
      chunks = new TreeMap<>();
      tidiedBytes = 0;
      changes = 0;
      long runLast = runFirst + size - 1;
      size = 0;
      addToChunks(runFirst, runLast);
    }
    return chunks.computeIfAbsent(sequence >>> CHUNK_BITS, _ -> new RoaringBitmap());
  }

  private void dropChunkOf(long sequence) {
    if (size == 0) chunks = null;
    else Invariant.present(chunks, "chunks").remove(sequence >>> CHUNK_BITS);
  }

  private static int offset(long sequence) {
    return (int) (sequence & (CHUNK_SIZE - 1));
  }
}
