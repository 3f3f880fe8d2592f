package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** A copy of one saved row of records, in which a backup puts earlier ones back. */
public final class SavedPage {
  private final PageArrays arrays = new PageArrays(0);
  private final RecordPage page;

  public SavedPage(long space, long key, Bytes row) {
    page = new RecordPage(space);
    page.open(RecordPage.numberOf(key), row, arrays);
  }

  public static Bytes rowOf(long space, long key) {
    return Rows.page(space, RecordPage.numberOf(key));
  }

  /** Points the decoder at the key's record, and returns its revision, or 0 if it has none. */
  public long read(long key, Decoder value) {
    return RecordPage.revisionOf(page.read(key, value));
  }

  /** For a key that has a record. The new one is not pinned. */
  public void replace(long key, long revision, Bytes value) {
    var record = new Encoder(value.length());
    RecordPage.encodeRecord(record, key, revision, /* pinned= */ false, new Decoder(value));
    page.replace(key, record, arrays);
  }

  public Bytes toRow() {
    return Bytes.wrap(page.stored(new Decoder()).rest().toArray());
  }
}
