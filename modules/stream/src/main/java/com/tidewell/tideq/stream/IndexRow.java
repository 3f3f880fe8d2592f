package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of a saved index that lists messages: a closed page, or a subject with its tail. */
public final class IndexRow {
  @FunctionalInterface
  public interface Visitor {
    void visit(BodyRef ref, long timeMillis);
  }

  /** The keys from the first up to, but without, the second, if there is one. */
  public record Keys(Bytes from, @Nullable Bytes to) {}

  public static final List<Keys> ALL = between(BodyPosition.START, null);

  final IndexPage page;
  private final @Nullable Subject owner;

  private IndexRow(IndexPage page, @Nullable Subject owner) {
    this.page = page;
    this.owner = owner;
  }

  /** Null for a row of another kind. One that has been deleted lists nothing. */
  public static @Nullable IndexRow of(Bytes key, @Nullable Bytes row) {
    if (RowKind.INDEX_PAGE.owns(key))
      return new IndexRow(IndexPage.decode(RowKind.pageOf(key), row), null);
    if (!RowKind.SUBJECT.owns(key)) return null;
    var subject = Subject.decode(RowKind.pageOf(key).subject(), row);
    return new IndexRow(subject.tail, subject);
  }

  /** The rows that may list a message between those places. With no end, all that follow. */
  public static List<Keys> between(BodyPosition from, @Nullable BodyPosition to) {
    return List.of(
        new Keys(
            RowKind.INDEX_PAGE.key(PageId.of(from.subject(), from.sequence())),
            to == null
                ? RowKind.INDEX_PAGE.end()
                : RowKind.after(RowKind.INDEX_PAGE.key(PageId.of(to.subject(), to.sequence())))),
        new Keys(
            RowKind.SUBJECT.key(from.subject(), 0),
            to == null ? RowKind.SUBJECT.end() : RowKind.SUBJECT.key(to.subject() + 1, 0)));
  }

  public long subject() {
    return page.id().subject();
  }

  public boolean isTail() {
    return owner != null;
  }

  /** For a tail: the subject's last sequence number, or 0 if it holds no message. */
  public long heldThrough() {
    return owner != null && owner.holdsMessages() ? owner.last : 0;
  }

  public void forEach(Visitor visitor) {
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      visitor.visit(page.ref(slot), page.timeMillis(slot));
    }
  }
}
