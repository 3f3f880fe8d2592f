package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Append;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The keys of one {@link DedupWindow}, each with the answer that it got.
 *
 * <p>The entries are in {@link DedupRows}. Memory holds only an index of 6 to 10 bytes a key, which
 * tells nearly every new key without reading a row. It differs between replicas and is not saved.
 * The index is a few {@linkplain DedupSlice slices}, each sized for a third of a window at the rate
 * seen last.
 */
public final class DedupTable {
  /** Keeps the keys of different operations apart. */
  public enum Use {
    APPEND(0x9E3779B97F4A7C15L),
    MARK(0xC2B2AE3D27D4EB4FL);

    private final long salt;

    Use(long salt) {
      this.salt = salt;
    }
  }

  /** A key with its subject and use folded in, which saves storing them. */
  public record Scoped(long high, long low, long attempt) {
    /** The mix is one to one, so one key under two subjects never gives the same result. */
    public static Scoped of(Use use, long subject, Stream.Key key) {
      return new Scoped(
          scopedHigh(subject, key.high()), scopedLow(use, subject, key.low()), key.attempt());
    }

    /** A key that only this one request has, for any tag but {@code ANY}. */
    Scoped ofRequest() {
      return apart(attempt);
    }

    /** Another key for each number. */
    Scoped apart(long number) {
      return new Scoped(high, lowOfRequest(low, number), AttemptTag.ANY);
    }
  }

  private static final int MIN_SLICE_ENTRIES = 512;
  private static final int SLICES_A_WINDOW = 3;
  static final int MOST_WITH_ONE_HASH = 4;

  /** How far a burst is trusted to go on, as a multiple of the keys held. */
  private static final int MAX_GROWTH = 16;

  /** When memory is short, many small slices waste less of it than a few large ones. */
  private static final int SLICES_WHEN_SHORT = 16;

  private final DedupBudget.Share share;
  private final DedupRows rows;
  private final LongArrayList suspectRows = new LongArrayList();

  /**
   * No entry from this one on is that of a send which lies {@linkplain Scoped#apart apart}. Few
   * ever do, so a new key is mostly looked for in one place. Loaded entries do not say, and all
   * count.
   */
  private long apartBefore;

  /** Oldest first. */
  private final List<DedupSlice> slices = new ArrayList<>();

  public DedupTable(Pages table, DedupBudget.Share share) {
    this(table, share, DedupWindow.RECENT);
  }

  DedupTable(Pages table, DedupBudget.Share share, DedupWindow window) {
    this(new DedupRows(table, window), share);
    var _ = load(Integer.MAX_VALUE);
  }

  private DedupTable(DedupRows rows, DedupBudget.Share share) {
    this.share = share;
    this.rows = rows;
    apartBefore = rows.end();
  }

  /** It is of no use until {@link #load} has come to an end. */
  public static DedupTable toBeLoaded(Pages table, DedupBudget.Share share) {
    return new DedupTable(new DedupRows(table, DedupWindow.RECENT), share);
  }

  /** About how much memory the index will take. */
  public long bytesToLoad() {
    return DedupSlice.bytesFor(Math.clamp(rows.size(), MIN_SLICE_ENTRIES, Integer.MAX_VALUE));
  }

  /** Indexes up to so many more rows, and returns whether those were the last. */
  public boolean load(int mostRows) {
    return rows.load(
        mostRows,
        entry -> {
          long number = entry.number();
          if (isFull(number)) open(number, rows.end() - number, entry.timeMillis());
          slices.getLast().add(number, hash(entry.key().high, entry.key().low));
        });
  }

  public static long hashOf(Append append) {
    return hash(
        scopedHigh(append.subject, append.keyHigh),
        scopedLow(Use.APPEND, append.subject, append.keyLow));
  }

  /** See {@code Prefetcher}. */
  public long prefetch(long[] hashes, int from, int count) {
    long sum = 0;
    for (int i = 0; i < slices.size(); i++) {
      var slice = slices.get(i);
      for (int at = from; at < from + count; at++) sum += slice.firstSlot(hashes[at]);
    }
    return sum;
  }

  /** False if the index alone shows that no entry has this append's hash. */
  public boolean mayHave(Append append) {
    return !slices.isEmpty() && findSuspectRows(hashOf(append));
  }

