package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The keys of the store's rows in a checkpoint. */
final class Rows {
  /** A key's first byte. */
  enum Kind {
    HEADER,
    SPACE,
    RECORDS,
    RETIRED_KEYS,
    PAGE_NUMBERS
  }

  /** The format version, the newest revision and the highest number relied on. */
  static final Bytes HEADER = start(Kind.HEADER).toBytes();

  static final Bytes SPACES_END = start(Kind.RECORDS).toBytes();

  private Rows() {}

  static Bytes space(long space) {
    return start(Kind.SPACE).fixed64(space).toBytes();
  }

  static long spaceOf(Bytes row) {
    return new Decoder(row.slice(1, Long.BYTES)).fixed64();
  }

  static Bytes page(long space, long number) {
    return of(Kind.RECORDS, space, number);
  }

  static Bytes of(Kind kind, long space, long number) {
    return start(kind).fixed64(space).fixed64(number).toBytes();
  }

  private static Encoder start(Kind kind) {
    return new Encoder(1 + 2 * Long.BYTES).choice(kind);
  }
}
