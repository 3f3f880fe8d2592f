package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** A subject on a shard. A queue has one part unless it is wide. Subject IDs are never reused. */
public record Part(int shard, long subject) implements Encodable {
  /** No queue has this subject. A source that points at it keeps its messages. */
  public static final Part NOWHERE = new Part(0, 0);

  /** Parts that are made by one write of the catalog differ in the bits above its revision. */
  public static final int REVISION_BITS = 48;

  /** The revision of the catalog's write that made the subject. */
  public static long revisionOf(long subject) {
    return subject & ((1L << REVISION_BITS) - 1);
  }

  @Override
  public void encode(Encoder out) {
    out.number(shard).number(subject);
  }

  public static Part decode(Decoder in) {
    return new Part(in.smallNumber(), in.number());
  }
}
