package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A key of the catalog, as of the write that last changed it.
 *
 * @param value empty if the key has been removed
 */
record CatalogEntry(Bytes key, long revision, Bytes value) implements Encodable {
  boolean isRemoval() {
    return value.length() == 0;
  }

  int sizeBytes() {
    return key.length() + value.length();
  }

  @Override
  public void encode(Encoder out) {
    out.bytes(key).number(revision).bytes(value);
  }

  static CatalogEntry decode(Decoder in) {
    return new CatalogEntry(in.bytes().compact(), in.number(), in.bytes().compact());
  }
}
