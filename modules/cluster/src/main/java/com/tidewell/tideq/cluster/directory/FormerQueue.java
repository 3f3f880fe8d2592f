package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Where the marks of a deleted queue's last purges are, and the widths that they can be for. */
record FormerQueue(Part first, List<Integer> widths) implements Encodable {
  static FormerQueue of(Queue queue) {
    var widths = new ArrayList<>(queue.formerWidths());
    widths.add(queue.parts().size());
    return new FormerQueue(queue.parts().getFirst(), widths);
  }

  @Override
  public void encode(Encoder out) {
    out.value(first).list(widths, (to, width) -> to.number(width));
  }

  static FormerQueue decode(Decoder in) {
    return new FormerQueue(Part.decode(in), in.list(Decoder::smallNumber));
  }
}
