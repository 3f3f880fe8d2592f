package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The budget that a write is held to. It travels in the write, so replicas decide alike whatever
 * their own sizes, and a replay decides as before whatever a later build takes things to cost.
 *
 * @param entryBytes the heap that an entry takes on every node, beside its text
 * @param partBytes what a queue's part takes on a node, on average over the nodes
 */
record Allowance(long limitBytes, int entryBytes, int partBytes) implements Encodable {
  /** For the writes in a log of storage format 1. */
  static final Allowance UNLIMITED = new Allowance(Long.MAX_VALUE, 0, 0);

  @Override
  public void encode(Encoder out) {
    out.number(limitBytes).number(entryBytes).number(partBytes);
  }

  static Allowance decode(Decoder in) {
    return new Allowance(in.number(), in.smallNumber(), in.smallNumber());
  }
}
