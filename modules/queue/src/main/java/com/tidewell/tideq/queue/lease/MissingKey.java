package com.tidewell.tideq.queue.lease;

/**
 * Remembers that this replica could not deliver a message for want of a master key that the
 * receive's gateway had. Another replica may have it, so this one declines the lead for a while.
 */
final class MissingKey {
  /** A lead passes well within this time, and all three replicas' fit into a call's patience. */
  private static final long HANDOVER_MILLIS = 2_000;

  /** Nothing tells it that the key has come, or that its last message has gone. */
  private static final long REMEMBERED_MILLIS = 300_000;

  private long handoverEndsMillis = Long.MIN_VALUE;
  private long forgottenMillis = Long.MIN_VALUE;

  /** Returns whether another replica may yet take the lead, so that the receive should wait. */
  boolean note(long nowMillis) {
    if (!isRemembered(nowMillis)) handoverEndsMillis = nowMillis + HANDOVER_MILLIS;
    forgottenMillis = nowMillis + REMEMBERED_MILLIS;
    return nowMillis < handoverEndsMillis;
  }

  boolean isRemembered(long nowMillis) {
    return nowMillis < forgottenMillis;
  }
}
