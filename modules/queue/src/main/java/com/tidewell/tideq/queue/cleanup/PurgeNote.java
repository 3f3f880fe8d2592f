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
 * @param call the same in each part that one purge meets, and 0 for a deletion. It is even if it is
 *     a {@linkplain #numberOf number}, and odd if purges with no ID share it, as before version 10.
 * @param afterSequence the floor before it
 * @param isHeld whether the range's bodies and records are all still there
 * @param isOverflow whether it also stands for the purges that its shard has had no room to note,
 *     from its time until a cut no longer lists it
 */
public record PurgeNote(
    Owner queue,
    Part part,
    long call,
    long afterSequence,
    long lastSequence,
    long wallMillis,
    long stateMillis,
    boolean isHeld,
    boolean isOverflow)
    implements Encodable {

  /**
   * What tells a purge from every other. Its low half is that of the odd form, since the parts of
   * one purge may hear of version 10 at different times.
   *
   * @param request differs between the purges that have one key, and is the same in all parts
   */
  public static long numberOf(long keyLow, long request) {
    return (keyLow ^ ((long) Long.hashCode(request) << Integer.SIZE)) & ~1L;
  }

  /** Such a note shows only that its purge came to this part after another had. */
  public boolean isEmpty() {
    return afterSequence >= lastSequence;
  }

  public boolean isNumbered() {
    return (call & 1) == 0;
  }

  /** By all that the two forms of a call have in common. */
  public boolean mayBeOfOnePurgeWith(PurgeNote other) {
    return queue.id() == other.queue.id() && (int) (call | 1) == (int) (other.call | 1);
  }

  public PurgeNote after(long sequence) {
    return new PurgeNote(
        queue, part, call, sequence, lastSequence, wallMillis, stateMillis, isHeld, isOverflow);
  }

  public PurgeNote letGo() {
    return new PurgeNote(
        queue, part, call, afterSequence, lastSequence, wallMillis, stateMillis, false, isOverflow);
  }

  @Override
  public void encode(Encoder out) {
    out.value(queue).value(part).fixed64(call).number(afterSequence).number(lastSequence);
    out.signed(wallMillis).number(stateMillis).bool(isHeld).bool(isOverflow);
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
        in.bool(),
        in.bool());
  }
}
