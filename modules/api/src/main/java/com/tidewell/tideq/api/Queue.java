package com.tidewell.tideq.api;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * A queue's entry in the catalog, which is also the route to it.
 *
 * @param version rises with every change; a shard refuses calls made under an older one
 * @param parts new ones are added at the end
 * @param formerWidths those that the queue had within the last dedup window, the oldest first
 */
public record Queue(
    long account,
    String name,
    long version,
    List<Part> parts,
    List<Integer> formerWidths,
    QueueSettings settings,
    long createdSeconds,
    long modifiedSeconds)
    implements Encodable {
  /**
   * Where a send goes. The key alone picks the part, even one that is down, or a retry could land
   * beside its original.
   */
  public Part partFor(DedupKey key) {
    return partFor(key, parts.size());
  }

  /** Where it went at that width. Widening moves keys only to the new parts. */
  Part partFor(DedupKey key, int width) {
    return parts.get(partIndex(key.low(), width));
  }

  static int partIndex(long keyLow, int width) {
    return width == 1 ? 0 : Hashing.consistentHash(keyLow, width);
  }

  public Queue withVersion(long newVersion) {
    return new Queue(
        account, name, newVersion, parts, formerWidths, settings, createdSeconds, modifiedSeconds);
  }

  public Queue withParts(List<Part> newParts, List<Integer> newFormerWidths) {
    return new Queue(
        account,
        name,
        version,
        newParts,
        newFormerWidths,
        settings,
        createdSeconds,
        modifiedSeconds);
  }

  /**
   * With these parts, which begin with its own. If there are more, its width becomes a former one.
   */
  public Queue widenedTo(List<Part> newParts) {
    var widths = new ArrayList<>(formerWidths);
    if (newParts.size() > parts.size()) widths.add(parts.size());
    return withParts(newParts, widths);
  }

  public Queue withSettings(QueueSettings newSettings, long atSeconds) {
    return new Queue(
        account, name, version, parts, formerWidths, newSettings, createdSeconds, atSeconds);
  }

  @Override
  public void encode(Encoder out) {
    out.number(account).text(name).number(version).list(parts);
    out.list(formerWidths, (to, width) -> to.number(width)).value(settings);
    out.number(createdSeconds).number(modifiedSeconds);
  }

  public static Queue decode(Decoder in) {
    return new Queue(
        in.number(),
        in.text(),
        in.number(),
        List.copyOf(in.list(Part::decode)),
        List.copyOf(in.list(Decoder::smallNumber)),
        QueueSettings.decode(in),
        in.number(),
        in.number());
  }
}
