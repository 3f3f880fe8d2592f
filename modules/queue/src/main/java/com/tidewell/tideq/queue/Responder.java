package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Prefetchable;

/** Takes the one reply to a call. */
@FunctionalInterface
public interface Responder extends Prefetchable {
  /** The reply must be encoded before this returns. It may be encoded more than once. */
  void reply(Encodable reply);
}
