package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * How one attempt ended, as its client saw it.
 *
 * @param datedNanos the earliest that it can have arrived, for all its node can tell. That is
 *     before its start only if the node was suspended.
 * @param value null if the attempt failed
 * @param refusal null unless the node gave a reason for failing
 */
record Answer<T>(
    int node,
    long startNanos,
    long datedNanos,
    long endNanos,
    @Nullable T value,
    @Nullable Refusal refusal) {
  boolean ok() {
    return value != null;
  }

  T get() {
    return Invariant.present(value, "the answer's value");
  }

  Answer<T> unseen() {
    return new Answer<>(node, startNanos, datedNanos, endNanos, null, null);
  }

  /** This as the end of a call that took several attempts. */
  Answer<T> since(long firstStartNanos) {
    return new Answer<>(node, firstStartNanos, datedNanos, endNanos, value, refusal);
  }
}
