package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The keys of the last {@link Stream#DEDUP_WINDOW_MILLIS}, each with the answer that it got.
 *
 * <p>The entries are in {@link DedupRows}. Memory holds only an index of 8 to 12 bytes a key, which
 * tells nearly every new key without reading a row. It differs between replicas and is not saved.
 *
 * <p>A bucket names its newest entry, and each entry the one before it. A chain ends at the first
 * expired entry, so expiry never touches the index. Nor is the index ever rehashed: when it is too
 * full or too empty, new entries go to a new <i>generation</i>, and the old one expires.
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
      return (((hash >>> Integer.SIZE) * buckets) >>> Integer.SIZE) * Integer.BYTES;
    }
  }

  private static final int MIN_BUCKETS = 512;
  private static final int MAX_HEAP_BUCKETS = 16 << 10;
  private static final int MAX_ENTRIES_PER_BUCKET = 2;

  /** Up to here buckets cost little, and growing in long strides saves probing generations. */
  private static final int MAX_CHEAP_BUCKETS = 32 << 10;

  private final DedupBudget.Share share;
  private final DedupRows rows;
  private final DedupLinks links;

  /** Oldest first. */
  private final List<Generation> generations = new ArrayList<>();

  DedupTable(Pages table, DedupBudget.Share share) {
    this.share = share;
    rows = new DedupRows(table);
    links = new DedupLinks(share);
    // Tighter than while it grows, since this window may have filled the node's budget.
    if (rows.size() > 0) startGeneration(rows.first(), bucketsFor(rows.size() * 2 / 3));
    rows.load(this::index);
  }

  /** The sequence number that the newest write with this key was given, if it is in the window. */
  OptionalLong find(Scoped key, long nowMillis) {
    long hash = hash(key);
    for (int i = generations.size() - 1; i >= 0; i--) {
      var generation = generations.get(i);
      int link = generation.heads.getInt(generation.headOffset(hash));
      while (link != 0) {
        long number = generation.first + link - 1;
        if (number < rows.first()) break;
        if (links.fingerprint(number) == (short) hash) {
          var entry = rows.read(number);
          if (matches(entry.key(), key) && !DedupRows.isExpired(entry.timeMillis(), nowMillis)) {
            return OptionalLong.of(entry.sequence());
          }
        }
        link = links.link(number);
      }
    }
    return OptionalLong.empty();
  }

  /** The table must have been {@linkplain #expire expired} up to this time. */
  void add(Scoped key, long sequence, long timeMillis) {
    if (generations.isEmpty() || isOutgrown(generations.getLast())) resize();
    index(rows.end(), key);
    rows.add(key, sequence, timeMillis);
  }

  void expire(long nowMillis) {
    if (!rows.expire(nowMillis)) return;
    if (isEmpty()) {
      close();
      return;
    }
    links.dropBefore(rows.first());
    while (generations.size() > 1 && generations.get(1).first <= rows.first()) {
      share.free(generations.removeFirst().heads);
    }
    if (generations.getLast().buckets > 4L * bucketsFor(rows.size())) resize();
  }

  boolean isEmpty() {
    return rows.size() == 0;
  }

  void save() {
    rows.save();
  }

  /** Frees the memory. The table then finds nothing. */
  void close() {
    generations.forEach(generation -> share.free(generation.heads));
    generations.clear();
    links.clear();
  }

  private static boolean matches(Scoped stored, Scoped key) {
    if (stored.high != key.high || stored.low != key.low) return false;
    return stored.firstAttempt == key.firstAttempt
        || stored.firstAttempt == 0
        || key.firstAttempt == 0;
  }

  /** When memory is short, longer chains are better than more buckets. */
  private boolean isOutgrown(Generation newest) {
    if (rows.end() - newest.first >= Integer.MAX_VALUE) return true;
    long entries = rows.end() - Math.max(newest.first, rows.first());
    if (entries < (long) MAX_ENTRIES_PER_BUCKET * newest.buckets) return false;
    return entries >= 4L * MAX_ENTRIES_PER_BUCKET * newest.buckets
        || share.canSpare((long) bucketsFor(rows.size()) * Integer.BYTES);
  }

  private void resize() {
    // A generation without entries would only be probed in vain.
    if (!generations.isEmpty() && generations.getLast().first == rows.end()) {
      share.free(generations.removeLast().heads);
    }
    startGeneration(rows.end(), bucketsFor(rows.size()));
  }

  private void startGeneration(long first, int buckets) {
    var heads = share.allocate((long) buckets * Integer.BYTES, buckets <= MAX_HEAP_BUCKETS);
    generations.add(new Generation(first, buckets, heads));
  }

  private void index(long number, Scoped key) {
    var newest = generations.getLast();
    long hash = hash(key);
    long head = newest.headOffset(hash);
    links.add(number, (short) hash, newest.heads.getInt(head));
    newest.heads.putInt(head, (int) (number - newest.first + 1));
  }

  /** An even number, since memory comes in longs. */
  private static int bucketsFor(long entries) {
    long buckets = Math.max(entries, Math.min(16 * entries, MAX_CHEAP_BUCKETS));
    return Math.clamp(buckets, MIN_BUCKETS, 1 << 30) & ~1;
  }

  /** Its high half picks the bucket, and its low 16 bits are the fingerprint. */
  private static long hash(Scoped key) {
    return HashCommon.murmurHash3(key.high + HashCommon.mix(key.low));
  }
}
