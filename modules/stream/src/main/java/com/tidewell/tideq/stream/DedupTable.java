package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The keys of the last {@link Stream#DEDUP_WINDOW_MILLIS}, each with the answer that it got.
 *
 * <p>A bucket names its newest entry, and each entry the one before it. A chain ends at the first
 * expired entry, so expiry never touches the index. Nor is a large index ever rehashed: when it is
 * too full or too empty, new entries go to a new <i>generation</i>, and the old one expires.
 */
final class DedupTable {
  /** Keeps the keys of different operations apart. */
  enum Use {
    APPEND(0x9E3779B97F4A7C15L),
    MARK(0xC2B2AE3D27D4EB4FL);

    private final long salt;

    Use(long salt) {
      this.salt = salt;
    }
  }

  /** A key with its subject and use folded in, which saves storing them. */
  record Scoped(long high, long low, int firstAttempt) {
    /** The mix is one to one, so one key under two subjects never gives the same result. */
    static Scoped of(Use use, long subject, Stream.Key key) {
      long high = key.high() ^ HashCommon.murmurHash3(subject);
      long low = key.low() ^ HashCommon.murmurHash3(subject ^ use.salt);
      return new Scoped(high, low, key.firstAttempt());
    }
  }

  /** Indexes the entries from {@code first} on. A link is 1 for that entry, and 0 for none. */
  private record Generation(long first, int buckets, Memory heads) {
    long headOffset(long hash) {
      return (hash & (buckets - 1)) * Integer.BYTES;
    }
  }

  private static final int MIN_BUCKETS = 256;
  private static final int MAX_HEAP_BUCKETS = 16 << 10;

  /** Up to here a rehash is too short to notice, and saves probing several generations. */
  private static final int MAX_REHASHED_ENTRIES = 32 << 10;

  private final DedupLog log;

  /** Oldest first. */
  private final List<Generation> generations = new ArrayList<>();

  DedupTable(Pages table) {
    log = new DedupLog(table);
    rehash();
  }

  /** The sequence number that the newest write with this key was given, if it is in the window. */
  OptionalLong find(Scoped key, long nowMillis) {
    long hash = hash(key.high, key.low);
    for (int i = generations.size() - 1; i >= 0; i--) {
      var generation = generations.get(i);
      int link = generation.heads.getInt(generation.headOffset(hash));
      while (link != 0) {
        long entry = generation.first + link - 1;
        if (entry < log.first()) break;
        if (matches(entry, key) && !log.isExpired(entry, nowMillis)) {
          return OptionalLong.of(log.sequence(entry));
        }
        link = log.link(entry);
      }
    }
    return OptionalLong.empty();
  }

  /** The table must have been {@linkplain #expire expired} up to this time. */
  void add(Scoped key, long sequence, long timeMillis) {
    if (generations.isEmpty() || isOutgrown(generations.getLast())) resize();
    log.add(key.high, key.low, sequence, key.firstAttempt, timeMillis);
    index(generations.getLast(), log.end() - 1);
  }

  void expire(long nowMillis) {
    if (!hasExpired(nowMillis)) return;
    log.expire(nowMillis);
    while (generations.size() > 1 && generations.get(1).first <= log.first()) {
      generations.removeFirst().heads.free();
    }
    if (log.size() == 0) {
      dropIndex();
    } else if (generations.getLast().buckets > 8L * bucketsFor(log.size())) {
      resize();
    }
  }

  boolean isEmpty() {
    return log.size() == 0;
  }

  private boolean hasExpired(long nowMillis) {
    return log.size() > 0 && log.isExpired(log.first(), nowMillis);
  }

  long memoryBytes() {
    return log.memoryBytes()
        + generations.stream().mapToLong(g -> g.heads.segment().byteSize()).sum();
  }

  void save() {
    log.save();
  }

  /** Frees the memory. The table then finds nothing. */
  void close() {
    dropIndex();
    log.close();
  }

  private boolean matches(long entry, Scoped key) {
    if (log.high(entry) != key.high || log.low(entry) != key.low) return false;
    int stored = log.firstAttempt(entry);
    return stored == key.firstAttempt || stored == 0 || key.firstAttempt == 0;
  }

  private boolean isOutgrown(Generation newest) {
    return log.end() - Math.max(newest.first, log.first()) >= newest.buckets
        || log.end() - newest.first >= Integer.MAX_VALUE;
  }

  private void resize() {
    if (log.size() > 0 && log.size() <= MAX_REHASHED_ENTRIES) {
      rehash();
    } else {
      startGeneration(log.end());
    }
  }

  private void rehash() {
    dropIndex();
    if (log.size() == 0) return;
    startGeneration(log.first());
    var only = generations.getLast();
    for (long entry = log.first(); entry < log.end(); entry++) index(only, entry);
  }

  private void startGeneration(long first) {
    int buckets = bucketsFor(log.size());
    var heads = Memory.allocate((long) buckets * Integer.BYTES, buckets <= MAX_HEAP_BUCKETS);
    generations.add(new Generation(first, buckets, heads));
  }

  private void index(Generation generation, long entry) {
    long head = generation.headOffset(hash(log.high(entry), log.low(entry)));
    log.setLink(entry, generation.heads.getInt(head));
    generation.heads.putInt(head, (int) (entry - generation.first + 1));
  }

  private void dropIndex() {
    generations.forEach(generation -> generation.heads.free());
    generations.clear();
  }

  private static int bucketsFor(long entries) {
    return Integer.highestOneBit(Math.clamp(4 * entries, MIN_BUCKETS, 1 << 30));
  }

  private static long hash(long high, long low) {
    return HashCommon.murmurHash3(high + HashCommon.mix(low));
  }
}
