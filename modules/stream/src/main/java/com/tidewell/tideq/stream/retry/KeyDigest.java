package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyFilter} of one replica's dedup keys, for as long as it is asked for. It is not
 * replicated.
 *
 * <p>Invariant: <b>a page is given only while the filter has every key of both tables.</b> So pages
 * of one size fit together, whichever replicas gave them and when. A key goes in by its high half,
 * which is the same wherever its entry lies. Entries do not name their subjects, so all go in.
 */
public final class KeyDigest {
  private static final int LEAST_KEYS = 1_024;

  /** 16,384 keys, which take a millisecond or two. */
  private static final int ROWS_PER_STEP = 128;

  private static final int PAGE_BYTES = 256 << 10;
  private static final long IDLE_MILLIS = 30_000;

  private final DedupTable recent;
  private final DedupTable retried;
  private @Nullable Pass pass;

  public KeyDigest(DedupTable recent, DedupTable retried) {
    this.recent = recent;
    this.retried = retried;
  }

  /** See {@link Stream#keyPage}. */
  public Stream.@Nullable KeyPage page(Loop loop, long subject, long mostKeys, int fromByte) {
    long keys = recent.size() + retried.size();
    if (keys > mostKeys) return null;
    if (pass != null && pass.isOutgrown()) close();
    if (pass == null) {
      long room = Math.max(LEAST_KEYS, keys);
      var filter = KeyFilter.within(recent.budget(), KeyFilter.bytesFor(room));
      if (filter == null) return null;
      pass = new Pass(loop, filter, room);
      pass.endOnceIdle();
    }
    pass.askedMillis = loop.nowMillis();
    if (pass.isStepDue || !pass.step()) return null;
    return new Stream.KeyPage(
        DedupTable.scopedHigh(subject, 0),
        pass.filter.bytes(),
        pass.filter.read(fromByte, PAGE_BYTES));
  }

  public void close() {
    if (pass != null) pass.filter.free();
    pass = null;
  }

  /** One filter, and how far it has followed the tables. */
  private final class Pass {
    final Loop loop;
    final KeyFilter filter;
    final long room;
    final long firstRecent = recent.end() - recent.size();
    long nextRecent = firstRecent;
    long nextRetried;
    long askedMillis;
    boolean isStepDue;

    Pass(Loop loop, KeyFilter filter, long room) {
      this.loop = loop;
      this.filter = filter;
      this.room = room;
    }

    boolean isOutgrown() {
      return nextRecent - firstRecent > room + room / 2;
    }

    /** Returns whether it has every key now. If not, it goes on by itself. */
    boolean step() {
      nextRecent = recent.addTo(filter, nextRecent, ROWS_PER_STEP);
      // These come last, since a key can pass to them just before it expires among the others.
      if (nextRecent == recent.end())
        nextRetried = retried.addTo(filter, nextRetried, ROWS_PER_STEP);
      isStepDue = nextRecent < recent.end() || nextRetried < retried.end();
      if (isStepDue)
        later(
            1,
            () -> {
              var _ = step();
            });
      return !isStepDue;
    }

    void endOnceIdle() {
      later(
          IDLE_MILLIS,
          () -> {
            if (loop.nowMillis() - askedMillis >= IDLE_MILLIS) close();
            else endOnceIdle();
          });
    }

    private void later(long delayMillis, Runnable task) {
      loop.schedule(
          delayMillis,
          () -> {
            if (equals(pass)) task.run();
          });
    }
  }
}
