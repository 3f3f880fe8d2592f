package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;

/** Puts rows into a table, each in an array of just its size. */
final class RowWriter {
  private final Pages table;
  private final Encoder scratch = new Encoder(256);

  RowWriter(Pages table) {
    this.table = table;
  }

  void put(Bytes key, Encodable row) {
    scratch.clear();
    table.put(key, Bytes.wrap(scratch.value(row).toBytes().toArray()));
  }
}
