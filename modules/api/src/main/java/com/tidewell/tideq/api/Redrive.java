package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A task that drains a dead-letter queue.
 *
 * @param destination null if each message goes back to its own source
 * @param perSecond 0 if the tenant set no rate
 * @param toMove the messages that the queue held when the task began
 * @param inAllParts the same for all parts of a wide queue, which share the rate; else 0
 */
public record Redrive(
    long id,
    Status status,
    @Nullable Part destination,
    int perSecond,
    long moved,
    long toMove,
    long inAllParts,
    long startedWallMillis)
    implements Encodable {
  public enum Status {
    RUNNING,
    COMPLETED,
    CANCELLING,
    CANCELLED,
    /** A destination has been deleted. */
    FAILED_DESTINATION_GONE,
    /** A message was sent straight to the dead-letter queue, so it has no source to go back to. */
    FAILED_NO_SOURCE,
    /** No replica could give some message's body. It stays, with the rest of its FIFO group. */
    FAILED_UNREADABLE;

    public boolean isActive() {
      return this == RUNNING || this == CANCELLING;
    }
  }

  /** It keeps its status if that is final or none is given. A cancelled task never completes. */
  public Redrive changed(@Nullable Status wanted, long newlyMoved) {
    var next = wanted == null || !status.isActive() ? status : wanted;
    return new Redrive(
        id,
        status == Status.CANCELLING && next == Status.COMPLETED ? Status.CANCELLED : next,
        destination,
        perSecond,
        Math.max(0, moved + newlyMoved),
        toMove,
        inAllParts,
        startedWallMillis);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(id).choice(status).bool(destination != null);
    if (destination != null) out.value(destination);
    out.number(perSecond).number(moved).number(toMove).number(inAllParts).number(startedWallMillis);
  }

  public static Redrive decode(Decoder in) {
    return new Redrive(
        in.fixed64(),
        in.choice(Status.values()),
        in.bool() ? Part.decode(in) : null,
        in.smallNumber(),
        in.number(),
        in.number(),
        in.number(),
        in.number());
  }
}
