package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a deleted queue's keys are, and the widths that they can be for.
 *
 * <pre>
 * | first part | from version 7, if it has more parts: 0, those parts | widths, never none |
 * </pre>
 *
 * @param parts all of them, or the first alone, which has the marks of its purges
 */
public record FormerQueue(List<Part> parts, List<Integer> widths) implements Encodable {
  static FormerQueue of(Queue queue) {
    var widths = new ArrayList<>(queue.formerWidths());
    widths.add(queue.parts().size());
    return new FormerQueue(queue.parts(), widths);
  }

  public Part first() {
    return parts.getFirst();
  }

  FormerQueue withFirstPartOnly() {
    return new FormerQueue(List.of(first()), widths);
  }

  @Override
  public void encode(Encoder out) {
    out.value(first());
    if (parts.size() > 1) out.number(0).list(parts.subList(1, parts.size()));
    out.list(widths, (to, width) -> to.number(width));
  }

  static FormerQueue decode(Decoder in) {
    var parts = new ArrayList<>(List.of(Part.decode(in)));
    var widths = in.list(Decoder::smallNumber);
    if (!widths.isEmpty()) return new FormerQueue(parts, widths);
    parts.addAll(in.list(Part::decode));
    return new FormerQueue(parts, in.list(Decoder::smallNumber));
  }
}
