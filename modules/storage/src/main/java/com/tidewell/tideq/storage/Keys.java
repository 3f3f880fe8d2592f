package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * The keys of the page database. Numbers are big-endian.
 *
 * <pre>
 * 0                              the checkpoint's head
 * 1 | group:4                    a group's replay address, and whether it has data
 * 2 | group:4 | segment:8        the bytes that a group retains in a segment
 * 3 | group:4 | table:2 | key    a page
 * </pre>
 */
final class Keys {
  static final int TABLES = 256;
  static final int PAGE_PREFIX_BYTES = 7;
  static final Bytes HEAD = kind(0);
  static final Bytes GROUPS = kind(1);
  static final Bytes LIVE = kind(2);
  static final Bytes PAGES = kind(3);

  /** Above every key. */
  static final Bytes END = kind(4);

  private Keys() {}

  static Bytes group(int group) {
    return start(GROUPS, group, 0).toBytes();
  }

  static Bytes live(int group, long segment) {
    return start(LIVE, group, Long.BYTES).fixed64(segment).toBytes();
  }

  static Bytes page(int group, int table, Bytes key) {
    return startPage(new Encoder(PAGE_PREFIX_BYTES + key.length()), group, table)
        .raw(key)
        .toBytes();
  }

  /** Writes what comes before a page's own key. */
  static Encoder startPage(Encoder out, int group, int table) {
    return out.raw(PAGES).fixed32(group).u8(table >> 8).u8(table);
  }

  /** Below every page of this table, and above those of the table before. */
  static Bytes table(int group, int table) {
    return page(group, table, Bytes.EMPTY);
  }

  static int tableOf(Bytes pageKey) {
    return pageKey.array()[pageKey.offset() + PAGE_PREFIX_BYTES - 1] & 0xFF;
  }

  /** What follows the first byte of a key. */
  static Decoder fields(Bytes key) {
    return new Decoder(key.slice(1, key.length() - 1));
  }

  private static Encoder start(Bytes kind, int group, int moreBytes) {
    return new Encoder(1 + Integer.BYTES + moreBytes).raw(kind).fixed32(group);
  }

  private static Bytes kind(int kind) {
    return new Encoder(1).u8(kind).toBytes();
  }
}
