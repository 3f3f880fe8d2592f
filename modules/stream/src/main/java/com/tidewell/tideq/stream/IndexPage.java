package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import org.jspecify.annotations.Nullable;

/** What every replica knows of 64 consecutive messages. Releasing one empties its slot. */
final class IndexPage extends SlotPage {
  private static final int TIME = 0;
  private static final int TAG = 1;
  private static final int SIZE = 2;
  private static final int CHECKSUM = 3;

  /** On an empty page: the pages from here up to that number are known to be empty too. */
  long emptyUntil;

  IndexPage(PageId id) {
    super(id, 4);
  }

  static IndexPage decode(PageId id, @Nullable Bytes row) {
    var page = new IndexPage(id);
    if (row != null) page.readFrom(new Decoder(row));
    return page;
  }

  void put(int slot, long timeMillis, long tag, int bodyBytes, int checksum, ArrayPool pool) {
    fill(slot, pool);
    set(slot, TIME, timeMillis);
    set(slot, TAG, tag);
    set(slot, SIZE, bodyBytes);
    set(slot, CHECKSUM, checksum);
  }

  long timeMillis(int slot) {
    return cell(slot, TIME);
  }

  long tag(int slot) {
    return cell(slot, TAG);
  }

  void setTag(int slot, long tag) {
    set(slot, TAG, tag);
  }

  int bodyBytes(int slot) {
    return (int) cell(slot, SIZE);
  }

  int checksum(int slot) {
    return (int) cell(slot, CHECKSUM);
  }

  BodyRef ref(int slot) {
    return new BodyRef(id().subject(), id().sequenceOf(slot), bodyBytes(slot), checksum(slot));
  }
}
