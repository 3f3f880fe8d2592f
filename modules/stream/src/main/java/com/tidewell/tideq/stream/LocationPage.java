package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Location;
import org.jspecify.annotations.Nullable;

/** Where this node keeps the bodies of 64 consecutive messages. */
final class LocationPage extends SlotPage {
  private static final int ADDRESS = 0;
  private static final int LENGTH = 1;

  /** Whether the table has a row for it. Most pages fill and empty between two checkpoints. */
  boolean inTable;

  /** Whether its last slot has been used, so that once it is empty it is of no more interest. */
  boolean spent;

  private LocationPage(PageId id) {
    super(id, 2);
  }

  static LocationPage decode(PageId id, @Nullable Bytes row) {
    var page = new LocationPage(id);
    if (row != null) page.readFrom(new Decoder(row));
    page.inTable = row != null;
    return page;
  }

  void put(int slot, long address, int length, ArrayPool pool) {
    fill(slot, pool);
    set(slot, ADDRESS, address);
    set(slot, LENGTH, length);
  }

  long address(int slot) {
    return cell(slot, ADDRESS);
  }

  int length(int slot) {
    return (int) cell(slot, LENGTH);
  }

  Location location(int slot) {
    return new Location(address(slot), length(slot));
  }
}
