package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * Where the messages of a subject that was closed by a loss are being copied to.
 *
 * @param fresh a part on the same shard, whose subject is the revision of this entry's write
 */
public record Salvage(Part fresh) implements Encodable {
  public static Salvage on(int shard) {
    return new Salvage(new Part(shard, QueueEntry.THIS_REVISION));
  }

  @Override
  public void encode(Encoder out) {
    out.number(fresh.shard());
  }

  static Salvage decode(Decoder in, long revision) {
    return new Salvage(new Part(in.smallNumber(), revision));
  }
}
