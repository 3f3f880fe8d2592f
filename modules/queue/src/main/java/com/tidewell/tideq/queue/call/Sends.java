package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.SendFrame;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Pool;

/** The {@link Send}s of one loop, which are used again and again. */
public final class Sends {
  final Pool<Send> pool;
  final SendFrame.Reader reader = new SendFrame.Reader();

  public Sends(int spares) {
    pool = new Pool<>(spares, () -> new Send(this));
  }

  public Operation read(CallHead head, Decoder call) {
    return pool.take().read(head, call);
  }
}
