package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** A receive: a {@link CallHead}, and the visibility timeout. See {@link Call.Receive}. */
public final class ReceiveFrame {
  private ReceiveFrame() {}

  public static void write(
      Encoder out,
      int max,
      int visibilitySeconds,
      int waitMillis,
      long attempt,
      long stamp,
      boolean replay,
      int allowanceBytes,
      boolean takesFewer) {
    CallHead.write(out, CallKind.RECEIVE, max, waitMillis, replay, allowanceBytes, takesFewer);
    CallHead.undated(out).fixed64(attempt).signed(stamp).number(visibilitySeconds);
  }

  /** Reads what follows the head. */
  public static int visibilitySeconds(Decoder in) {
    return in.smallNumber();
  }
}
