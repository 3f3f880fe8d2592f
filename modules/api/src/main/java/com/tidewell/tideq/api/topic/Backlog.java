package com.tidewell.tideq.api.topic;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** The messages that a topic has yet to deliver to one queue. */
public record Backlog(Part queue, long messages, long oldestAgeMillis, Obstacle obstacle)
    implements Encodable {
  /** What the last try at a delivery met. */
  public enum Obstacle {
    NONE,
    /** The queue's shard is down or saturated, or the queue is being changed. */
    UNAVAILABLE,
    /** The queue's tenant has no more room on its shard, or under its quota. */
    FULL
  }

  /** With more for the same queue. */
  public Backlog plus(Backlog other) {
    return new Backlog(
        queue,
        messages + other.messages,
        Math.max(oldestAgeMillis, other.oldestAgeMillis),
        obstacle == Obstacle.NONE ? other.obstacle : obstacle);
  }

  @Override
  public void encode(Encoder out) {
    out.value(queue).number(messages).number(oldestAgeMillis).choice(obstacle);
  }

  public static Backlog decode(Decoder in) {
    return new Backlog(Part.decode(in), in.number(), in.number(), in.choice(Obstacle.values()));
  }
}
