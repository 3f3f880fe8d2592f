package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/**
 * A cut. It is written last, so it names only durable objects.
 *
 * @param timeMillis the time of day just before it was taken. It rises within a chain.
 * @param parts of every group, by their numbers
 * @param listedBeforeMillis the time of the last cut before it with a list of purges. It is -1 if
 *     none is known, as in a manifest of 0.4.0, which reads no further than the parts.
 */
public record Manifest(
    long timeMillis, List<Part> parts, long listedBeforeMillis, boolean hasPurges)
    implements Encodable {
  public Manifest(long timeMillis, List<Part> parts) {
    this(timeMillis, parts, -1, false);
  }

  /** The same, but counting itself. */
  public long listedMillis() {
    return hasPurges ? timeMillis : listedBeforeMillis;
  }

  public List<Run> runs() {
    return parts.stream().flatMap(part -> part.runs().stream()).toList();
  }

  @Override
  public void encode(Encoder out) {
    out.number(timeMillis).list(parts).signed(listedBeforeMillis).bool(hasPurges);
  }

  static Manifest decode(Decoder in) {
    long timeMillis = in.number();
    var parts = in.list(Part::decode);
    return in.remaining() == 0
        ? new Manifest(timeMillis, parts)
        : new Manifest(timeMillis, parts, in.signed(), in.bool());
  }
}
