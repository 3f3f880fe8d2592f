package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** Names a run of 64 sequence numbers of one subject. A set of its slots is the bits of a long. */
record PageId(long subject, long number) implements Comparable<PageId>, Encodable {
  static final int SLOTS = Long.SIZE;

  static PageId of(long subject, long sequence) {
    return new PageId(subject, numberOf(sequence));
  }

  static long numberOf(long sequence) {
    return sequence / SLOTS;
  }

  static int slotOf(long sequence) {
    return (int) (sequence % SLOTS);
  }

  static PageId decode(Decoder in) {
    return new PageId(in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(subject).number(number);
  }

  long sequenceOf(int slot) {
    return number * SLOTS + slot;
  }

  /** The slots whose sequence numbers are at most this one. */
  long slotsThrough(long sequence) {
    if (sequence < sequenceOf(0)) return 0;
    return numberOf(sequence) > number ? -1L : -1L >>> (SLOTS - 1 - slotOf(sequence));
  }

  @Override
  public int compareTo(PageId other) {
    int bySubject = Long.compare(subject, other.subject);
    return bySubject != 0 ? bySubject : Long.compare(number, other.number);
  }

  /** Subjects and page numbers are both small and dense, so a plain sum would collide often. */
  @Override
  public int hashCode() {
    return Long.hashCode(HashCommon.mix(subject) + number);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PageId id && subject == id.subject && number == id.number;
  }
}
