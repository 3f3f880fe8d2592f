package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;

/**
 * The record that ends a shard's recovery: the losses that the {@link Reconciler} has dealt with.
 *
 * @param streamPosition how much of the stream it saw. A replica with less would take messages that
 *     it has yet to release for live ones.
 * @param newestRevision the catalog's revision that made the newest subject that it visited. No
 *     undone move concerns a later one.
 */
public record Recovered(
    long streamLosses, long stateLosses, long streamPosition, long newestRevision)
    implements Encodable {
  private static final long ANY_REVISION = Long.MAX_VALUE;
  private static final Recovered NO_LOSS = new Recovered(0, 0, 0, ANY_REVISION);

  static Recovered asOfNow(Stores stores) {
    var stream = stores.stream();
    return new Recovered(
        stream.losses(), stores.state().losses(), Stores.position(stream.replica()), ANY_REVISION);
  }

  Recovered withNewestRevision(long revision) {
    return new Recovered(streamLosses, stateLosses, streamPosition, revision);
  }

  /**
   * Whether this node's two replicas are through the latest recovery, and know of no later loss.
   */
  public static boolean holdsFor(Stores stores) {
    var stored = read(stores);
    var now = asOfNow(stores);
    return now.isOfSameLosses(stored) && now.streamPosition >= stored.streamPosition;
  }

  static Recovered read(Stores stores) {
    var in = new Decoder();
    if (stores.state().read(Spaces.SHARD, Spaces.RECOVERED_KEY, in) == 0) return NO_LOSS;
    return new Recovered(
        in.number(), in.number(), in.number(), in.remaining() > 0 ? in.number() : ANY_REVISION);
  }

  static long revision(Stores stores) {
    return stores.state().read(Spaces.SHARD, Spaces.RECOVERED_KEY, new Decoder());
  }

  boolean isOfSameLosses(Recovered other) {
    return streamLosses == other.streamLosses && stateLosses == other.stateLosses;
  }

  boolean hasLossAfter(Recovered other) {
    return streamLosses > other.streamLosses || stateLosses > other.stateLosses;
  }

  @Override
  public void encode(Encoder out) {
    out.number(streamLosses).number(stateLosses).number(streamPosition).number(newestRevision);
  }
}
