package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;

/**
 * Whose call it is, and where its outcome goes. Unless the call is cancelled, exactly one of {@link
 * #replied} and {@link #refused} runs, and never inside {@link Queues#call}.
 */
public interface CallContext {
  /** The route that the call was made under. It is needed if that turns out stale. */
  Queue queue();

  /** That of its route. The shard refuses the call if the subject is another queue's. */
  default long queueId() {
    return queue().id();
  }

  /**
   * The key that signed it, or empty. A shard that knows the key to be of no use refuses the call,
   * or ends its wait, as NO_SUCH_KEY or TENANT_SUSPENDED.
   */
  String keyId();

  /** The account of its queue, which must be active too. It is asked only of a signed call. */
  default long owner() {
    return queue().account();
  }

  /** The tenant in whose turn it goes, if it has to wait. 0 for the cluster's own call. */
  long account();

  /** Whether nobody waits for its outcome any more. It is asked only of a call that has waited. */
  default boolean isAbandoned() {
    return false;
  }

  /** See {@link Queues#call(Queue, Part, Call, long, long)}. */
  long arrivedMillis();

  /** See {@link Queues#call(Queue, Part, Call, long, long)}. */
  long pinnedBytes();

  /** The reply is borrowed, and is the call's own kind. */
  void replied(Decoder reply);

  /** See {@link RefusedException}. After STALE_ROUTE the directory has a newer route, or none. */
  void refused(Refusal refusal, boolean inDoubt);
}
