package com.tidewell.tideq.api.retry;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What tells one call that starts a move task from another.
 *
 * @param id of the task; the same for every attempt that is known to be this call's
 * @param doubtfulCall 0, or a hash of an invocation ID that other calls may share
 * @param signedSeconds by the client's clock. It counts only under a doubtful ID.
 */
public record TaskRequest(long id, long doubtfulCall, long signedSeconds) implements Encodable {
  public TaskRequest(long id) {
    this(id, 0, 0);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(id).bool(doubtfulCall != 0);
    if (doubtfulCall != 0) out.fixed64(doubtfulCall).signed(signedSeconds);
  }

  public static TaskRequest decode(Decoder in) {
    long id = in.fixed64();
    return in.bool() ? new TaskRequest(id, in.fixed64(), in.signed()) : new TaskRequest(id);
  }
}
