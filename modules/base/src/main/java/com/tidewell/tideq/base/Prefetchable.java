package com.tidewell.tideq.base;

import org.jspecify.annotations.Nullable;

/**
 * Something that can bring its memory into the processor's cache just before it is used. Misses in
 * the midst of work come one after another; those of a short run of plain reads overlap, and cost
 * about as much as one. Java has no prefetch instruction, so the reads are summed, and the first
 * caller keeps the sum in a field. Nothing may depend on it.
 */
public interface Prefetchable {
  /** Reads what the next use will need, and changes nothing. */
  default long prefetch() {
    return start(this);
  }

  /** Reads an object's header, which shares a cache line with its first fields. */
  static int start(@Nullable Object object) {
    return System.identityHashCode(object);
  }
}
