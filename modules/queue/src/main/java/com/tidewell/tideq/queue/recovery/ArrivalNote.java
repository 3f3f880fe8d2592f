package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Inbox;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of one of the {@link ArrivalNotes}: what one batch has added to a queue.
 *
 * @param firstSequence that of the first number's message. The others follow it.
 */
record ArrivalNote(
    long stateMillis, Part source, long subject, long firstSequence, List<Long> numbers)
    implements Encodable {
  static ArrivalNote read(Stores stores, long space, long key) {
    var in = new Decoder();
    var _ = stores.state().read(space, key, in);
    var note =
        new ArrivalNote(in.number(), Part.decode(in), in.number(), in.number(), new ArrayList<>());
    for (long number = 0; in.remaining() > 0; note.numbers.add(number)) number += in.signed();
    return note;
  }

  Inbox.Channel channel() {
    return new Inbox.Channel(source.shard(), source.subject(), subject);
  }

  @Override
  public void encode(Encoder out) {
    out.number(stateMillis).value(source).number(subject).number(firstSequence);
    long previous = 0;
    for (long number : numbers) {
      out.signed(number - previous);
      previous = number;
    }
  }
}
