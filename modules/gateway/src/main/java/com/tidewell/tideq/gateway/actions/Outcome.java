package com.tidewell.tideq.gateway.actions;

/** Hears once how an {@link Exchange} has ended. After that the exchange may serve another call. */
public interface Outcome {
  void succeed();

  /** The call has {@code begun} if the failure came from what its action found in the cluster. */
  void fail(Throwable failure, boolean begun);
}
