package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What a purge or a deletion took from one part of a queue: those of a range of messages that were
 * not finished.
 *
 * @param call the same in each part that one purge meets, and 0 for a deletion
 * @param afterSequence the floor before it
 * @param isHeld whether the range's bodies and records are all still there
 */
public record PurgeNote(
    Owner queue,
    Part part,
    long call,
    long afterSequence,
    long lastSequence,
    long wallMillis,
    long stateMillis,
    boolean isHeld)
    implements Encodable {

  PurgeNote letGo() {
    return new PurgeNote(
        queue, part, call, afterSequence, lastSequence, wallMillis, stateMillis, false);
  }

  @Override
  public void encode(Encoder out) {
    out.value(queue).value(part).fixed64(call).number(afterSequence).number(lastSequence);
    out.signed(wallMillis).number(stateMillis).bool(isHeld);
  }

  public static PurgeNote decode(Decoder in) {
    return new PurgeNote(
        Owner.decode(in),
        Part.decode(in),
        in.fixed64(),
        in.number(),
        in.number(),
        in.signed(),
        in.number(),
        in.bool());
  }
}
