package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A run of a suspect for which its leader means to vouch. Each follower that lets it do so becomes
 * a witness of that run, even if it cannot reach it.
 *
 * @param lossMark that of its {@link Doubts}
 */
public record Newcomer(int node, Sighting seen, long lossMark) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(node).value(seen).fixed64(lossMark);
  }

  public static Newcomer decode(Decoder in) {
    return new Newcomer(in.smallNumber(), Sighting.decode(in), in.fixed64());
  }
}
