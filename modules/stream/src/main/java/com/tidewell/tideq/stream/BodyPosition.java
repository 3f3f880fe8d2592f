package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.PageReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A place in a walk over a stream's messages, subject by subject and each in order. Pages open and
 * close meanwhile, so it can go on in any later state of the index.
 *
 * @param sequence the last of that subject that has been passed
 */
public record BodyPosition(long subject, long sequence) implements Encodable {
  public static final BodyPosition START = new BodyPosition(0, 0);

  private static final int ROWS_PER_STEP = 64;

  /** Just past that message. */
  public static BodyPosition of(BodyRef ref) {
    return new BodyPosition(ref.subject(), ref.sequence());
  }

  public boolean hasPassed(BodyRef ref) {
    return ref.subject() == subject ? ref.sequence() <= sequence : ref.subject() < subject;
  }

  /**
   * Adds the next few bodies of messages from before that log time.
   *
   * @return where to go on, or null after the last
   */
  public @Nullable BodyPosition step(
      PageReader index, long beforeMillis, Collection<BodyRef> refs) {
    var at = this;
    for (int rows = 0; rows < ROWS_PER_STEP && at != null && refs.isEmpty(); rows++)
      at = at.passPage(index, beforeMillis, refs);
    return at;
  }

  private @Nullable BodyPosition passPage(
      PageReader index, long beforeMillis, Collection<BodyRef> refs) {
    var row = first(index, RowKind.SUBJECT.key(subject, 0), RowKind.SUBJECT.end());
    if (row == null) return null;
    var found = Subject.decode(RowKind.pageOf(row.getKey()).subject(), row.getValue());
    long passed = Math.max(found.id == subject ? sequence : 0, found.floor);
    var closed =
        passed >= found.last
            ? null
            : first(
                index,
                RowKind.INDEX_PAGE.key(PageId.of(found.id, passed + 1)),
                RowKind.INDEX_PAGE.key(found.id, found.tailNumber()));
    var page =
        closed == null
            ? found.tail
            : IndexPage.decode(RowKind.pageOf(closed.getKey()), closed.getValue());
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      if (page.id().sequenceOf(slot) > passed && page.timeMillis(slot) < beforeMillis)
        refs.add(page.ref(slot));
    }
    return closed == null
        ? new BodyPosition(found.id + 1, 0)
        : new BodyPosition(found.id, page.id().sequenceOf(PageId.SLOTS - 1));
  }

  private static Map.@Nullable Entry<Bytes, Bytes> first(PageReader index, Bytes from, Bytes to) {
    var rows = new ArrayList<Map.Entry<Bytes, Bytes>>(1);
    index.scan(
        from,
        to,
        (key, value) -> {
          rows.add(Map.entry(Bytes.wrap(key.toArray()), Bytes.wrap(value.toArray())));
          return false;
        });
    return rows.isEmpty() ? null : rows.getFirst();
  }

  @Override
  public void encode(Encoder out) {
    out.number(subject).number(sequence);
  }

  public static BodyPosition decode(Decoder in) {
    return new BodyPosition(in.number(), in.number());
  }
}