  /** The same for a mark. */
  public boolean mayHaveMark(long subject, long high, long low) {
    return findSuspectRows(hash(scopedHigh(subject, high), scopedLow(Use.MARK, subject, low)));
  }

  /** A table of the same stream for another window. */
  public DedupTable sibling(Pages table, DedupWindow window) {
    return new DedupTable(table, share, window);
  }

  /**
   * Adds an append's key if the index alone shows that it is new, as it does for nearly all. If
   * not, {@link #find} must decide.
   */
  public boolean addIfSurelyNew(Append append, long sequence, long timeMillis) {
    long high = scopedHigh(append.subject, append.keyHigh);
    long low = scopedLow(Use.APPEND, append.subject, append.keyLow);
    if (findSuspectRows(hash(high, low))) return false;
    if (append.attempt != AttemptTag.ANY
        && rows.first() < apartBefore
        && findSuspectRows(hash(high, lowOfRequest(low, AttemptTag.attemptOfSend(append.attempt)))))
      return false;
    add(high, low, append.attempt, sequence, timeMillis);
    return true;
  }

  /**
   * The sequence number that an earlier attempt at this write was given, if it is in the window.
   * Once two requests have been stored under a hash, it is known to be shared by several calls, and
   * a doubtful retry is taken for neither. For a doubtful key this is a guess, by which no send may
   * be acknowledged: see {@link SendKeys}.
   */
  public OptionalLong find(Scoped key, long nowMillis) {
    boolean doubtful = AttemptTag.isDoubtful(key.attempt);
    if (key.attempt != AttemptTag.ANY) {
      var apart = find(key.ofRequest(), nowMillis);
      if (apart.isPresent()) return apart;
    }
    var entries = withHash(key, nowMillis);
    for (int i = 0; i < entries.size(); i++) {
      long stored = entries.get(i).key().attempt;
      if ((doubtful && entries.size() > 1)
          ? key.attempt == stored
          : AttemptTag.mayRepeat(key.attempt, stored))
        return OptionalLong.of(entries.get(i).sequence());
    }
    return OptionalLong.empty();
  }

  /** The entries in the window that have this key's hash, the newest first. */
  List<DedupRows.Entry> withHash(Scoped key, long nowMillis) {
    if (!findSuspectRows(hash(key.high, key.low))) return List.of();
    var found = new ArrayList<DedupRows.Entry>();
    for (int i = suspectRows.size() - 1; i >= 0; i--) {
      long row = suspectRows.getLong(i);
      if (suspectRows.indexOf(row) < i) continue;
      for (var entry : rows.read(row).reversed()) {
        if (entry.key().high == key.high
            && entry.key().low == key.low
            && !rows.isExpired(entry.timeMillis(), nowMillis)) found.add(entry);
      }
    }
    return List.copyOf(found);
  }

  /**
   * Where to add a write that was not {@linkplain #find found}. Two entries prove a hash shared,
   * and more would only make each search for it longer. But a few are kept for retries, so that the
   * attempts which they have {@linkplain #isOvertaken overtaken} meet them.
   */
  public Scoped placeFor(Scoped key, long nowMillis) {
    if (key.attempt == AttemptTag.ANY) return key;
    var entries = withHash(key, nowMillis);
    boolean isLatest =
        entries.stream().allMatch(entry -> AttemptTag.mayPrecede(entry.key().attempt, key.attempt));
    return entries.size() < (isLatest ? MOST_WITH_ONE_HASH : 2) ? key : key.ofRequest();
  }

  /** Whether a write that was not {@linkplain #find found} may be older than a stored retry. */
  public boolean isOvertaken(Scoped key, long nowMillis) {
    return AttemptTag.isDoubtful(key.attempt)
        && withHash(key, nowMillis).stream()
            .anyMatch(entry -> AttemptTag.mayPrecede(key.attempt, entry.key().attempt));
  }

  /** {@link #placeFor}, as formats 1 and 2 had it. */
  public Scoped formerPlaceFor(Scoped key, long nowMillis) {
    return AttemptTag.isDoubtful(key.attempt) && withHash(key, nowMillis).size() > 1
        ? key.ofRequest()
        : key;
  }

  /** The table must have been {@linkplain #expire expired} up to this time. */
  public void add(Scoped key, long sequence, long timeMillis) {
    add(key.high, key.low, key.attempt, sequence, timeMillis);
  }

