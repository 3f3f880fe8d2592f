package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns one subject's sequence numbers into serial numbers and back. A serial number is the
 * sequence number plus the base of the epoch in which the message was appended.
 *
 * @param spans one for each epoch that has appended here, the oldest first. Before them the base is
 *     0.
 */
record Serials(List<Span> spans) implements Encodable {
  static final Serials NONE = new Serials(List.of());

  private static final int SPAN_BYTES = 48;

  /** An answer that is on its way out may yet name a message of the span that has just ended. */
  private static final int LEAST_KEPT = 2;

  /** The messages from {@code first} up to the next span. */
  record Span(long first, long base, long beganMillis) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(first).number(base).number(beganMillis);
    }

    static Span decode(Decoder in) {
      return new Span(in.number(), in.number(), in.number());
    }
  }

  long of(long sequence) {
    for (int i = spans.size() - 1; i >= 0; i--) {
      var span = spans.get(i);
      if (sequence >= span.first) return span.base + sequence;
    }
    return sequence;
  }

  /** When the first message of that one's span was appended. */
  long beganMillis(long sequence) {
    for (var span : spans.reversed()) {
      if (sequence >= span.first) return span.beganMillis;
    }
    return 0;
  }

  /** 0 if no message up to the last has that serial number. */
  long sequenceOf(long serial, long last) {
    long end = last;
    for (var span : spans.reversed()) {
      if (serial >= span.base + span.first)
        return serial - span.base <= end ? serial - span.base : 0;
      end = span.first - 1;
    }
    return serial >= 1 && serial <= end ? serial : 0;
  }

  /**
   * As they are with one more message. A span is forgotten once its messages are released and their
   * dedup keys have expired.
   */
  Serials with(long sequence, long base, long timeMillis, long releasedThrough) {
    if (base == (spans.isEmpty() ? 0 : spans.getLast().base)) return this;
    var kept = new ArrayList<>(spans);
    kept.add(new Span(sequence, base, timeMillis));
    while (kept.size() > LEAST_KEPT
        && kept.get(1).first - 1 <= releasedThrough
        && kept.get(1).beganMillis + Stream.DEDUP_WINDOW_MILLIS < timeMillis) {
      kept.removeFirst();
    }
    return new Serials(List.copyOf(kept));
  }

  int heapBytes() {
    return spans.size() * SPAN_BYTES;
  }

  /** Nothing if there are none, so it must end its row. */
  @Override
  public void encode(Encoder out) {
    if (!spans.isEmpty()) out.list(spans);
  }

  static Serials decode(Decoder in) {
    return in.remaining() == 0 ? NONE : new Serials(List.copyOf(in.list(Span::decode)));
  }
}
