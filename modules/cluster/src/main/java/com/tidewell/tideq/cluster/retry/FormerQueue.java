package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.retry.PurgeSummary;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a deleted queue's keys are, and the widths that they can be for.
 *
 * <pre>
 * | first part | from version 7, if it has more parts: 0, those parts |
 * | from version 8, after those even if there are none: 0, a summary that is not full | widths, never none |
 * </pre>
 *
 * @param parts all of them, or the first alone, which has the marks of its purges
 * @param purges those that its shard had recorded by name once it could take no more
 */
public record FormerQueue(List<Part> parts, List<Integer> widths, PurgeSummary purges)
    implements Encodable {
  public FormerQueue(List<Part> parts, List<Integer> widths) {
    this(parts, widths, PurgeSummary.FULL);
  }

  static FormerQueue of(Queue queue) {
    return of(queue, PurgeSummary.FULL);
  }

  static FormerQueue of(Queue queue, PurgeSummary purges) {
    var widths = new ArrayList<>(queue.formerWidths());
    widths.add(queue.parts().size());
    return new FormerQueue(queue.parts(), widths, purges);
  }

  public Part first() {
    return parts.getFirst();
  }

  FormerQueue withFirstPartOnly() {
    return new FormerQueue(List.of(first()), widths, purges);
  }

  @Override
  public void encode(Encoder out) {
    out.value(first());
    boolean isSummarized = !purges.equals(PurgeSummary.FULL);
    if (parts.size() > 1 || isSummarized) out.number(0).list(parts.subList(1, parts.size()));
    if (isSummarized) out.number(0).list(purges.words(), (to, word) -> to.fixed64(word));
    out.list(widths, (to, width) -> to.number(width));
  }

  static FormerQueue decode(Decoder in) {
    var parts = new ArrayList<>(List.of(Part.decode(in)));
    var widths = in.list(Decoder::smallNumber);
    if (!widths.isEmpty()) return new FormerQueue(parts, widths);
    parts.addAll(in.list(Part::decode));
    widths = in.list(Decoder::smallNumber);
    if (!widths.isEmpty()) return new FormerQueue(parts, widths);
    var purges = new PurgeSummary(in.list(Decoder::fixed64));
    return new FormerQueue(parts, in.list(Decoder::smallNumber), purges);
  }
}