  /** As {@link #add}, for a send's key in a place that may be another. */
  void addSend(Scoped key, Scoped place, long sequence, long timeMillis) {
    add(place, sequence, timeMillis);
    if (!place.equals(key)) apartBefore = rows.end();
  }

  private void add(long high, long low, long attempt, long sequence, long timeMillis) {
    long number = rows.end();
    if (isFull(number)) {
      open(number, expectedEntries(timeMillis), timeMillis);
    } else if (slices.getLast().firstEntry < rows.first()) {
      // It has outlasted a window, so the rate has fallen. A small slice will tell how far.
      open(number, MIN_SLICE_ENTRIES, timeMillis);
    }
    slices.getLast().add(number, hash(high, low));
    rows.add(high, low, attempt, sequence, timeMillis);
  }

  public void expire(long nowMillis) {
    if (!rows.expire(nowMillis)) return;
    if (isEmpty()) close();
    while (slices.size() > 1 && slices.get(1).firstEntry <= rows.first())
      share.free(slices.removeFirst().memory);
  }

  /** Up to so many of the last entries, the oldest first. Some may have expired. */
  public List<DedupRows.Entry> newest(int most) {
    var entries = new ArrayList<DedupRows.Entry>();
    long firstRow = DedupRows.rowOf(Math.max(rows.first(), rows.end() - most));
    for (long row = firstRow; !isEmpty() && row <= DedupRows.rowOf(rows.end() - 1); row++)
      entries.addAll(rows.read(row));
    return entries.subList(Math.max(0, entries.size() - most), entries.size());
  }

  /** Adds so many rows' keys, from that entry on. Returns the number of the entry to go on with. */
  long addTo(KeyFilter filter, long fromEntry, int mostRows) {
    long next = Math.max(fromEntry, rows.first());
    for (int read = 0; read < mostRows && next < rows.end(); read++) {
      var row = rows.read(DedupRows.rowOf(next));
      for (var entry : row) filter.add(entry.key().high);
      next = row.getLast().number() + 1;
    }
    return next;
  }

  DedupBudget budget() {
    return share.budget();
  }

  /** The number that the next entry will get. */
  long end() {
    return rows.end();
  }

  public long size() {
    return rows.size();
  }

  public boolean isEmpty() {
    return rows.size() == 0;
  }

  public void save() {
    rows.save();
  }

  /** Frees the memory. The table then finds nothing. */
  public void close() {
    slices.forEach(slice -> share.free(slice.memory));
    slices.clear();
  }

  /** Lists the rows that may hold a key with this hash, and says whether there are any. */
  private boolean findSuspectRows(long hash) {
    suspectRows.clear();
    for (int i = 0; i < slices.size(); i++) slices.get(i).rowsOf(hash, suspectRows);
    return !suspectRows.isEmpty();
  }

  private boolean isFull(long number) {
    return slices.isEmpty() || !slices.getLast().hasRoomFor(number);
  }

  private long expectedEntries(long nowMillis) {
    if (slices.isEmpty()) return 0;
    var last = slices.getLast();
    long atThatRate =
        (rows.end() - last.firstEntry)
            * (rows.window().millis / SLICES_A_WINDOW)
            / Math.max(1, nowMillis - last.openedMillis);
    int entries = fitting(Math.min(atThatRate, MAX_GROWTH * rows.size()));
    return share.canSpare(2 * DedupSlice.bytesFor(entries))
        ? entries
        : Math.min(entries, rows.size() / SLICES_WHEN_SHORT);
  }

  private void open(long firstEntry, long entries, long timeMillis) {
    slices.add(new DedupSlice(firstEntry, fitting(entries), timeMillis, share));
  }

  private int fitting(long entries) {
    return Math.clamp(
        entries, MIN_SLICE_ENTRIES, Math.min(DedupSlice.MAX_ENTRIES, rows.window().mostKeys));
  }

  static long scopedHigh(long subject, long high) {
    return high ^ HashCommon.murmurHash3(subject);
  }

  private static long scopedLow(Use use, long subject, long low) {
    return low ^ HashCommon.murmurHash3(subject ^ use.salt);
  }

  private static long lowOfRequest(long low, long attempt) {
    return low ^ HashCommon.murmurHash3(attempt);
  }

  /** Its high half picks the slot, and its low half is what the slot keeps. */
  private static long hash(long high, long low) {
    return HashCommon.murmurHash3(high + HashCommon.mix(low));
  }
}
