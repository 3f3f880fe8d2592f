package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/** Writes one answer after another: a {@link Beacon}, the {@link Attempt}, and its reply. */
final class AnswerWriter implements Encodable {
  final Beacon beacon = new Beacon();
  final Attempt attempt = new Attempt();

  /** Only while it is being sent. */
  @Nullable Encodable reply;

  @Override
  public void encode(Encoder out) {
    beacon.encode(out);
    attempt.encode(out);
    Invariant.present(reply, "a reply").encode(out);
  }
}
