package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The reply to a send: a count, and that many serial numbers. See {@link Reply.Sent}. */
public final class SentFrame {
  private SentFrame() {}

  public static void begin(Encoder out, int count) {
    out.choice(ReplyKind.SENT).number(count);
  }

  public static void add(Encoder out, long serial) {
    out.number(serial);
  }

  /** Takes the whole reply, and returns the count. */
  public static int open(Decoder reply) {
    return ReplyKind.SENT.open(reply).smallNumber();
  }

  public static long nextSerial(Decoder reply) {
    return reply.number();
  }
}
