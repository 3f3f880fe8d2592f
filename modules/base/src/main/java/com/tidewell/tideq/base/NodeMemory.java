package com.tidewell.tideq.base;

/**
 * How a node divides its memory. The shares of the heap add up to less than the heap at every size,
 * so all can be full at once. The rest is for the process's fixed objects and for the collector.
 *
 * @param bytes what the process may use, less what a small node sets aside for the JVM
 */
public record NodeMemory(long bytes) {
  public static final NodeMemory SMALLEST = new NodeMemory(128L << 20);

  private static final NodeMemory DEFAULT = new NodeMemory(4096L << 20);

  /** Up to here the larger collector and compiler would leave no room for anything off the heap. */
  private static final long SMALL_BYTES = 640L << 20;

  private static final long SET_ASIDE_BYTES = 128L << 20;

  /** The JVM's code, classes and threads, as measured under load. Mapped files are not counted. */
  private static final long SMALL_RUNTIME_BYTES = 80L << 20;

  private static final long LARGE_RUNTIME_BYTES = 176L << 20;

  /** A part of the heap, in MB on the smallest node and on a default one. */
  public enum Share {
    /** With the fixed cost of queues on their shards. Every node holds every queue. */
    CATALOG(24, 320),
    /** Leases, delays, FIFO groups and long polls: by default 2 million messages in flight. */
    QUEUES(8, 192),
    /** By default over 100,000. */
    CONNECTIONS(5, 272),
    /** The keys and sessions that have called, with their secrets opened. */
    CALLERS(0.75, 32),
    /** Those that have no answer yet, with the router's copies of them. */
    REQUESTS(8, 256),
    /** The replies behind large answers: half their budget, as they are written off the heap. */
    ANSWERS(8, 128),
    /** Calls that are open on shards, other than receives. */
    CALLS(1, 32),
    /** Read by shards for replies whose claims have not committed. */
    BODIES(6, 48),
    /** Read by shards for dead letters and redrives. */
    MOVES(1, 16),
    /** Entries that Raft has not applied. */
    UNAPPLIED(3, 96),
    /** Where Raft's applied entries lie, for lagging peers. */
    WINDOWS(2, 80),
    STREAM_CACHES(2, 144),
    STATE_CACHES(2, 96),
    /** Half while they gather, and half while a checkpoint writes them. */
    UNSAVED_PAGES(3, 64),
    /** The keys of the rows that a backup's next cut must store, and the deletes that it undoes. */
    CHANGED_KEYS(1, 16),
    /** Slots and buffers that pools keep for reuse. */
    SPARES(1, 48);

    private final long smallestBytes;
    private final long defaultBytes;

    Share(double smallestMb, long defaultMb) {
      smallestBytes = (long) (smallestMb * (1 << 20));
      defaultBytes = defaultMb << 20;
    }
  }

  /** For a process that may use this much in all. */
  public static NodeMemory ofProcess(long bytes) {
    return new NodeMemory(bytes - SET_ASIDE_BYTES <= SMALL_BYTES ? bytes - SET_ASIDE_BYTES : bytes);
  }

  /** The launcher, which must know it before the JVM starts, has the same rule. */
  public long heapBytes() {
    return bytes <= SMALL_BYTES ? bytes * 11 / 16 : bytes / 2;
  }

  /** It grows evenly from the smallest heap to the default one, and in proportion outside them. */
  public long bytes(Share share) {
    long heap = heapBytes();
    long least = SMALLEST.heapBytes();
    long usual = DEFAULT.heapBytes();
    if (heap <= least) return scale(share.smallestBytes, heap, least);
    if (heap >= usual) return scale(share.defaultBytes, heap, usual);
    return share.smallestBytes
        + scale(share.defaultBytes - share.smallestBytes, heap - least, usual - least);
  }

  /** A share of the node whose other share is known. It is never more than that node has. */
  public static long beside(Share known, long knownBytes, Share wanted) {
    if (knownBytes <= known.smallestBytes)
      return scale(wanted.smallestBytes, knownBytes, known.smallestBytes);
    if (knownBytes >= known.defaultBytes)
      return scale(wanted.defaultBytes, knownBytes, known.defaultBytes);
    return wanted.smallestBytes
        + scale(
            wanted.defaultBytes - wanted.smallestBytes,
            knownBytes - known.smallestBytes,
            known.defaultBytes - known.smallestBytes);
  }

  public OffHeap offHeap() {
    return OffHeap.of(this);
  }

  public long dedupBytes() {
    return offHeap().dedupBytes();
  }

  /** What the heap and the JVM leave. The collector's tables grow with the heap. */
  public long offHeapBytes() {
    long beside =
        bytes <= SMALL_BYTES
            ? bytes + SET_ASIDE_BYTES - SMALL_RUNTIME_BYTES
            : bytes - LARGE_RUNTIME_BYTES;
    return beside - heapBytes() - heapBytes() / 48;
  }

  private static long scale(long amount, long part, long whole) {
    return (long) ((double) amount * part / whole);
  }
}
