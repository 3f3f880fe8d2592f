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
    PAGE_NUMBERS,
    ARCHIVED_SPACE
  }

  /**
   * The format version, the newest revision, the highest number relied on, and where archived
   * spaces end.
   */
  static final Bytes HEADER = start(Kind.HEADER).toBytes();

  static final Bytes SPACES_END = start(Kind.RECORDS).toBytes();

  private Rows() {}

  static Bytes space(long space) {
    return space(space, new Encoder(1 + Long.BYTES)).toBytes();
  }

  static Bytes archivedSpace(long space) {
    return start(Kind.ARCHIVED_SPACE).fixed64(space).toBytes();
  }

  static long spaceOf(Bytes row) {
    return new Decoder(row.slice(1, Long.BYTES)).fixed64();
  }

  /** Writes the key of a space's row over whatever the encoder held. */
  static Encoder space(long space, Encoder out) {
    out.clear();
    return out.choice(Kind.SPACE).fixed64(space);
  }

  static Encoder page(long space, long number, Encoder out) {
    out.clear();
    return out.choice(Kind.RECORDS).fixed64(space).fixed64(number);
  }

  static Bytes page(long space, long number) {
    return page(space, number, new Encoder(1 + 2 * Long.BYTES)).toBytes();
  }

  static Bytes of(Kind kind, long space, long number) {
    return start(kind).fixed64(space).fixed64(number).toBytes();
  }

  private static Encoder start(Kind kind) {
    return new Encoder(1 + 2 * Long.BYTES).choice(kind);
  }
}
