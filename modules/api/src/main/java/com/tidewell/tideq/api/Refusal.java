package com.tidewell.tideq.api;

/** Why a call was not done. */
public enum Refusal {
  /** The queue has changed, or has been deleted, since the caller looked it up. */
  STALE_ROUTE,
  NO_SUCH_QUEUE,
  NO_SUCH_KEY,
  TENANT_SUSPENDED,
  NO_SUCH_TENANT,
  TENANT_EXISTS,
  TOO_MANY_IN_FLIGHT,
  /** The tenant's queues take all that they may of the memory of one of the shard's nodes. */
  MEMORY_SHARE_SPENT,
  DISK_FULL,
  /** Its shard had no room for it, for as long as it could wait. */
  OVERLOADED,
  /** No majority answered in time. The call may or may not have taken effect. */
  UNAVAILABLE,
  DEDUP_WINDOW_FULL,
  TOO_MANY_QUEUES,
  /** The change would take its owner beyond its share of the catalog's budget. */
  CATALOG_FULL,
  /** The shard or the catalog is silent, and too much waits for it. It may have taken effect. */
  NO_ROOM_TO_WAIT,
  /** It would destroy something, and cannot be told from the retry of a recent call. */
  MAY_BE_RETRY,
  /** It cannot be told from a late attempt, whose call has been answered through another. */
  OVERTAKEN,
  /** To a change of a queue: the subject is another queue's, or has been dropped. */
  SUBJECT_TAKEN,
  /** The notes of its owner's recent changes take all that they may of the catalog's budget. */
  TOO_MANY_CHANGES,
  /** To a receive with a {@link Recipient}: that or the shard's leader lacks a message's key. */
  KEY_MISSING,
  /** Likewise: a message is not as it was encrypted. */
  PAYLOAD_ALTERED,
  /** From version 9. It may be the resend of a message whose dedup key went with a loss. */
  KEY_MAY_BE_LOST,
  /** From a router alone: its loop is saturated, and the call's turn did not come. */
  NO_TURN,
  /**
   * From a router alone: its tenant's waiting calls hold all that they may of the node's memory.
   */
  NO_MEMORY;

  /** Whether it was refused only because too much was asked, and so has had no effect. */
  public boolean isOverload() {
    return this == OVERLOADED || this == NO_TURN || this == NO_MEMORY;
  }
}
