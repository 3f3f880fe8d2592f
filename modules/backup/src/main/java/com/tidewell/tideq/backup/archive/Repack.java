package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.BodyPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a stream's live bodies that grows a little with each cut, and then takes the place of
 * runs that are mostly dead. No restore reads it before that.
 *
 * @param replaces how many of the part's first runs of bodies it stands for. Those grow no more.
 * @param beforeMillis it takes the messages from before this log time. The later runs have the
 *     rest.
 * @param position null once it is whole
 */
public record Repack(
    int replaces, long beforeMillis, @Nullable BodyPosition position, List<Run> runs)
    implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.number(replaces).number(beforeMillis).bool(position != null);
    if (position != null) out.value(position);
    out.list(runs);
  }

  static Repack decode(Decoder in) {
    return new Repack(
        in.smallNumber(),
        in.number(),
        in.bool() ? BodyPosition.decode(in) : null,
        in.list(Run::decode));
  }
}
