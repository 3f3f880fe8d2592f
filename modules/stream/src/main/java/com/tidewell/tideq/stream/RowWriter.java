package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;

/** Changes a table's rows with nothing allocated, since a checkpoint writes many. */
public final class RowWriter {
  private final Pages table;
  private final Encoder key = new Encoder(32);
  private final Encoder value = new Encoder(256);

  public RowWriter(Pages table) {
    this.table = table;
  }

  void put(RowKind kind, long first, long second, Encodable row) {
    value.clear();
    put(kind, first, second, value.value(row));
  }

  public void put(RowKind kind, long first, long second, Encoder row) {
    table.put(key(kind, first, second), row);
  }

  public void delete(RowKind kind, long first, long second) {
    table.delete(key(kind, first, second));
  }

  private Encoder key(RowKind kind, long first, long second) {
    key.clear();
    return kind.writeKey(key, first, second);
  }
}
