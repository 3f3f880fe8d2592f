package com.tidewell.tideq.base;

import com.tidewell.tideq.base.NodeMemory.Share;

/**
 * How a node divides what the heap and the JVM leave of its memory. All parts can be full at once.
 *
 * @param answerBytes what clients have not read yet
 * @param linkBytes what peers' sockets have not taken yet
 * @param dedupBytes purges may take a sixteenth more
 * @param pageBytes the page database's cache and its two write buffers
 */
public record OffHeap(
    long answerBytes, long linkBytes, long dedupBytes, long logCacheBytes, long pageBytes) {
  private static final long MB = 1 << 20;

  /** Dedup keys come before the caches, since only they refuse calls. */
  static OffHeap of(NodeMemory node) {
    // The gateway gives large answers as much as requests, and small ones half of that.
    long answers = Math.max(node.bytes(Share.REQUESTS), 16 * MB) * 3 / 2;
    long links = 9 * MB + node.bytes() / 48;
    long room = node.offHeapBytes() - answers - links;
    // A fifth of the default memory holds the keys of over 200,000 sends a second.
    long dedup = Math.max(Math.min(node.bytes() / 5, room * 2 / 3), 8 * MB);
    long caches = room - dedup - dedup / 16;
    long log =
        Long.highestOneBit(
            Math.clamp(Math.min(node.bytes() / 16, caches * 5 / 9), 4 * MB, 1024 * MB));
    long pages = Math.clamp(Math.min(node.bytes() / 8, caches - log), 12 * MB, 2176 * MB);
    return new OffHeap(answers, links, dedup, log, pages);
  }
}
