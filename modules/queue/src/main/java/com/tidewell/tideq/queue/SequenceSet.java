package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Invariant;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A sorted set of sequence numbers, at two bytes each or less where they lie close together. Most
 * sets are empty or one unbroken run, and those allocate nothing.
 */
final class SequenceSet {
  /** What a search gives when it finds nothing. It sorts after every sequence number. */
  static final long NONE = Long.MAX_VALUE;

  private static final int CHUNK_BITS = 30;
  private static final long CHUNK_SIZE = 1L << CHUNK_BITS;

  /** Null while the members are one run from {@link #runFirst}. No chunk is empty. */
  private @Nullable TreeMap<Long, RoaringBitmap> chunks;

  private long runFirst;
  private long size;

  long size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Whether it takes memory beyond its own fields. */
  boolean isFragmented() {
    return chunks != null;
  }

  boolean contains(long sequence) {
    if (chunks == null) return sequence >= runFirst && sequence < runFirst + size;
    var chunk = chunks.get(sequence >>> CHUNK_BITS);
    return chunk != null && chunk.contains(offset(sequence));
  }

  long countThrough(long last) {
    if (chunks == null) return Math.clamp(last - runFirst + 1, 0, size);
    long index = last >>> CHUNK_BITS;
    var chunk = chunks.get(index);
    return chunks.headMap(index).values().stream()
            .mapToLong(RoaringBitmap::getLongCardinality)
            .sum()
        + (chunk == null ? 0 : chunk.rankLong(offset(last)));
  }

  long first() {
    return next(0);
  }

  /** The lowest member that is not below {@code from}. */
  long next(long from) {
    if (chunks == null) return size > 0 && from < runFirst + size ? Math.max(from, runFirst) : NONE;
    long index = from >>> CHUNK_BITS;
    var chunk = chunks.get(index);
    long offset = chunk == null ? -1 : chunk.nextValue(offset(from));
    if (offset >= 0) return index << CHUNK_BITS | offset;
    var later = chunks.higherEntry(index);
    return later == null ? NONE : later.getKey() << CHUNK_BITS | later.getValue().first();
  }

  void add(long sequence) {
    if (!extendRun(sequence, sequence) && chunkFor(sequence).checkedAdd(offset(sequence))) size++;
  }

  /** Both ends are included. */
  void addRange(long first, long last) {
    if (first <= last && !extendRun(first, last)) addToChunks(first, last);
  }

  void remove(long sequence) {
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
  }

  void removeThrough(long last) {
    if (chunks == null) {
      long count = countThrough(last);
      runFirst += count;
      size -= count;
    }
    for (long first = first(); first <= last; first = first()) {
      long end = Math.min(last - (first - offset(first)) + 1, CHUNK_SIZE);
      var chunk = chunkFor(first);
      size -= chunk.rangeCardinality(0, end);
      chunk.remove(0L, end);
      if (chunk.isEmpty()) dropChunkOf(first);
    }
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
