package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The keys of the store's rows in a checkpoint. */
final class Rows {
  /** The format version, the newest revision and the highest number relied on. */
  static final Bytes HEADER = kind(0).toBytes();

  static final Bytes SPACES_START = kind(1).toBytes();
  static final Bytes SPACES_END = kind(2).toBytes();

  private Rows() {}

  static Bytes space(long space) {
    return kind(1).fixed64(space).toBytes();
  }

  static long spaceOf(Bytes row) {
    return new Decoder(row.slice(1, Long.BYTES)).fixed64();
  }

  static Bytes page(long space, long number) {
    return kind(2).fixed64(space).fixed64(number).toBytes();
  }

  private static Encoder kind(int kind) {
    return new Encoder(1 + 2 * Long.BYTES).u8(kind);
  }
}
