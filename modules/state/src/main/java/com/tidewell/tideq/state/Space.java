package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Prefetchable;
import org.jspecify.annotations.Nullable;

/**
 * What is in memory of a space in use: its floor, its retired keys and which pages it has. It is
 * also its own newest page, while that is cached, so one probe finds a space and its live records.
 */
final class Space extends RecordPage implements Encodable {
  /** Above the floor only. */
  final PagedSet retired;

  /** Exactly the pages that hold a record, so no read looks for a page that is not there. */
  final PagedSet pages;

  private StateStore.Floor floor = new StateStore.Floor(0, 0);

  /**
   * No key above this is closed. It spares most writes a look at the floor and the retired keys.
   */
  private long lastClosed;

  /** No later page holds a pinned record. It is not stored, and spares reads only. */
  long pinnedThroughPage = NO_PAGE;

  /** Whether the space's own row has changed since it was written to the table. */
  boolean rowUnsaved;

  /** Whether its row belongs among the archived ones, and whether the table has it there. */
  boolean archived;

  boolean rowIsArchived;

  @Nullable Prefetchable attachment;

  Space(long id, Bitmaps bitmaps) {
    super(id);
    this.retired = new PagedSet(bitmaps, Rows.Kind.RETIRED_KEYS, id);
    this.pages = new PagedSet(bitmaps, Rows.Kind.PAGE_NUMBERS, id);
  }

  static Space decode(long id, Bitmaps bitmaps, Decoder in) {
    var space = new Space(id, bitmaps);
    space.floor = new StateStore.Floor(in.number(), in.number());
    space.retired.decodeInline(in);
    space.pages.decodeInline(in);
    if (in.remaining() > 0) {
      space.retired.decodeBitmapNumbers(in);
      space.pages.decodeBitmapNumbers(in);
    }
    space.lastClosed = Math.max(space.floor.key(), space.retired.last());
    space.pinnedThroughPage = space.pages.last();
    return space;
  }

  /** Returns whether the space has bitmaps, now that its sets are in their stored form. */
  boolean settle() {
    retired.settle();
    pages.settle();
    return retired.isPaged() || pages.isPaged();
  }

  /** Writes the space's own row. It may change bitmaps, so they are saved afterwards. */
  @Override
  public void encode(Encoder out) {
    boolean hasBitmaps = settle();
    out.number(floor.key()).number(floor.revision());
    retired.encodeInline(out);
    pages.encodeInline(out);
    if (hasBitmaps) {
      retired.encodeBitmapNumbers(out);
      pages.encodeBitmapNumbers(out);
    }
  }

  /** They lie in two cache lines. */
  long prefetchFields() {
    return space + lastClosed + (attachment == null ? 0 : 1);
  }

  long prefetchContents() {
    return prefetchRecords() + (attachment == null ? 0 : attachment.prefetch());
  }

  StateStore.Floor floor() {
    return floor;
  }

  void raiseFloor(StateStore.Floor to) {
    floor = to;
    retired.removeThrough(to.key());
    lastClosed = Math.max(lastClosed, to.key());
  }

  void reopen(long revision) {
    floor = new StateStore.Floor(0, revision);
    retired.removeThrough(lastClosed);
    lastClosed = 0;
  }

  void retire(long key) {
    if (key > floor.key()) retired.add(key);
    lastClosed = Math.max(lastClosed, key);
  }

  boolean isUnderFloor(long key) {
    return key <= lastClosed && key <= floor.key();
  }

  boolean isClosedToCreate(long key) {
    return key <= lastClosed && (key <= floor.key() || retired.contains(key));
  }
}
