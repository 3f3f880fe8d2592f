package com.tidewell.tideq.queue.history;

import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The samples of all a shard's queues for one period. It never changes.
 *
 * <p>A queue whose values are all 0 takes no room. The others have a row each, by rising subject:
 * the step from the last subject, a byte with a bit for each value that is not 0, and those values,
 * all as varints.
 */
public final class Frame implements Encodable {
  private static final int VALUES = 7;

  /** So many of the values are counts, and the rest are levels. */
  private static final int COUNTS = 3;

  private static final int ROWS_PER_BLOCK = 32;
  private static final int FIXED_BYTES = 160;

  /** Takes the queues by rising subject. */
  public static final class Builder {
    private final Encoder rows = new Encoder(0);
    private long lastSubject;

    /** Of the sample, only the values are kept. */
    public void add(long subject, Sample sample) {
      add(
          subject,
          new long[] {
            sample.sent(),
            sample.received(),
            sample.deleted(),
            sample.visible(),
            sample.inFlight(),
            sample.delayed(),
            sample.oldestAgeSeconds()
          });
    }

    private void add(long subject, long[] values) {
      Invariant.check(subject > lastSubject, "subject %d follows %d", subject, lastSubject);
      int present = 0;
      for (int i = 0; i < VALUES; i++) present |= values[i] == 0 ? 0 : 1 << i;
      if (present == 0) return;
      rows.number(subject - lastSubject).u8(present);
      for (long value : values) {
        if (value != 0) rows.number(value);
      }
      lastSubject = subject;
    }

    public Frame build(Period period) {
      return new Frame(period, rows.toBytes());
    }
  }

  /** Stands on a row, or past the last. */
  private static final class Cursor {
    private static final long END = Long.MAX_VALUE;

    private final Decoder in;
    private final long[] values = new long[VALUES];
    private long subject;

    Cursor(Bytes rows, long subjectBefore) {
      in = new Decoder(rows);
      subject = subjectBefore;
      advance();
    }

    void advance() {
      if (in.remaining() == 0) {
        subject = END;
        return;
      }
      subject += in.number();
      int present = in.u8();
      for (int i = 0; i < VALUES; i++) values[i] = (present & (1 << i)) == 0 ? 0 : in.number();
    }
  }

  private final Period period;
  private final Bytes rows;

  /** For each block of rows, the subject before its first, and where it starts. */
  private final long[] subjectsBefore;

  private final int[] starts;

  private Frame(Period period, Bytes rows) {
    this.period = period;
    this.rows = rows.compact();
    var subjects = LongArrayList.of(0);
    var offsets = IntArrayList.of(0);
    int count = 0;
    for (var row = new Cursor(rows, 0); row.subject != Cursor.END; row.advance()) {
      if (++count % ROWS_PER_BLOCK != 0) continue;
      subjects.add(row.subject);
      offsets.add(rows.length() - row.in.remaining());
    }
    subjectsBefore = subjects.toLongArray();
    starts = offsets.toIntArray();
  }

  public static Frame decode(Decoder in) {
    return new Frame(Period.decode(in), in.bytes());
  }

  @Override
  public void encode(Encoder out) {
    out.value(period).bytes(rows);
  }

  Period period() {
    return period;
  }

  long heapBytes() {
    return FIXED_BYTES + rows.length() + (long) starts.length * (Long.BYTES + Integer.BYTES);
  }

  Sample of(long subject) {
    int found = Arrays.binarySearch(subjectsBefore, subject);
    int block = (found < 0 ? -found - 1 : found) - 1;
    var row =
        new Cursor(rows.slice(starts[block], rows.length() - starts[block]), subjectsBefore[block]);
    while (row.subject < subject) row.advance();
    long[] values = row.subject == subject ? row.values : new long[VALUES];
    return new Sample(
        period, values[0], values[1], values[2], values[3], values[4], values[5], values[6]);
  }

  /** One frame for both periods. Counts add up, and of two levels the higher stays. */
  Frame through(Frame later) {
    var merged = new Builder();
    var left = new Cursor(rows, 0);
    var right = new Cursor(later.rows, 0);
    while (left.subject != Cursor.END || right.subject != Cursor.END) {
      var first = left.subject <= right.subject ? left : right;
      if (left.subject == right.subject) {
        for (int i = 0; i < VALUES; i++) {
          left.values[i] =
              i < COUNTS
                  ? left.values[i] + right.values[i]
                  : Math.max(left.values[i], right.values[i]);
        }
        right.advance();
      }
      merged.add(first.subject, first.values);
      first.advance();
    }
    return merged.build(period.through(later.period));
  }
}
