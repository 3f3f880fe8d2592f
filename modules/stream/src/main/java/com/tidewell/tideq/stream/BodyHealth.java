package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/**
 * What one replica is known to lack. It is the only evidence of whether that is a full copy.
 *
 * @param missing the live bodies of which it has no good and durable copy. All those in a damaged
 *     file count, until each has been read.
 * @param lost the same number once every other replica has said that it lacks them too, and no
 *     error has kept this one from reading its own. Else 0
 * @param lackingNodes the other replicas that have said so, of every missing body
 */
public record BodyHealth(long missing, long lost, List<Integer> lackingNodes) implements Encodable {
  public static final BodyHealth WHOLE = new BodyHealth(0, 0, List.of());

  /** Whether that node may have a body that this replica lacks. */
  public boolean needs(int node) {
    return missing > 0 && !lackingNodes.contains(node);
  }

  /** Whether it has every live body. */
  public boolean isWhole() {
    return missing == 0;
  }

  /** Whether it has every body of which a copy may be left. */
  public boolean isFullCopy() {
    return missing == lost;
  }

  @Override
  public void encode(Encoder out) {
    out.number(missing).number(lost).list(lackingNodes, (to, node) -> to.number(node));
  }

  public static BodyHealth decode(Decoder in) {
    return new BodyHealth(in.number(), in.number(), in.list(Decoder::smallNumber));
  }
}
