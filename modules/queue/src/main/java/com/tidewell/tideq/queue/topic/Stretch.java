package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The next messages of a topic whose tags have some marks: as many as one batch may hold. */
final class Stretch implements Stream.Visitor {
  private static final int MOST_STEPS = 16_384;

  record Item(long sequence, Publication publication) {}

  /**
   * The stretch up to its end, or up to a body that is not to be had just now. Even a lost one
   * holds up the later ones until an operator deletes it, since a copy may yet come back.
   */
  record Read(List<Item> items, long through) {}

  private final Topic topic;
  private final long marks;
  private final int mostMessages;
  private final LongList sequences = new LongArrayList();
  private long through;
  private long bytes;
  private int steps;

  /** It ends at {@code last} at the latest, or where this replica's stream does. */
  Stretch(Topic topic, long after, long last, long marks, int mostMessages) {
    this.topic = topic;
    this.marks = marks;
    this.mostMessages = mostMessages;
    long subject = topic.part().subject();
    through = Math.max(after, Math.min(last, topic.stream().last(subject)));
    topic.stream().scan(subject, after, this);
  }

  @Override
  public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
    if (sequence > through) return false;
    if ((tag & marks) == marks) {
      sequences.add(sequence);
      bytes += bodyBytes;
    }
    if (++steps == MOST_STEPS
        || sequences.size() == mostMessages
        || bytes >= topic.memory().batchBytes()) through = sequence;
    return sequence < through;
  }

  long bytes() {
    return bytes;
  }

  /** Gives the bodies for {@link #open}, perhaps inside this call. */
  void read(Consumer<List<@Nullable Bytes>> done) {
    var bodies = new Gather<@Nullable Bytes>(sequences.size(), done);
    for (int i = 0; i < sequences.size(); i++)
      topic.stream().read(topic.part().subject(), sequences.getLong(i), bodies.slot(i));
  }

  Read open(List<@Nullable Bytes> bodies) {
    var items = new ArrayList<Item>(bodies.size());
    for (int i = 0; i < bodies.size(); i++) {
      long sequence = sequences.getLong(i);
      var body = bodies.get(i);
      if (body == null) return new Read(items, sequence - 1);
      items.add(new Item(sequence, new Publication(body)));
    }
    return new Read(items, through);
  }
}
