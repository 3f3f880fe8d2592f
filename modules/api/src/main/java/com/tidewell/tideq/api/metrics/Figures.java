package com.tidewell.tideq.api.metrics;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * One part of a queue at one moment. A topic's visible messages are the copies that wait in it.
 *
 * @param sent since the part was created, or its shard accepted a loss
 * @param nearingRetention messages in the last fifth of their retention
 * @param lapsedLeases like the next four, since the shard's leader began to lead
 */
public record Figures(
    long subject,
    long sent,
    long visible,
    long inFlight,
    long delayed,
    long oldestAgeMillis,
    long nearingRetention,
    long lapsedLeases,
    long refusedReceipts,
    long expiredMessages,
    long received,
    long deleted,
    long storedBytes)
    implements Encodable {
  /** In place of an age, or of the count near retention, that took too long to work out. */
  public static final long UNKNOWN = -1;

  /** The age of a queue that has two parts of those ages. */
  public static long older(long ageMillis, long otherMillis) {
    return ageMillis == UNKNOWN || otherMillis == UNKNOWN
        ? UNKNOWN
        : Math.max(ageMillis, otherMillis);
  }

  public boolean isWhole() {
    return oldestAgeMillis != UNKNOWN && nearingRetention != UNKNOWN;
  }

  /** Of a part that holds nothing, and in which its leader has seen nothing happen. */
  public static Figures idle(long subject, long sent) {
    return new Figures(subject, sent, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  /** With another part of the same queue. */
  public Figures plus(Figures other) {
    return new Figures(
        subject,
        sent + other.sent,
        visible + other.visible,
        inFlight + other.inFlight,
        delayed + other.delayed,
        older(oldestAgeMillis, other.oldestAgeMillis),
        isWhole() && other.isWhole() ? nearingRetention + other.nearingRetention : UNKNOWN,
        lapsedLeases + other.lapsedLeases,
        refusedReceipts + other.refusedReceipts,
        expiredMessages + other.expiredMessages,
        received + other.received,
        deleted + other.deleted,
        storedBytes + other.storedBytes);
  }

  @Override
  public void encode(Encoder out) {
    out.number(subject).number(sent).number(visible).number(inFlight).number(delayed);
    out.number(oldestAgeMillis).number(nearingRetention).number(lapsedLeases);
    out.number(refusedReceipts).number(expiredMessages).number(received).number(deleted);
    out.number(storedBytes);
  }

  public static Figures decode(Decoder in) {
    return new Figures(
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number());
  }
}
