package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * Measures a shard's sends, and those of the subject that has most of them, in constant space. One
 * window elects that subject by majority vote, and the next counts it.
 */
public final class SendMeter {
  private static final long WINDOW_MILLIS = 1_000;

  /** So that a survey still finds what a leader served just before it gave way. */
  private static final long KEPT_MILLIS = 3_500;

  /** Sends a second. The subject is the busiest only if it has over half of them. */
  public record Reading(long all, long subject, long ofSubject) implements Encodable {
    static final Reading IDLE = new Reading(0, 0, 0);

    @Override
    public void encode(Encoder out) {
      out.number(all).number(subject).number(ofSubject);
    }

    public static Reading decode(Decoder in) {
      return new Reading(in.number(), in.number(), in.number());
    }
  }

  private record Window(Reading reading, boolean wereHeldBack, long endMillis) {}

  private volatile Window last = new Window(Reading.IDLE, false, 0);
  private long all;
  private long heldBack;
  private long watched;
  private long ofWatched;
  private long candidate;
  private long lead;

  /** Safe for any thread. */
  public Reading read(long nowMillis) {
    var window = last;
    return nowMillis - window.endMillis > KEPT_MILLIS ? Reading.IDLE : window.reading;
  }

  /** Whether most of those sends came from busy routers, or met a line. Safe for any thread. */
  public boolean wereHeldBack(long nowMillis) {
    var window = last;
    return nowMillis - window.endMillis <= KEPT_MILLIS && window.wereHeldBack;
  }

  void count(long subject, int messages, boolean isHeldBack, long nowMillis) {
    if (Math.abs(nowMillis - last.endMillis) >= WINDOW_MILLIS) endWindow(nowMillis);
    all += messages;
    if (isHeldBack) heldBack += messages;
    if (subject == watched) ofWatched += messages;
    lead += subject == candidate ? messages : -messages;
    if (lead < 0) {
      candidate = subject;
      lead = -lead;
    }
  }

  private void endWindow(long nowMillis) {
    long millis = Math.abs(nowMillis - last.endMillis);
    var reading = new Reading(all * 1000 / millis, watched, ofWatched * 1000 / millis);
    last = new Window(reading, 2 * heldBack > all, nowMillis);
    watched = candidate;
    all = 0;
    heldBack = 0;
    ofWatched = 0;
    lead = 0;
  }
}
