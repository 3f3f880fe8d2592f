package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How many of one block's unreleased messages have each label.
 *
 * <p>Invariant: no count is above the truth, and {@code others} is what they all lack. So if that
 * is 0, the block holds no label that is not listed.
 */
final class LabelCounts extends RowCache.Row implements Encodable {
  private static final int MOST_LISTED = 256;
  private static final int COUNT_BITS = 23;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  final long subject;
  final long block;

  /** Each is a label above its count, in rising order. */
  private final LongArrayList listed = new LongArrayList(0);

  private long others;

  LabelCounts(long subject, long block, @Nullable Bytes row) {
    this.subject = subject;
    this.block = block;
    if (row == null) return;
    var in = new Decoder(row);
    others = in.number();
    while (in.remaining() > 0) listed.add(in.fixed64());
  }

  void add(long label) {
    int place = placeOf(label);
    if (isAt(place, label)) listed.elements()[place]++;
    else if (listed.size() < MOST_LISTED) listed.add(place, (label << COUNT_BITS) + 1);
    else others++;
  }

  void remove(long label) {
    int place = placeOf(label);
    if (!isAt(place, label)) Invariant.check(--others >= 0, "a label was never counted");
    else if ((--listed.elements()[place] & COUNT_MASK) == 0) listed.removeLong(place);
  }

  boolean mayHold(LongPredicate wanted) {
    if (others > 0) return true;
    for (int place = 0; place < listed.size(); place++) {
      if (wanted.test(listed.getLong(place) >>> COUNT_BITS)) return true;
    }
    return false;
  }

  boolean isEmpty() {
    return others == 0 && listed.isEmpty();
  }

  @Override
  public void encode(Encoder out) {
    out.number(others);
    for (int place = 0; place < listed.size(); place++) out.fixed64(listed.getLong(place));
  }

  @Override
  int heapBytes() {
    return 48 + listed.elements().length * Long.BYTES;
  }

  /** No count is 0, so the search never hits. */
  private int placeOf(long label) {
    return -1 - Arrays.binarySearch(listed.elements(), 0, listed.size(), label << COUNT_BITS);
  }

  private boolean isAt(int place, long label) {
    return place < listed.size() && listed.getLong(place) >>> COUNT_BITS == label;
  }
}
