package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** Names the notes that a row held at that revision. A row's pages sort together, oldest first. */
public record NotePageKey(int row, long revision) implements Comparable<NotePageKey>, Encodable {
  /** Below those of all the row's pages. */
  public static NotePageKey startOf(int row) {
    return new NotePageKey(row, 0);
  }

  public boolean isStart() {
    return revision == 0;
  }

  @Override
  public int compareTo(NotePageKey other) {
    return row != other.row
        ? Integer.compare(row, other.row)
        : Long.compare(revision, other.revision);
  }

  @Override
  public void encode(Encoder out) {
    out.number(row).number(revision);
  }

  static NotePageKey decode(Decoder in) {
    return new NotePageKey(in.smallNumber(), in.number());
  }
}
