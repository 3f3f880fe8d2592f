package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/**
 * A queue's entry in the catalog, which is also the route to it.
 *
 * @param version rises with every change; a shard refuses calls made under an older one
 */
public record Queue(
    long account,
    String name,
    long version,
    List<Part> parts,
    QueueSettings settings,
    long createdSeconds,
    long modifiedSeconds)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(account).text(name).number(version).list(parts).value(settings);
    out.number(createdSeconds).number(modifiedSeconds);
  }

  public static Queue decode(Decoder in) {
    return new Queue(
        in.number(),
        in.text(),
        in.number(),
        List.copyOf(in.list(Part::decode)),
        QueueSettings.decode(in),
        in.number(),
        in.number());
  }
}
